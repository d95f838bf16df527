package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"example.com/kestrel/internal/net/socket"
)

const (
	// A node that sends nothing for probeAfter while calls wait is probed, and its connection is
	// closed if it then sends nothing for probePatience.
	probeAfter    = 10 * time.Second
	probePatience = 5 * time.Second
	// firstAnswer is how long the first call on an idle connection has to make a probe needless.
	firstAnswer = 250 * time.Millisecond
	// probeService is one that no node has. A node says so at once, where for its own health it would ask a cell.
	probeService = "probe"
)

// silenceWatch closes a connection whose node has frozen or vanished, on which a watch would wait
// for ever. It replaces gRPC's keep-alive, which compares wall clocks and so closes a healthy
// connection when the clock steps back. Its one timer runs only while calls are in progress.
type silenceWatch struct {
	origin time.Time
	// readAt is the time of the last read, since origin. heardAt also counts a dial, which a frozen node's kernel accepts.
	readAt, heardAt atomic.Int64

	mu     sync.Mutex
	conn   *grpc.ClientConn
	socket net.Conn
	calls  int
	// awake says that a check is scheduled or running.
	awake bool
}

func newSilenceWatch() *silenceWatch { return &silenceWatch{origin: time.Now()} }

// options put a connection that is made with dial under the watch.
func (w *silenceWatch) options(dial func(context.Context, string) (net.Conn, error)) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			socket, err := dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			w.socket = socket
			w.hear()
			return watchedSocket{socket, w}, nil
		}),
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			w.begin(conn)
			defer w.end()
			return invoke(ctx, method, request, reply, conn, options...)
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string,
			open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			w.begin(conn)
			end := sync.OnceFunc(w.end)
			stream, err := open(ctx, desc, conn, method, append([]grpc.CallOption{grpc.OnFinish(func(error) { end() })}, options...)...)
			if err != nil {
				end()
			}
			return stream, err
		}),
	}
}

// readSince reports whether anything has come from the node after a time.
func (w *silenceWatch) readSince(at time.Time) bool {
	return time.Duration(w.readAt.Load()) > at.Sub(w.origin)
}

// progress is nothing for a dialer that has no socket of the kernel's.
func (w *silenceWatch) progress() socket.Progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	if conn, kernels := w.socket.(syscall.Conn); kernels {
		return socket.ReadProgress(conn)
	}
	return socket.Progress{}
}

func (w *silenceWatch) hear() { w.heardAt.Store(int64(time.Since(w.origin))) }

func (w *silenceWatch) silence() time.Duration {
	return time.Since(w.origin) - time.Duration(w.heardAt.Load())
}

// readWithin reports whether the node has sent anything in so long.
func (w *silenceWatch) readWithin(length time.Duration) bool {
	at := time.Duration(w.readAt.Load())
	return at > 0 && time.Since(w.origin)-at < length
}

func (w *silenceWatch) begin(conn *grpc.ClientConn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conn = conn
	if w.calls++; !w.awake {
		w.awake = true
		time.AfterFunc(max(firstAnswer, probeAfter-w.silence()), w.check)
	}
}

func (w *silenceWatch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls--
}

func (w *silenceWatch) check() {
	w.mu.Lock()
	w.awake = w.calls > 0
	awake, conn, socket := w.awake, w.conn, w.socket
	w.mu.Unlock()
	if !awake {
		return
	}
	if socket != nil && w.silence() >= probeAfter && w.ignoresProbe(conn) {
		socket.Close()
	}
	time.AfterFunc(max(time.Second, probeAfter-w.silence()), w.check)
}

// ignoresProbe reports whether the node sent nothing at all in the time that it had to answer.
func (w *silenceWatch) ignoresProbe(conn *grpc.ClientConn) bool {
	return leavesUnanswered(context.Background(), conn, probePatience) && w.silence() >= probePatience
}

// leavesUnanswered sends a probe behind whatever waits on a connection, and reports whether its time ran out.
func leavesUnanswered(ctx context.Context, conn *grpc.ClientConn, patience time.Duration) bool {
	_, timedOut := sendProbe(ctx, conn, patience)
	return timedOut
}

// sendProbe reports whether the node answered a probe, or its time ran out. If the connection breaks, it is neither.
func sendProbe(ctx context.Context, conn *grpc.ClientConn, patience time.Duration) (answered, timedOut bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The time starts once the probe has a stream: a connection may have none to spare.
	probe, err := conn.NewStream(ctx, &grpc.StreamDesc{}, healthpb.Health_Check_FullMethodName)
	if err != nil {
		return false, false
	}
	timeUp := time.AfterFunc(patience, cancel)
	if probe.SendMsg(&healthpb.HealthCheckRequest{Service: probeService}) == nil {
		answered = !transient(probe.RecvMsg(&healthpb.HealthCheckResponse{}))
	}
	return answered, !timeUp.Stop()
}

// watchedSocket also hides the descriptor from gRPC.
type watchedSocket struct {
	net.Conn
	watch *silenceWatch
}

func (s watchedSocket) Read(buffer []byte) (int, error) {
	n, err := s.Conn.Read(buffer)
	if n > 0 {
		s.watch.hear()
		s.watch.readAt.Store(s.watch.heardAt.Load())
	}
	return n, err
}
