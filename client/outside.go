package client

import (
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/heldwrites"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// outsideWrites are those under a session's fences that are not its own requests. The session's lock guards them.
type outsideWrites struct {
	count uint64
	// sentAt is when the last began, or zero once it or a later probe has been answered.
	sentAt time.Time
	// openSince is the same, but only its own answer ends that.
	openSince time.Time
	// apart is the size of the last if it took another connection than the session's, so that no probe waits behind it.
	apart int
	// fixed is its key if it went to the client's first node, wherever the session is.
	fixed string
	// answered says that one has been answered since the last renewal.
	answered bool
}

// NoteWrite tells the lease's session that another process of this machine is about to write so many bytes under the lease's fence.
// Call answered if that write gets an answer. Until then the session checks that packets of that size reach its node,
// and counts as cut off if they do not, as it does for its own writes.
func (l *Lease) NoteWrite(bytes int) (answered func()) {
	l.session.mu.Lock()
	defer l.session.unlock()
	return l.session.noteOutsideWrite(len(l.key) + max(bytes, 0))
}

// NoteFixedWrite is [Lease.NoteWrite] for a process that writes only to the client's first node. If it cannot reach
// that one, or that cannot reach the record's cell, the session counts as cut off even though another serves it.
func (l *Lease) NoteFixedWrite(bytes int) (answered func()) {
	l.session.mu.Lock()
	defer l.session.unlock()
	answered = l.session.noteOutsideWrite(len(l.key) + max(bytes, 0))
	l.session.outside.fixed = l.key
	return answered
}

// nodeOf is where the last outside write of a session went, given the node that serves that.
func (c *Client) nodeOf(outside outsideWrites, serving *node) *node {
	if outside.fixed == "" {
		return serving
	}
	if first, err := c.node(c.listed[0]); err == nil {
		return first
	}
	return serving
}

// leaveBehind follows a move of the session. A write that stays at the first node is checked again, since that may be cut off.
func (o *outsideWrites) leaveBehind() {
	if o.fixed != "" {
		o.sentAt = o.openSince
	}
}

// probeOutside reports whether a write like the last outside one would get through. If not, cutOff says that its node answers, but
// cannot reach the cell. Only a serving node that reads the record meanwhile tells that from a cell that is slow or down.
func (s *Session) probeOutside(ctx context.Context, outside outsideWrites, serving *node) (passes, cutOff bool) {
	to := s.client.nodeOf(outside, serving)
	if s.leavesEchoApart(ctx, to, min(outside.apart, echoBytes)) {
		return false, false
	}
	if to == serving {
		return true, false
	}
	ctx, cancel := context.WithTimeout(ctx, stallPatience)
	defer cancel()
	served := make(chan bool, 1)
	go func() { served <- serving.readsIn(ctx, outside.fixed) }()
	cutOff = !to.readsIn(ctx, outside.fixed) && <-served
	return !cutOff, cutOff
}

// readsIn reports whether a node gets an answer about a record from its cell before a context ends.
func (n *node) readsIn(ctx context.Context, key string) bool {
	for {
		_, err := kestrelv1.NewOwnershipClient(n.data).Get(ctx, &kestrelv1.GetRequest{Key: key})
		if !passing(ReadError(err)) {
			return true
		}
		if !sleep.For(ctx, limits.RenewalPeriod) {
			return false
		}
	}
}

// noteOutsideWrite needs the lock.
func (s *Session) noteOutsideWrite(apart int) (answered func()) {
	o := &s.outside
	o.count++
	o.sentAt, o.apart, o.fixed = time.Now(), apart, ""
	o.openSince = o.sentAt
	number := o.count
	return func() {
		s.mu.Lock()
		defer s.unlock()
		if o.answered = true; o.count == number {
			o.sentAt, o.openSince = time.Time{}, time.Time{}
		}
	}
}

// noteWrite tells of a write whoever holds the record under that fence: one of the client's sessions, or else `kestrel hold`.
func (c *Client) noteWrite(key string, fence Fence, bytes int) (answered func()) {
	for session := range c.sessions.Range {
		s := session.(*Session)
		s.mu.Lock()
		if l := s.leases[key]; l != nil && l.fence == fence {
			defer s.unlock()
			return s.noteOutsideWrite(0)
		}
		s.unlock()
	}
	return heldwrites.Tell(key, uint64(fence), bytes)
}

// StandIn returns the node that the client uses while its first listed one does not serve it, if that is the given one.
// Otherwise it is empty. Another process that writes under this one's leases can go there.
func (c *Client) StandIn(addr string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if addr != c.listed[0] || c.current.addr == addr {
		return ""
	}
	return c.current.addr
}

// reachForWrite is [Client.reach], but under `kestrel hold` it goes where that has taken its session.
func (c *Client) reachForWrite(ctx context.Context) (*node, error) {
	if !heldwrites.Held() {
		return c.reach(ctx)
	}
	for began := time.Now(); time.Since(began) < firstContact && ctx.Err() == nil && c.life.Err() == nil; {
		if n, err := c.node(heldwrites.StandIn(c.listed[0])); err == nil && ready(ctx, n.data) {
			return n, nil
		}
		c.mu.Lock()
		own := c.current
		c.mu.Unlock()
		if ready(ctx, own.data) {
			break
		}
		c.leave(own)
		sleep.For(ctx, redialPause)
	}
	return c.reach(ctx)
}
