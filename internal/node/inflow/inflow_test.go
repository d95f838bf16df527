package inflow

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
)

// sink acknowledges every write, and counts them.
type sink struct {
	kestrelv1.UnimplementedOwnershipServer
	served atomic.Int64
	stuck  chan struct{}
}

func (s *sink) Put(context.Context, *kestrelv1.PutRequest) (*kestrelv1.PutResponse, error) {
	s.served.Add(1)
	return &kestrelv1.PutResponse{}, nil
}

func (s *sink) Batch(context.Context, *kestrelv1.BatchRequest) (*kestrelv1.BatchResponse, error) {
	s.served.Add(1)
	return &kestrelv1.BatchResponse{}, nil
}

func (*sink) Operate(stream kestrelv1.Ownership_OperateServer) error {
	_, err := stream.Recv()
	return err
}

// Release waits until the test lets it go, like one for a dead cell.
func (s *sink) Release(context.Context, *kestrelv1.ReleaseRequest) (*kestrelv1.ReleaseResponse, error) {
	s.served.Add(1)
	<-s.stuck
	return &kestrelv1.ReleaseResponse{}, nil
}

// KeepAlive reads nothing, like a stream that waits for room.
func (s *sink) KeepAlive(stream kestrelv1.Ownership_KeepAliveServer) error {
	s.served.Add(1)
	<-stream.Context().Done()
	return nil
}

// Events has more to say than any client takes.
func (*sink) Events(_ *kestrelv1.EventsRequest, stream kestrelv1.Ownership_EventsServer) (err error) {
	for err == nil {
		err = stream.SendMsg(&kestrelv1.PutRequest{Value: make([]byte, 1<<20)})
	}
	return err
}

const mostArriving = 128 << 20

type fixture struct {
	*Server
	sink     sink
	listener *bufconn.Listener
	// caller is the identity of the next connection.
	caller atomic.Pointer[auth.Identity]
}

// named is credentials that take each connection's identity from a fixture.
type named struct {
	credentials.TransportCredentials
	f *fixture
}

func (n named) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return auth.Plain(*n.f.caller.Load()).ServerHandshake(raw)
}

func serve(t testing.TB) *fixture { return serveWith(t, mostArriving) }

func serveWith(t testing.TB, bytes int64) *fixture { return serveBy(t, NewMeter(bytes, bytes, bytes)) }

func serveBy(t testing.TB, meter *Meter) *fixture {
	f := &fixture{listener: bufconn.Listen(1 << 16), sink: sink{stuck: make(chan struct{})}}
	f.Server = NewServer(meter, kestrelv1.Codec{}, named{auth.Plain(auth.Anyone), f})
	f.caller.Store(&auth.Anyone)
	kestrelv1.RegisterOwnershipServer(f.Server, &f.sink)
	go func() { _ = f.Serve(f.listener) }()
	t.Cleanup(f.Stop)
	return f
}

func (m *Meter) holds(u use) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.held[u]
}

func (m *Meter) empty() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.held == holding{} && len(m.parties) == 0
}

// slowConn calls wrote after each write, with the total so far.
type slowConn struct {
	net.Conn
	total int
	wrote func(total int)
}

func (c *slowConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	c.total += n
	c.wrote(c.total)
	return n, err
}

func (f *fixture) dial(t testing.TB, wrote func(total int)) kestrelv1.OwnershipClient {
	conn, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := f.listener.DialContext(ctx)
			return &slowConn{Conn: conn, wrote: wrote}, err
		}))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return kestrelv1.NewOwnershipClient(conn)
}

func reason(err error) kestrelv1.Failure_Reason {
	for _, detail := range status.Convert(err).Details() {
		return detail.(*kestrelv1.Failure).Reason
	}
	return kestrelv1.Failure_UNKNOWN
}

func TestFloodOnOneConnectionIsRefusedInPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, begin := serve(t), make(chan struct{})
		api := f.dial(t, func(total int) {
			if total > 1<<20 {
				<-begin
			}
			assert.LessOrEqual(t, f.holds(arriving), int64(mostArriving))
		})
		var calls sync.WaitGroup
		var acknowledged, refused atomic.Int64
		put := &kestrelv1.PutRequest{Value: make([]byte, 1<<20)}
		for range 200 {
			calls.Go(func() {
				if _, err := api.Put(t.Context(), put); err == nil {
					acknowledged.Add(1)
				} else if assert.Equal(t, kestrelv1.Failure_REFUSED, reason(err), err) {
					refused.Add(1)
				}
			})
		}
		synctest.Wait()
		close(begin)
		calls.Wait()
		synctest.Wait()
		require.NotZero(t, refused.Load())
		require.NotZero(t, acknowledged.Load())
		require.Equal(t, acknowledged.Load(), f.sink.served.Load(), "a refused request has no effect")
		require.True(t, f.empty())
	})
}

// fill takes the last byte of room for arriving requests, as one more stalled sender of the same identity.
func (f *fixture) fill(t *testing.T) (empty func()) {
	synctest.Wait()
	share := f.connectAs(f.caller.Load().String())
	c, room := share.admit(callBytes, false), f.limits[arriving]-f.holds(arriving)
	c.arrive(room, room)
	require.Equal(t, f.limits[arriving], f.holds(arriving))
	return c.close
}

// nearlyAndQuiteFull runs a test twice. Only at a meter that is quite full may a small request displace a large one.
func nearlyAndQuiteFull(t *testing.T, test func(t *testing.T, displaced int)) {
	for displaced, name := range []string{"nearly full", "quite full"} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, displaced) }) })
	}
}

