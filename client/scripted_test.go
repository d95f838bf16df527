package client_test

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/shared/limits"
)

// scriptedNode is a node whose every answer the test chooses. It runs on the fake clock.
type scriptedNode struct {
	kestrelv1.UnimplementedOwnershipServer
	t          *testing.T
	operations chan request
	words      chan *kestrelv1.RenewResponse
	events     chan *kestrelv1.EventsResponse

	mu       sync.Mutex
	listener *bufconn.Listener
	server   *grpc.Server
	opened   *kestrelv1.OpenSessionRequest
	renewed  uint64
	// cancels has the request IDs of those that came outside a session's stream.
	cancels []uint64
	// nodeWorks is what the last renewal said, and blocked what the node answers.
	nodeWorks, blocked bool
	closed             bool
	// confirming is what each renewal is answered with, apart from its sequence.
	confirming []*kestrelv1.Confirmation
	hung       bool
	// A close reaches the node after closeDelay, and the cells then take closeTakes to let the session go.
	openTakes, closeDelay, closeTakes time.Duration
	// strict makes the node forget a session that closes, and refuse to close one that it does not know.
	strict bool
	// stalled is what the last renewal said.
	stalled bool
	// readable says that the node reaches its cells.
	readable bool
	// It does not reach cutCell even so. Every key is in cell 1, unless homes names another.
	cutCell uint64
	homes   map[string]uint64
	// version is that of every record.
	version, fence uint64
	// hangs makes a read that fails use up its time first.
	hangs bool
	site  string
	// deleted says that a read finds no record, and sites has each session's, as the first opening named it.
	deleted bool
	sites   map[string]string
	drains  []error
	// blockedCells goes with blocked.
	blockedCells       []uint64
	lastRenewal        *kestrelv1.RenewRequest
	renewals, openings int
	// Every other renewal is read so much later.
	jitter time.Duration
	// trials counts the reads, and the renewals outside a stream.
	trials    int
	lastAlone *kestrelv1.RenewRequest
	// These go with every answer to a renewal.
	onlySlow bool
	grace    time.Duration
}

// request is an operation that waits for the test's answer.
type request struct {
	*kestrelv1.Operation
	stream kestrelv1.Ownership_OperateServer
}

func (r request) answer(result *kestrelv1.OperationResult) {
	result.Tag = r.Tag
	_ = r.stream.Send(&kestrelv1.OperateResponse{Results: []*kestrelv1.OperationResult{result}})
	synctest.Wait()
}

func (r request) succeed(versions ...uint64) {
	r.answer(&kestrelv1.OperationResult{Versions: versions})
}

func (r request) fail(reason kestrelv1.Failure_Reason) {
	r.answer(&kestrelv1.OperationResult{Failure: &kestrelv1.Failure{Reason: reason}})
}

func (r request) mutation() *kestrelv1.Mutation { return r.GetBatch().GetMutations()[0] }

func (n *scriptedNode) restart() {
	n.mu.Lock()
	old := n.server
	n.listener, n.server = bufconn.Listen(1<<20), grpc.NewServer()
	kestrelv1.RegisterOwnershipServer(n.server, n)
	go func(server *grpc.Server, listener net.Listener) { _ = server.Serve(listener) }(n.server, n.listener)
	n.mu.Unlock()
	if old != nil {
		old.Stop()
	}
}

func (n *scriptedNode) locked(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *scriptedNode) confirm(confirmations ...*kestrelv1.Confirmation) {
	n.locked(func() { n.confirming = confirmations })
}

func (n *scriptedNode) say(word *kestrelv1.RenewResponse) {
	n.words <- word
	synctest.Wait()
}

func (n *scriptedNode) push(cursor *kestrelv1.Cursor, events ...*kestrelv1.SessionEvent) {
	n.events <- &kestrelv1.EventsResponse{Cursor: cursor, Events: events}
	synctest.Wait()
}

func (n *scriptedNode) next() request { return <-n.operations }

func (n *scriptedNode) expectNothing() {
	n.t.Helper()
	synctest.Wait()
	if len(n.operations) > 0 {
		n.t.Fatalf("the node got %v", n.next().Operation)
	}
}

