package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"example.com/kestrel/internal/net/socket"
	"example.com/kestrel/internal/shared/buffers"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// redialPause is short, so that a session outlives a restart of its node.
	redialPause = 50 * time.Millisecond
	// connectPatience is how long a node may take to accept before the next one is tried.
	connectPatience = 1500 * time.Millisecond
	// firstContact is how long a client that has never reached a node keeps trying. By then the
	// address or the certificate is more likely wrong than the node slow. Waiting for a name server does not count.
	firstContact = 4 * time.Second

	maxMessageBytes = 32 << 20
	// windowBytes is fixed because gRPC's own estimate costs a ping for each burst of data.
	windowBytes = 8 << 20
)

// node holds the connections to one address. Renewals have their own, so that they never wait
// behind data. Neither opens a socket before its first use.
type node struct {
	addr          string
	data, control *grpc.ClientConn
	// shared says that the two have once reached different nodes.
	shared atomic.Bool
	// watch is that of the data connection, and controlWatch that of the other.
	watch, controlWatch *silenceWatch
	reports             *reportPipe
	reads               *turnstile
}

func (n *node) close() {
	n.data.Close()
	n.control.Close()
}

// runs reports whether the node has just sent anything, to whichever session. It may be nil.
func (n *node) runs() bool {
	const lately = neighbourAfter * limits.RenewalPeriod
	return n != nil && (n.watch.readWithin(lately) || n.controlWatch.readWithin(lately))
}

func (c *Client) node(addr string) (*node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.life.Err() != nil {
		return nil, errClientClosed
	}
	if n := c.nodes[addr]; n != nil {
		return n, nil
	}
	if _, _, err := net.SplitHostPort(addr); err != nil {
		return nil, failf(ErrInvalid, "node address %q is not host:port", addr)
	}
	watch, controlWatch := newSilenceWatch(), newSilenceWatch()
	data, dataErr := c.dial(addr, watch)
	control, controlErr := c.dial(addr, controlWatch)
	if err := errors.Join(dataErr, controlErr); err != nil {
		return nil, failf(ErrInvalid, "node address %q: %v", addr, err)
	}
	c.nodes[addr] = &node{addr: addr, data: data, control: control, watch: watch, controlWatch: controlWatch, reports: new(reportPipe), reads: newTurnstile()}
	return c.nodes[addr], nil
}

func (c *Client) dial(addr string, watch *silenceWatch) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if c.tls != nil {
		security = currentTLS{credentials.NewTLS(c.tls), c.tls}
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(security),
		grpc.WithNoProxy(),
		experimental.WithBufferPool(buffers.Pool{}),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: redialPause, Multiplier: 1.2, Jitter: 0.2, MaxDelay: 3 * redialPause},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
	dialer := c.dialer
	if dialer == nil {
		dialer = socket.Dial
	}
	return grpc.NewClient("passthrough:///"+addr, append(options, watch.options(dialer)...)...)
}

// reach waits until the client is connected to a node. Nothing has been sent when it fails.
func (c *Client) reach(ctx context.Context) (*node, error) {
	return c.reachOneOf(ctx, c.passOver)
}

// reachOneOf tries the nodes that next names. That is called under the lock, with the last one or at first nil.
func (c *Client) reachOneOf(ctx context.Context, next func(failed *node) *node) (n *node, _ error) {
	started := time.Now()
	for tried := 1; ; tried++ {
		c.mu.Lock()
		n = next(n)
		reached := c.reached
		c.mu.Unlock()
		if ready(ctx, n.data) {
			if !reached {
				c.mu.Lock()
				c.reached = true
				c.mu.Unlock()
			}
			return n, nil
		}
		if c.life.Err() != nil {
			return nil, errClientClosed
		}
		if socket.System.Awaited(n.addr) {
			started = time.Now()
		}
		if ctx.Err() != nil || !reached && tried >= len(c.listed) && time.Since(started) > firstContact {
			return nil, failf(ErrRefused, "cannot reach the node at %s: %s", n.addr, c.explain(connectionError(n.data)))
		}
		if tried%len(c.listed) == 0 {
			sleep.For(ctx, redialPause)
		}
	}
}

// explain adds the likely mistake to the cause of a failed connection.
func (c *Client) explain(cause string) string {
	switch {
	case strings.Contains(cause, "HTTP/1.1"):
		return "that is an HTTP port; name the node's gRPC address"
	case strings.Contains(cause, "does not look like a TLS handshake"):
		return "the port has no TLS; a development cluster takes no identity"
	case c.tls == nil && strings.Contains(cause, "server preface"):
		// A node closes a connection that does not start with TLS, and cannot say why.
		return cause + "; every cluster but a development one needs an identity"
	}
	return cause
}

// leave makes the listed node after n the current one, unless another call has moved on already.
func (c *Client) leave(n *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.passOver(n)
}

// leaveIfSilent is for a call that its caller gave up on, which says nothing against the node.
func (c *Client) leaveIfSilent(n *node) {
	if leavesUnanswered(c.life, n.data, connectPatience) {
		c.leave(n)
	}
}

// use makes a node the current one, until the first listed serves again. It needs the lock.
func (c *Client) use(n *node) {
	if c.current = n; n.addr != c.listed[0] && !c.returning {
		c.returning = true
		go c.returnToFirstNode(c.nodes[c.listed[0]])
	}
}

// passOver returns the current node, which is no longer the one that failed. It needs the lock.
func (c *Client) passOver(failed *node) *node {
	if c.current == failed {
		c.use(c.listedAfter(failed))
	}
	return c.current
}

// ownNode is what the client knows of its first listed node.
func (c *Client) ownNode() (site, addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.firstSite, cmp.Or(c.firstAddress, c.listed[0])
}

// listedAfter needs the lock.
func (c *Client) listedAfter(n *node) *node {
	return c.nodes[c.listed[(slices.Index(c.listed, n.addr)+1)%len(c.listed)]]
}

func ready(ctx context.Context, conn *grpc.ClientConn) bool {
	if conn.GetState() == connectivity.Ready {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, connectPatience)
	defer cancel()
	for {
		conn.Connect()
		switch state := conn.GetState(); state {
		case connectivity.Ready:
			return true
		case connectivity.TransientFailure, connectivity.Shutdown:
			return false
		default:
			if !conn.WaitForStateChange(ctx, state) {
				return false
			}
		}
	}
}

// connectionError says why a connection is down, which gRPC reveals only by failing a call.
func connectionError(conn *grpc.ClientConn) string {
	if conn.GetState() == connectivity.TransientFailure {
		ctx, cancel := context.WithTimeout(context.Background(), redialPause)
		defer cancel()
		if _, err := healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{}); err != nil {
			return status.Convert(err).Message()
		}
	}
	return "no answer"
}

// connected reports whether a connection is ready now, and otherwise has it made.
func connected(conn *grpc.ClientConn) bool {
	state := conn.GetState()
	if state == connectivity.Idle {
		conn.Connect()
	}
	return state == connectivity.Ready
}
