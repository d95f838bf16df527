package inflow

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
)

// as makes a connection of an identity.
func (f *fixture) as(t *testing.T, role auth.Role, name string) kestrelv1.OwnershipClient {
	f.caller.Store(&auth.Identity{Role: role, Name: name})
	api := f.dial(t, func(int) {})
	_, _ = api.Locate(t.Context(), &kestrelv1.LocateRequest{})
	return api
}

// servesOthers checks that the flood of controller/greedy is within the limits, and harms nobody else.
func (f *fixture) servesOthers(t *testing.T) {
	synctest.Wait()
	for u := range f.limits {
		require.LessOrEqual(t, f.holds(use(u)), f.limits[u])
	}
	_, err := f.as(t, auth.RoleController, "other").Put(t.Context(), &kestrelv1.PutRequest{Value: make([]byte, 1<<20)})
	require.NoError(t, err)
	_, err = f.as(t, auth.RoleController, "greedy").Put(t.Context(), &kestrelv1.PutRequest{})
	require.NoError(t, err, "a modest program with the same identity")
}

func TestRoleAndHeadersAreCheckedBeforeAHandlerRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := serve(t)
		_, err := f.as(t, auth.RoleAgent, "host").Put(t.Context(), &kestrelv1.PutRequest{})
		require.Equal(t, kestrelv1.Failure_DENIED, reason(err))
		padded := metadata.AppendToOutgoingContext(t.Context(), "padding", strings.Repeat("a", MaxHeaderBytes))
		_, err = f.as(t, auth.RoleController, "billing").Put(padded, &kestrelv1.PutRequest{})
		require.ErrorContains(t, err, "header list size")
		synctest.Wait()
		require.Zero(t, f.sink.served.Load())
		require.True(t, f.empty())
	})
}

func TestIdleStreamsAreSharedByIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := serveWith(t, 0)
		ctx, cancel := context.WithCancel(t.Context())
		for range 4 {
			api := f.as(t, auth.RoleController, "greedy")
			for range 1500 {
				_, _ = api.KeepAlive(ctx)
			}
		}
		synctest.Wait()
		require.Greater(t, f.sink.served.Load(), int64(1000))
		require.Less(t, f.sink.served.Load(), int64(leastCallingBytes/callBytes))
		f.servesOthers(t)
		cancel()
		synctest.Wait()
		require.True(t, f.empty())
	})
}

func TestIdleStreamsLeaveRoomForMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := serveWith(t, 0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		api := f.as(t, auth.RoleController, "busy")
		stream, err := api.Operate(ctx)
		require.NoError(t, err)
		for range leastCallingBytes / callBytes {
			_, _ = api.KeepAlive(ctx)
		}
		_, err = api.Put(ctx, &kestrelv1.PutRequest{})
		require.Equal(t, kestrelv1.Failure_REFUSED, reason(err), "the connection has all the calls that it may")
		require.NoError(t, stream.Send(&kestrelv1.OperateRequest{Session: strings.Repeat("s", MaxRequestBytes-64)}))
		_, err = stream.Recv()
		require.ErrorIs(t, err, io.EOF)
	})
}

func (m *Meter) connectAs(identity string) *Share {
	share := m.connect(nil)
	share.identity = identity
	return share
}

func TestIdentitiesThatGrewAlikeHaveRoomForHalfAsMuchAgain(t *testing.T) {
	for _, identities := range []int{1, 2, 10} {
		meter, rounds := NewMeter(0, 0, 0), 0
		var resident, moving []*Share
		for i := range identities {
			resident, moving = append(resident, meter.connectAs(fmt.Sprint(i))), append(moving, meter.connectAs(fmt.Sprint(i)))
		}
		openOnEach := func(shares []*Share) {
			for _, share := range shares {
				require.NotNil(t, share.admit(callBytes, true))
			}
		}
		for ; resident[0].HasSpare(); rounds++ {
			openOnEach(resident)
		}
		require.Greater(t, rounds*identities, leastBytes/callBytes/3)
		for range rounds / 2 {
			openOnEach(moving)
		}
	}
}

func TestSpareRoomHoldsANeighboursSessionsAndAGuestForEach(t *testing.T) {
	const sessionCalls = 3
	meter, sessions := NewMeter(0, 0, 0), 0
	resident, moving, guests := meter.connectAs("pool"), meter.connectAs("pool"), meter.connectAs("pool")
	open := func(share *Share, calls int) {
		for range calls {
			require.NotNil(t, share.admit(callBytes, true))
		}
	}
	for ; resident.HasSpare(); sessions++ {
		open(resident, sessionCalls)
	}
	// The other survivor has as many sessions as this node will, and all of them are late there.
	open(guests, sessions+sessions/2)
	open(moving, sessionCalls*(sessions/2))
}

