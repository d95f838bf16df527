package inflow

import (
	"bytes"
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
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"example.com/kestrel/api/kestrelv1"
)

// sink acknowledges every write, and counts them.
type sink struct {
	kestrelv1.UnimplementedOwnershipServer
	served atomic.Int64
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

type fixture struct {
	*Server
	sink     sink
	listener *bufconn.Listener
}

func serve(t testing.TB) *fixture {
	f := &fixture{Server: NewServer(kestrelv1.Codec{}, grpc.StaticStreamWindowSize(4<<20)), listener: bufconn.Listen(1 << 16)}
	kestrelv1.RegisterOwnershipServer(f.Server, &f.sink)
	go func() { _ = f.Serve(f.Listener(f.listener)) }()
	t.Cleanup(f.Stop)
	return f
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
			assert.Less(t, f.arriving.Load(), int64(MaxArrivingBytes+1<<20))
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
		require.Zero(t, f.arriving.Load())
	})
}

func TestStalledSendersLeaveRoomForSmallRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sent = 8 << 20
		f, resume := serve(t), make(chan struct{})
		large := &kestrelv1.PutRequest{Value: make([]byte, sent+256<<10)}
		var calls sync.WaitGroup
		defer func() {
			close(resume)
			calls.Wait()
			assert.Zero(t, f.arriving.Load())
		}()
		for range MaxArrivingBytes/sent - 1 {
			api := f.dial(t, func(total int) {
				if total > sent {
					<-resume
				}
			})
			calls.Go(func() {
				_, err := api.Put(t.Context(), large)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		api := f.dial(t, func(int) {})
		larger := &kestrelv1.PutRequest{Value: make([]byte, sent*3/2)}
		_, err := api.Put(t.Context(), larger)
		require.Equal(t, kestrelv1.Failure_REFUSED, reason(err))
		_, release, err := f.ReadAll(bytes.NewReader(larger.Value))
		require.ErrorIs(t, err, ErrFull)

		// The meter is full until the release.
		_, err = api.Put(t.Context(), &kestrelv1.PutRequest{Value: make([]byte, 32<<10)})
		require.NoError(t, err)
		release()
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
	synctest.Test(t, func(t *testing.T) {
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
			assert.LessOrEqual(t, f.streaming.Load(), int64(MaxArrivingBytes))
		}
		// Others' streams fill what room is left.
		f.streaming.Add(sent)
		api := f.dial(t, func(int) {})
		assert.ErrorIs(t, operate(t, api, message(300<<10)), io.EOF)
		assert.Equal(t, codes.ResourceExhausted, status.Code(operate(t, api, message(1<<20))))
		f.streaming.Add(-sent)

		close(resume)
		served := 0
		for range senders {
			if err := <-outcomes; errors.Is(err, io.EOF) {
				served++
			} else {
				assert.Equal(t, codes.ResourceExhausted, status.Code(err), err)
			}
		}
		require.Equal(t, MaxArrivingBytes/sent, served)
		require.Equal(t, codes.ResourceExhausted, status.Code(operate(t, api, message(MaxRequestBytes))))
		require.ErrorIs(t, operate(t, api, &kestrelv1.OperateRequest{}), io.EOF)
		require.Zero(t, f.streaming.Load())
	})
}

func TestSmallNodeHoldsLessButTakesTheLargestRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := serve(t)
		f.Lower(1 << 20)
		api := f.dial(t, func(int) {})
		largest := &kestrelv1.PutRequest{Value: make([]byte, MaxRequestBytes-16)}
		_, err := api.Put(t.Context(), largest)
		require.NoError(t, err)

		// Others' requests take the room of one more.
		f.arriving.Add(2 << 20)
		_, err = api.Put(t.Context(), largest)
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		require.EqualValues(t, 1, f.sink.served.Load())

		f.streaming.Add(MaxRequestBytes)
		err = operate(t, api, &kestrelv1.OperateRequest{Session: strings.Repeat("s", 2<<20)})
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
	c := &conn{meter: &Meter{}}
	decode := func(any) error { c.count(100); return nil }
	for b.Loop() {
		_ = c.receive(c.begin(), decode)
	}
}