func (n *scriptedNode) OpenSession(_ context.Context, r *kestrelv1.OpenSessionRequest) (*kestrelv1.OpenSessionResponse, error) {
	var d time.Duration
	site, clash := cmp.Or(r.Site, n.site), false
	n.locked(func() {
		n.openings++
		n.sites[r.Session] = cmp.Or(n.sites[r.Session], site)
		d, clash = n.openTakes, n.sites[r.Session] != site
	})
	if clash {
		return nil, status.Error(codes.InvalidArgument, "the session is open with another site")
	}
	time.Sleep(d)
	n.locked(func() { n.opened = r })
	ttl := cmp.Or(r.TtlMs, uint32(limits.DefaultTTL.Milliseconds()))
	return &kestrelv1.OpenSessionResponse{Session: r.Session, Site: site, TtlMs: ttl, ReadableKey: "home/-"}, nil
}

func (n *scriptedNode) CloseSession(ctx context.Context, _ *kestrelv1.CloseSessionRequest) (*kestrelv1.CloseSessionResponse, error) {
	var takes time.Duration
	unknown := false
	n.locked(func() { takes = n.closeDelay })
	time.Sleep(takes)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	n.locked(func() {
		if n.strict {
			unknown = n.opened == nil
			n.opened = nil
		}
	})
	if unknown {
		st, _ := status.New(codes.FailedPrecondition, "the session is not open on this node").WithDetails(&kestrelv1.Failure{Reason: kestrelv1.Failure_NO_SESSION, Message: "the session is not open on this node"})
		return nil, st.Err()
	}
	n.locked(func() { n.closed, takes = true, n.closeTakes })
	time.Sleep(takes)
	return &kestrelv1.CloseSessionResponse{}, nil
}

// Get denies the home "site", as if the certificate did not cover it.
func (n *scriptedNode) Get(ctx context.Context, r *kestrelv1.GetRequest) (_ *kestrelv1.GetResponse, err error) {
	if strings.HasPrefix(r.Key, "site/") {
		return nil, status.Error(codes.PermissionDenied, r.Key)
	}
	hangs, record := false, &kestrelv1.Record{}
	n.locked(func() {
		n.trials++
		record.Version, record.Fence = n.version, n.fence
		if !n.readable || n.cutCell == cmp.Or(r.ProbeCell, n.homes[limits.HomeOf(r.Key)], 1) {
			err, hangs = errors.New("no majority"), n.hangs
		} else if n.deleted {
			err = status.Error(codes.NotFound, r.Key)
		}
	})
	if hangs {
		<-ctx.Done()
	}
	return &kestrelv1.GetResponse{Record: record}, err
}

func (n *scriptedNode) Renew(_ context.Context, renewal *kestrelv1.RenewRequest) (*kestrelv1.RenewResponse, error) {
	word := &kestrelv1.RenewResponse{Echo: renewal.Echo}
	n.locked(func() {
		n.trials++
		n.lastAlone = renewal
		for _, c := range n.confirming {
			if !n.hung {
				word.Confirmations = append(word.Confirmations, &kestrelv1.Confirmation{Cell: c.Cell, Attachment: c.Attachment, Sequence: renewal.Sequence})
			}
		}
	})
	return word, nil
}

func (n *scriptedNode) KeepAlive(stream kestrelv1.Ownership_KeepAliveServer) error {
	go func() {
		for {
			renewal, err := stream.Recv()
			if err != nil {
				return
			}
			var jitter time.Duration
			n.locked(func() { jitter = n.jitter })
			time.Sleep(time.Duration(renewal.Sequence%2) * jitter)
			n.locked(func() {
				n.renewed, n.nodeWorks, n.stalled = renewal.Sequence, renewal.NodeWorks, renewal.Stalled
				n.lastRenewal, n.renewals = renewal, n.renewals+1
				word := &kestrelv1.RenewResponse{Blocked: n.blocked, BlockedCells: n.blockedCells, OnlySlow: n.onlySlow, GraceMs: uint32(n.grace.Milliseconds())}
				for _, c := range n.confirming {
					word.Confirmations = append(word.Confirmations,
						&kestrelv1.Confirmation{Cell: c.Cell, Attachment: c.Attachment, Barrier: c.Barrier, Sent: c.Sent, Sequence: renewal.Sequence})
				}
				if !n.hung {
					n.words <- word
				}
			})
		}
	}()
	return forward(stream.Context(), n.words, stream.Send)
}

