package virtual

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/internal/net/socket"
)

// A writer waits while mostUnsent bytes have not left, and none leave while the other end has mostUnread.
const mostUnsent, mostUnread = 256 << 10, 4 << 20

// conn is one end of a TCP connection, as its program sees it.
type conn struct {
	owner
	sender
	network *Network
	addr    netip.AddrPort
	peer    *conn
	timing  socket.Timing

	readable, writable          *sync.Cond
	readDeadline, writeDeadline time.Time
	unread                      bytes.Buffer
	// received counts what has arrived in order, and early has the segments beyond, by their offsets.
	received int64
	early    map[int64]*segment
	// ended is what reads return once nothing is unread. Any cause but io.EOF also stops the writes.
	ended          error
	closed, resets bool
}

func (n *Network) newConn(addr netip.AddrPort, timing socket.Timing) *conn {
	return &conn{
		network: n, addr: addr, timing: timing, readable: sync.NewCond(&n.mu), writable: sync.NewCond(&n.mu),
		early: map[int64]*segment{}, sender: sender{window: firstWindow},
	}
}

func (c *conn) broken() bool { return c.ended != nil && !errors.Is(c.ended, io.EOF) }

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *conn) Read(buffer []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for ; ; c.readable.Wait() {
		switch {
		case c.closed:
			return 0, &net.OpError{Op: "read", Err: net.ErrClosed}
		case passed(c.readDeadline):
			return 0, &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}
		case c.unread.Len() > 0:
			defer c.peer.sendMore()
			return c.unread.Read(buffer)
		case c.ended != nil:
			return 0, c.ended
		}
	}
}

func (c *conn) Write(data []byte) (written int, _ error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for {
		switch room := mostUnsent - c.unsent.Len(); {
		case c.closed:
			return written, &net.OpError{Op: "write", Err: net.ErrClosed}
		case c.broken():
			return written, c.ended
		case passed(c.writeDeadline):
			return written, &net.OpError{Op: "write", Err: os.ErrDeadlineExceeded}
		case written == len(data):
			return written, nil
		case room > 0:
			count, _ := c.unsent.Write(data[written:min(written+room, len(data))])
			written += count
			c.sendMore()
		default:
			c.writable.Wait()
		}
	}
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.closed {
		return nil
	}
	c.release()
	c.closed = true
	c.readable.Broadcast()
	c.writable.Broadcast()
	switch {
	case c.peer == nil || c.broken():
	case c.resets || c.unread.Len() > 0:
		c.reset()
	default:
		c.sendMore()
	}
	return nil
}

func (c *conn) SetDeadline(at time.Time) error {
	return errors.Join(c.SetReadDeadline(at), c.SetWriteDeadline(at))
}

func (c *conn) SetReadDeadline(at time.Time) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.readDeadline = at
	c.network.wakeAt(at, c.readable)
	return nil
}

func (c *conn) SetWriteDeadline(at time.Time) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.writeDeadline = at
	c.network.wakeAt(at, c.writable)
	return nil
}

func (c *conn) SetLinger(seconds int) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.resets = seconds == 0
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.addr) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer.addr) }

// SyscallConn hands over the connection's own account, which package socket reads in place of the kernel's.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return nil, socket.Unbacked(c.progress) }
