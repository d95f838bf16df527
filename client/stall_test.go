package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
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

// timedOutConn is a limitedConn that the kernel ends 6 s after it has clogged.
type timedOutConn struct{ limitedConn }

func (c *timedOutConn) Write(data []byte) (int, error) {
	if !c.clogged && len(data) > c.limit {
		time.AfterFunc(6*time.Second, func() { _ = c.Close() })
	}
	return c.limitedConn.Write(data)
}

func TestAConnectionThatTimesOutWithinAGraceStillShowsAStall(t *testing.T) {
	playThrough(t, client.Controller{}, []string{"a:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		return &timedOutConn{limitedConn{Conn: conn, limit: 8950}}, err
	}, func(s *scene) {
		lease := s.inherit()
		s.a.locked(func() { s.a.grace = 4 * time.Second })
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(s.Context(), 2*time.Second)
		defer cancel()
		_, err := lease.Put(ctx, make([]byte, 16<<10))
		s.is(err, client.ErrUnknown)
		time.Sleep(6 * time.Second)
		s.a.locked(func() { s.holds(s.a.stalled, "the write was forgotten") })
		time.Sleep(10 * time.Second)
	})
}

func TestAGraceHidesNoGrantThatWasSentAndDoesNotArrive(t *testing.T) { missGrantInGrace(t, 0) }

// The session renews half as often in a grace. That must not make a node that is a little late pass for one that stalls.
func TestARenewalThatWasLeftOutBuysNoSecondProbe(t *testing.T) {
	missGrantInGrace(t, 100*time.Millisecond)
}

func missGrantInGrace(t *testing.T, jitter time.Duration) {
	var hole atomic.Bool
	playThrough(t, client.Controller{}, []string{"a:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		return &deafConn{Conn: conn, hole: &hole}, err
	}, func(s *scene) {
		s.a.locked(func() { s.a.grace, s.a.jitter = 2*time.Second, jitter })
		time.Sleep(time.Second)
		hole.Store(true)
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10, Sent: 1})
		s.a.push(at(1, 10, 1), &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Value: make([]byte, 4<<10)}})
		time.Sleep(4900 * time.Millisecond)
		s.a.locked(func() { s.holds(s.a.stalled, "the session is not stalled") })
	})
}