func (n *scriptedNode) Events(_ *kestrelv1.EventsRequest, stream kestrelv1.Ownership_EventsServer) error {
	return forward(stream.Context(), n.events, stream.Send)
}

func forward[Message any](ctx context.Context, from chan Message, send func(Message) error) error {
	for {
		select {
		case message := <-from:
			if err := send(message); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *scriptedNode) Operate(stream kestrelv1.Ownership_OperateServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			<-stream.Context().Done()
			return nil
		}
		for _, operation := range message.Operations {
			n.operations <- request{operation, stream}
		}
	}
}

// scene is a session on node a, with a second node b that it may or may not know.
type scene struct {
	*testing.T
	a, b    *scriptedNode
	client  *client.Client
	session *client.Session

	mu     sync.Mutex
	events []client.EventKind
}

func play(t *testing.T, controller client.Controller, addrs []string, script func(*scene), options ...client.Option) {
	direct := func(ctx context.Context, addr string, dial dialer) (net.Conn, error) { return dial(ctx, addr) }
	playThrough(t, controller, addrs, direct, script, options...)
}

type dialer = func(context.Context, string) (net.Conn, error)

// playThrough is play with a network between the client and the nodes.
func playThrough(t *testing.T, controller client.Controller, addrs []string, network func(context.Context, string, dialer) (net.Conn, error),
	script func(*scene), options ...client.Option,
) {
	bubble.Test(t, func(t *testing.T) {
		s := &scene{T: t}
		for site, n := range map[string]**scriptedNode{"site": &s.a, "other": &s.b} {
			*n = &scriptedNode{
				site:       site,
				t:          t,
				sites:      map[string]string{},
				operations: make(chan request, 1024),
				words:      make(chan *kestrelv1.RenewResponse, 1024),
				events:     make(chan *kestrelv1.EventsResponse, 1024),
			}
			(*n).restart()
			(*n).confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10})
			defer func() { (*n).server.Stop() }()
		}
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			n := map[string]*scriptedNode{"a:1": s.a, "b:1": s.b}[addr]
			var listener *bufconn.Listener
			n.locked(func() { listener = n.listener })
			return listener.DialContext(ctx)
		}
		c, err := client.Dial(addrs, append(options, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return network(ctx, addr, dial)
		}))...)
		s.is(err, nil)
		defer c.Close()
		s.client = c
		controller.Name = "controller"
		controller.Notify = func(event client.Event) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.events = append(s.events, event.Kind)
		}
		s.session, err = c.Open(t.Context(), controller)
		s.is(err, nil)
		synctest.Wait()
		script(s)
	})
}

func playAlone(t *testing.T, script func(*scene)) {
	play(t, client.Controller{}, []string{"a:1"}, script)
}

func (s *scene) is(err, want error) {
	s.Helper()
	if !errors.Is(err, want) {
		s.Fatalf("got error %v, want %v", err, want)
	}
}

func (s *scene) holds(condition bool, format string, args ...any) {
	s.Helper()
	if !condition {
		s.Fatalf(format, args...)
	}
}

// told checks the controller's events since the last call.
func (s *scene) told(want ...client.EventKind) {
	s.Helper()
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holds(slices.Equal(s.events, want), "got events %v, want %v", s.events, want)
	s.events = nil
}

func at(cell, attachment, position uint64) *kestrelv1.Cursor {
	return &kestrelv1.Cursor{Cell: cell, Attachment: attachment, Position: position}
}

const key = "home/key"

// inherit pushes the record under fence 7, at position 1 of cell 1.
func (s *scene) inherit() *client.Lease {
	s.Helper()
	s.a.push(at(1, 10, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Value: []byte("last"), Version: 3}})
	s.told(client.Granted)
	return s.session.Leases()[0]
}

// start runs a blocking call, and returns once it has got as far as it can.
func start(call func() error) <-chan error {
	outcome := make(chan error, 1)
	go func() { outcome <- call() }()
	synctest.Wait()
	return outcome
}

func putAsync(lease *client.Lease, value string) <-chan error {
	outcome := make(chan error, 1)
	lease.PutAsync([]byte(value), func(_ uint64, err error) { outcome <- err })
	return outcome
}
