package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"example.com/kestrel/client"
)

// limitedConn passes nothing on from its first packet over a limit.
type limitedConn struct {
	net.Conn
	limit   int
	clogged bool
}

func (c *limitedConn) Write(data []byte) (int, error) {
	if c.clogged = c.clogged || len(data) > c.limit; c.clogged {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// playAfterLostWrite plays once the session has moved for a write that neither node's path could carry.
func playAfterLostWrite(t *testing.T, limit int, script func(*scene, *client.Lease)) {
	playThrough(t, client.Controller{}, []string{"a:1", "b:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		return &limitedConn{Conn: conn, limit: limit}, err
	}, func(s *scene) {
		lease := s.inherit()
		ctx, cancel := context.WithTimeout(s.Context(), 800*time.Millisecond)
		defer cancel()
		_, err := lease.Put(ctx, make([]byte, 16<<10))
		s.is(err, client.ErrUnknown)
		time.Sleep(5 * time.Second)
		s.holds(s.moved(), "the session has not moved")
		script(s, lease)
	})
}

func TestAStalledSessionsEchoHoldsUpNoSmallWrite(t *testing.T) {
	playAfterLostWrite(t, 1000, func(s *scene, lease *client.Lease) {
		putAsync(lease, "small")
		time.Sleep(time.Second)
		s.holds(len(s.b.operations) == 1, "the write has not reached the node")
		s.b.next().succeed(4)
		time.Sleep(time.Second)
		s.b.locked(func() { s.holds(!s.b.stalled, "the session is still stalled") })
	})
}

func TestAnEchoEndsNoStallOnAPathThatDropsJumboFrames(t *testing.T) {
	playAfterLostWrite(t, 8950, func(s *scene, _ *client.Lease) {
		s.b.locked(func() { s.holds(s.b.stalled, "the stall has ended") })
	})
}

// A node that gives a stalled session no permit confirms nothing, and a small probe would pass there.
func TestMissingConfirmationsEndNoStall(t *testing.T) {
	playAfterLostWrite(t, 1000, func(s *scene, _ *client.Lease) {
		s.b.confirm()
		for range 40 {
			time.Sleep(200 * time.Millisecond)
			s.b.locked(func() { s.holds(s.b.stalled, "the stall has ended") })
		}
	})
}