func TestFloodOfStreamsLeavesOthersSpareRoom(t *testing.T) {
	meter := NewMeter(0, 0, 0)
	for range 20 {
		for share := meter.connectAs("greedy"); share.admit(callBytes, true) != nil; {
			continue
		}
	}
	other := meter.connectAs("other")
	for range 150 {
		require.True(t, other.HasSpare())
		require.NotNil(t, other.admit(callBytes, true))
	}
}

func TestWhatWaitsUnreadOnStreamsIsCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := serveWith(t, 0)
		api, ended := f.as(t, auth.RoleController, "greedy"), make(chan error, 100)
		for range cap(ended) {
			stream, err := api.KeepAlive(t.Context())
			require.NoError(t, err)
			go func() {
				for stream.Send(&kestrelv1.RenewRequest{Session: strings.Repeat("s", 100<<10)}) == nil {
					continue
				}
				_, err := stream.Recv()
				ended <- err
			}()
			synctest.Wait()
		}
		require.GreaterOrEqual(t, len(ended), cap(ended)-waitingStreams)
		require.Equal(t, codes.ResourceExhausted, status.Code(<-ended))
		f.servesOthers(t)
	})
}

func TestRequestIsChargedUntilItsHandlerReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := serveWith(t, 0)
		api := f.as(t, auth.RoleController, "greedy")
		for range 40 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			// Each number takes one byte, and decodes to eight.
			_, _ = api.Release(ctx, &kestrelv1.ReleaseRequest{BundleFences: make([]uint64, 256<<10)})
			cancel()
		}
		require.Positive(t, f.sink.served.Load())
		require.Less(t, f.sink.served.Load(), int64(leastBytes/(2<<20)))
		f.servesOthers(t)
		close(f.sink.stuck)
		synctest.Wait()
		require.True(t, f.empty())
	})
}

func TestUnreadAnswersAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := serveWith(t, 0)
		ctx, cancel := context.WithCancel(t.Context())
		api := f.as(t, auth.RoleController, "greedy")
		for range 100 {
			_, _ = api.Events(ctx, &kestrelv1.EventsRequest{})
			synctest.Wait()
		}
		require.Greater(t, f.holds(serving), int64(leastBytes/2))
		f.servesOthers(t)
		cancel()
		synctest.Wait()
		require.True(t, f.empty())
	})
}

func TestStalledUploadsYieldToAnotherIdentity(t *testing.T) {
	meter := NewMeter(0, 0, 0)
	web := httptest.NewUnstartedServer(nil)
	web.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	metered := meter.Guard(web.Config)(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := ReadJSON(w, r, "/kestrel.v1.HostSearch/Report"); err != nil {
			http.Error(w, err.Error(), http.StatusTooManyRequests)
		}
	}))
	web.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		metered.ServeHTTP(w, r.WithContext(auth.With(r.Context(), auth.Identity{Role: auth.RoleAgent, Name: r.URL.Path})))
	})
	web.Start()
	defer web.Close()

	// Each upload is smaller than the other identity's, and together they are twice the limit.
	const size = 512 << 10
	var stalled []net.Conn
	for range 2 * leastBytes / size {
		conn, err := net.Dial("tcp", web.Listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		_, _ = fmt.Fprintf(conn, "POST /greedy HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", size+2, strings.Repeat(" ", size))
		stalled = append(stalled, conn)
		require.LessOrEqual(t, meter.holds(arriving), int64(leastBytes))
	}
	require.Eventually(t, func() bool { return meter.holds(arriving) > leastBytes/2 }, time.Minute, time.Millisecond)
	response, err := web.Client().Post(web.URL+"/other", "application/json", strings.NewReader(strings.Repeat(" ", 4<<20)))
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, string(text))
	for _, conn := range stalled {
		conn.Close()
	}
	require.Eventually(t, meter.empty, time.Minute, time.Millisecond)
}

func TestAWaitingMessageGetsItsTurnAmongBusyStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams, weight = 40, 1 << 20
		meter := NewMeter(0, 0, 0)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var running sync.WaitGroup
		var served [streams]int
		for i := range served {
			c := meter.connectAs("busy").admit(callBytes, true)
			require.NoError(t, c.start(nil))
			running.Go(func() {
				for c.accept(ctx, 0, weight) == nil && ctx.Err() == nil {
					served[i]++
					time.Sleep(7*time.Millisecond + time.Duration(i)*time.Microsecond)
					meter.mu.Lock()
					c.forgetRequest()
					meter.mu.Unlock()
				}
			})
		}
		running.Wait()
		require.Greater(t, 2*slices.Min(served[:]), slices.Max(served[:]), "%v", served)
	})
}
