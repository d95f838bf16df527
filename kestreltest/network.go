package kestreltest

import (
	"context"
	"net"
	"sync"
)

type direction uint8

const (
	incoming direction = 1 << iota
	outgoing
)

// network holds up one machine's traffic, as a path that loses packets does to TCP.
type network struct {
	// changed guards stalled and each connection's closed.
	changed *sync.Cond
	stalled direction
}

func newNetwork() *network { return &network{changed: sync.NewCond(new(sync.Mutex))} }

// stall holds up these directions, and lets the others flow.
func (n *network) stall(directions direction) { n.change(func() { n.stalled = directions }) }

func (n *network) change(apply func()) {
	n.changed.L.Lock()
	defer n.changed.L.Unlock()
	apply()
	n.changed.Broadcast()
}

func (n *network) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: conn, network: n}, nil
}

type connection struct {
	net.Conn
	network *network
	closed  bool
}

// flow waits until data may pass in a direction, or the connection is closed.
func (c *connection) flow(d direction) error {
	n := c.network
	n.changed.L.Lock()
	defer n.changed.L.Unlock()
	for n.stalled&d != 0 && !c.closed {
		n.changed.Wait()
	}
	if c.closed {
		return net.ErrClosed
	}
	return nil
}

// Read waits afterwards, since it has usually begun before the stall.
func (c *connection) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p)
	if err := c.flow(incoming); err != nil {
		return 0, err
	}
	return count, err
}

func (c *connection) Write(p []byte) (int, error) {
	if err := c.flow(outgoing); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *connection) Close() error {
	c.network.change(func() { c.closed = true })
	return c.Conn.Close()
}
