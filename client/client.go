package client

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"example.com/kestrel/internal/shared/limits"
)

// Client is a connection to one node at a time.
type Client struct {
	settings
	// life ends when the client is closed.
	life context.Context
	stop context.CancelFunc

	mu sync.Mutex
	// listed holds the user's addresses, and nodes also those that a stopping node named.
	listed  []string
	nodes   map[string]*node
	current *node
	// returning is whether the client is waiting to make the first listed node the current one again, and
	// scoutKey the last key that a session gave it to try that with.
	returning bool
	scoutKey  string
	// These are what the topology says of the first listed node, once that has opened a session.
	firstSite, firstAddress string
	// reached is whether any node has ever accepted a connection.
	reached bool
	// reader, if set, has served reads that the current node did not.
	reader atomic.Pointer[node]
	// hedges has an element for each read that has gone to another node only because it is late.
	hedges chan struct{}
	// lateCancel is full while a cancel of a session that has ended is under way.
	lateCancel chan struct{}
	// sessions has the running sessions as its keys.
	sessions sync.Map

	nodeClock nodeClock
}

type settings struct {
	tls     *tls.Config
	dialer  func(context.Context, string) (net.Conn, error)
	timeout time.Duration
}

// An Option changes how a client connects.
type Option func(*settings)

// WithTLS connects with a certificate, which every cluster but a development one demands.
func WithTLS(config *tls.Config) Option { return func(s *settings) { s.tls = config } }

// WithDialer opens the client's TCP connections with dial.
func WithDialer(dial func(ctx context.Context, addr string) (net.Conn, error)) Option {
	return func(s *settings) { s.dialer = dial }
}

// WithTimeout sets how long a call may take.
func WithTimeout(timeout time.Duration) Option { return func(s *settings) { s.timeout = timeout } }

// Dial returns a client of the nodes at addrs, each host:port. It connects on first use, to the
// first node that answers, moves down the list when that node fails, and returns when the first serves again.
func Dial(addrs []string, options ...Option) (*Client, error) {
	c := &Client{settings: settings{timeout: limits.RequestTimeout}, nodes: map[string]*node{}, hedges: make(chan struct{}, mostHedges)}
	c.lateCancel = make(chan struct{}, 1)
	for _, option := range options {
		option(&c.settings)
	}
	if len(addrs) == 0 {
		return nil, failf(ErrInvalid, "no node address was given")
	}
	if c.timeout <= 0 {
		return nil, failf(ErrInvalid, "timeout %v is not positive", c.timeout)
	}
	c.life, c.stop = context.WithCancel(context.Background())
	for _, addr := range addrs {
		if _, err := c.node(addr); err != nil {
			c.Close()
			return nil, err
		}
		// The list is walked by address, so a repeat would hide all that follow it.
		if !slices.Contains(c.listed, addr) {
			c.listed = append(c.listed, addr)
		}
	}
	c.current = c.nodes[addrs[0]]
	return c, nil
}

// Close ends the client's connections and calls. A session that is still open loses its leases
// when its TTL runs out, or as the process ends.
func (c *Client) Close() error {
	c.stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		n.close()
	}
	return nil
}

// Conn returns a gRPC connection for the node's other services. Each call on it waits for a node,
// and is made once.
func (c *Client) Conn() grpc.ClientConnInterface { return anyNode{c} }

// bound applies the client's timeout to a call.
func (c *Client) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.timeout)
}

type anyNode struct{ client *Client }

func (a anyNode) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	n, err := a.client.reach(ctx)
	if err != nil {
		return err
	}
	return n.data.Invoke(ctx, method, request, reply, options...)
}

func (a anyNode) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	n, err := a.client.reach(ctx)
	if err != nil {
		return nil, err
	}
	return n.data.NewStream(ctx, desc, method, options...)
}
