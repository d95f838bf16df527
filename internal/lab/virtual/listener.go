package virtual

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/net/socket"
)

// redial is how soon the first packet of a connection is sent again.
const redial = time.Second

type listener struct {
	owner
	network *Network
	addr    netip.AddrPort
	timing  socket.Timing
	changed *sync.Cond
	waiting []*conn
	closed  bool
}

// Listen binds a TCP port.
func (n *Network) Listen(addr string, timing socket.Timing) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[parsed] != nil {
		return nil, &net.OpError{Op: "listen", Err: syscall.EADDRINUSE}
	}
	l := &listener{network: n, addr: parsed, timing: timing, changed: sync.NewCond(&n.mu)}
	l.adopt(current(), l)
	n.listeners[parsed] = l
	return l, nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for len(l.waiting) == 0 && !l.closed {
		l.changed.Wait()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	next := l.waiting[0]
	l.waiting = l.waiting[1:]
	next.adopt(l.process, next)
	return next, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.closed {
		return nil
	}
	delete(l.network.listeners, l.addr)
	l.release()
	for _, c := range l.waiting {
		c.reset()
	}
	l.closed = true
	l.changed.Broadcast()
	return nil
}

// Dial connects from the caller's machine. A caller that is on none is the observer of the other end's region.
func (n *Network) Dial(ctx context.Context, addr string, timing socket.Timing) (net.Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	from, p := n.Links.ObserverOf(to.Addr()), current()
	if p != nil {
		from = p.machine.addr
	}
	n.mu.Lock()
	near := n.newConn(n.freePort(from), timing)
	near.adopt(p, near)
	answered := make(chan struct{})
	near.call(to, answered)
	n.mu.Unlock()
	select {
	case <-ctx.Done():
		near.Close()
		return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
	case <-answered:
	}
	if near.peer == nil {
		near.Close()
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	return near, nil
}

// call repeats the first packet of a connection until it is answered. The other end sees the connection half a round trip early.
func (c *conn) call(to netip.AddrPort, answered chan struct{}) {
	n, began := c.network, c.network.now()
	open := func() bool {
		select {
		case <-answered:
			return false
		default:
			return !c.closed
		}
	}
	if !open() {
		return
	}
	n.after(redial, func() { c.call(to, answered) })
	n.carry(c.addr.Addr(), to.Addr(), testnet.TCP, 0, func() {
		n.carry(to.Addr(), c.addr.Addr(), testnet.TCP, 0, func() {
			if !open() {
				return
			}
			if l := n.listeners[to]; l != nil {
				c.peer = n.newConn(to, l.timing)
				c.peer.peer = c
				c.measure(n.now() - began)
				c.peer.measure(n.now() - began)
				l.waiting = append(l.waiting, c.peer)
				l.changed.Broadcast()
			}
			close(answered)
		})
	})
}