func TestStalledSendersLeaveRoomForSmallRequests(t *testing.T) {
	nearlyAndQuiteFull(t, func(t *testing.T, displaced int) {
		const sent, senders = 8 << 20, mostArriving/(8<<20) - 1
		// There is room to decode them all at once, which the scheduler may choose to do.
		f := serveBy(t, NewMeter(mostArriving, mostArriving, 4*mostArriving))
		resume, outcomes := make(chan struct{}), make(chan error, senders)
		large := &kestrelv1.PutRequest{Value: make([]byte, sent+256<<10)}
		for range senders {
			api := f.dial(t, func(total int) {
				if total > sent {
					<-resume
				}
			})
			go func() {
				_, err := api.Put(t.Context(), large)
				outcomes <- err
			}()
		}
		synctest.Wait()
		api, empty := f.dial(t, func(int) {}), func() {}
		_, err := api.Put(t.Context(), &kestrelv1.PutRequest{Value: make([]byte, sent*3/2)})
		assert.Equal(t, kestrelv1.Failure_REFUSED, reason(err))
		if displaced > 0 {
			empty = f.fill(t)
		}
		_, err = api.Put(t.Context(), &kestrelv1.PutRequest{Value: make([]byte, 32<<10)})
		assert.NoError(t, err)

		close(resume)
		refused := 0
		for range senders {
			if err := <-outcomes; err != nil {
				assert.Equal(t, kestrelv1.Failure_REFUSED, reason(err), err)
				refused++
			}
		}
		require.Equal(t, displaced, refused)
		require.EqualValues(t, senders-displaced+1, f.sink.served.Load())
		empty()
		synctest.Wait()
		require.True(t, f.empty())
	})
}

func operate(t *testing.T, api kestrelv1.OwnershipClient, request *kestrelv1.OperateRequest) error {
	stream, err := api.Operate(t.Context())
	if err == nil {
		_ = stream.Send(request)
		_, err = stream.Recv()
	}
	return err
}

func TestStalledStreamsAreBoundedAndLeaveRoomForOrdinaryMessages(t *testing.T) {
	nearlyAndQuiteFull(t, func(t *testing.T, displaced int) {
		// The streams that fit leave room for the ends of their messages.
		const sent, senders = 10 << 20, 24
		message := func(size int) *kestrelv1.OperateRequest {
			return &kestrelv1.OperateRequest{Session: strings.Repeat("s", size)}
		}
		f, resume, outcomes := serve(t), make(chan struct{}), make(chan error, senders)
		for range senders {
			api := f.dial(t, func(total int) {
				if total > sent {
					<-resume
				}
			})
			go func() { outcomes <- operate(t, api, message(sent+256<<10)) }()
			synctest.Wait()
			assert.LessOrEqual(t, f.holds(arriving), int64(mostArriving))
		}
		api, empty := f.dial(t, func(int) {}), func() {}
		assert.Equal(t, codes.ResourceExhausted, status.Code(operate(t, api, message(sent))))
		if displaced > 0 {
			empty = f.fill(t)
		}
		assert.ErrorIs(t, operate(t, api, message(300<<10)), io.EOF)
		empty()

		close(resume)
		served := 0
		for range senders {
			if err := <-outcomes; errors.Is(err, io.EOF) {
				served++
			} else {
				assert.Equal(t, codes.ResourceExhausted, status.Code(err), err)
			}
		}
		require.Equal(t, mostArriving/sent-displaced, served)
		require.Equal(t, codes.ResourceExhausted, status.Code(operate(t, api, message(MaxRequestBytes))))
		require.ErrorIs(t, operate(t, api, &kestrelv1.OperateRequest{}), io.EOF)
		synctest.Wait()
		require.True(t, f.empty())
	})
}

func TestSmallNodeHoldsLessButTakesTheLargestRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, resume := serveWith(t, 1<<20), make(chan struct{})
		defer close(resume)
		api := f.dial(t, func(int) {})
		largest := &kestrelv1.PutRequest{Value: make([]byte, MaxRequestBytes-16)}
		_, err := api.Put(t.Context(), largest)
		require.NoError(t, err)

		// Others' requests take the room of one more.
		for range 2 {
			stalled := f.dial(t, func(total int) {
				if total > 9<<20 {
					<-resume
				}
			})
			go stalled.Put(t.Context(), largest) //nolint:errcheck // It never ends.
		}
		synctest.Wait()
		_, err = api.Put(t.Context(), largest)
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		require.EqualValues(t, 1, f.sink.served.Load())

		err = operate(t, api, &kestrelv1.OperateRequest{Session: strings.Repeat("s", 15<<20)})
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
	})
}

func TestRequestWithTooManyFieldsIsNotDecoded(t *testing.T) {
	f := serve(t)
	api := f.dial(t, func(int) {})
	batch := &kestrelv1.BatchRequest{Mutations: make([]*kestrelv1.Mutation, MaxFields+1)}
	_, err := api.Batch(t.Context(), batch)
	require.Equal(t, kestrelv1.Failure_INVALID, reason(err))
	require.Zero(t, f.sink.served.Load())

	stream, err := api.Operate(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&kestrelv1.OperateRequest{Operations: []*kestrelv1.Operation{{Kind: &kestrelv1.Operation_Batch{Batch: batch}}}}))
	_, err = stream.Recv()
	require.ErrorContains(t, err, "fields")

	_, err = api.Batch(t.Context(), &kestrelv1.BatchRequest{Mutations: batch.Mutations[1:]})
	require.NoError(t, err)
}

func BenchmarkMeteringOneCall(b *testing.B) {
	share := &Share{meter: NewMeter(0, 0, 0)}
	for b.Loop() {
		c := share.admit(callBytes, false)
		c.arrive(100, 100)
		_ = c.start(nil)
		_ = c.accept(b.Context(), 100, 100)
		c.finish()
		c.close()
	}
}
