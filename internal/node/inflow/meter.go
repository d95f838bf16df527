// Package inflow is the door of the API. A [Crowd] admits connections, and shares them among identities. A [Server]
// checks a caller's role, and charges each call to its identity and connection before the memory is taken: headers,
// bytes that have arrived, what they decode to, and answers that have not left.
//
// Bytes arrive whether or not anybody wants them, so at their limit whoever holds most yields: its
// newest requests are refused, and their handlers never run. All else is asked for first. An identity
// gets a share of what is left, and each of its connections a share of that. Open calls may stay for
// ever, so they have a limit apart from their messages, which wait only for other messages.
package inflow

import (
	"container/list"
	"context"
	"iter"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxRequestBytes bounds one message of the gRPC API.
	MaxRequestBytes = 16 << 20
	// MaxHeaderBytes bounds the headers of a call.
	MaxHeaderBytes = 16 << 10
	// leastBytes of each limit let the largest request through, however little memory a node has.
	leastBytes = 2 * MaxRequestBytes
	// greed is how many times the room that it leaves an identity, or a connection within it, may hold.
	greed = 4
	// growth is how many times their calls a node keeps room for. Two nodes share the sessions of a third, and a session whose
	// node is late adds a call at a neighbour to its own three. So 600 sessions with 1,800 calls become 900 with 3,600.
	growth = 2
	// leastCallingBytes is the lowest limit on open calls.
	leastCallingBytes = 42 << 20
	// memoryPoll is how often a stream that waits looks for room.
	memoryPoll = 20 * time.Millisecond
)

// use is one way of holding memory, with a limit of its own.
type use int

const (
	// arriving is bytes that have been received and not decoded.
	arriving use = iota
	// lingering is such bytes of calls that have been answered. gRPC keeps them until the answer has left.
	lingering
	// calling is open calls and their headers.
	calling
	// serving is decoded requests and unsent answers.
	serving
)

type holding [serving + 1]int64

// allowance is what a connection may always hold, so that no flood refuses a session's few calls. The
// limit on connections bounds the sum.
var allowance = holding{calling: 4 * (callBytes + 1<<10), serving: 16 << 10}

// Meter counts what the calls on all of a node's ports hold.
type Meter struct {
	limits      holding
	connections atomic.Uint64

	mu      sync.Mutex
	held    holding
	parties map[string]*party
	// waiters holds a *waiter for each message that waits for room, the oldest first.
	waiters list.List
}

// party is an identity that holds something.
type party struct {
	held   holding
	shares map[*Share]struct{}
}

// Share is one connection's part of a [Meter]. A nil Share has no limit.
type Share struct {
	meter *Meter
	place uint64
	// hangUp closes the connection, and does not block.
	hangUp   func() error
	identity string
	held     holding
	// calls holds each *call, the oldest first.
	calls list.List
	// refusing counts the HTTP calls that are only being told that there is no room.
	refusing int
}

// NewMeter returns a meter with limits on the bytes that are arriving, on open calls, and on their messages.
func NewMeter(arrivingBytes, callingBytes, servingBytes int64) *Meter {
	arrivingBytes = max(arrivingBytes, leastBytes)
	limits := holding{arrivingBytes, arrivingBytes, max(callingBytes, leastCallingBytes), max(servingBytes, leastBytes)}
	return &Meter{limits: limits, parties: map[string]*party{}}
}

func (m *Meter) connect(hangUp func() error) *Share {
	return &Share{meter: m, place: m.connections.Add(1), hangUp: hangUp}
}

// Place is higher for a connection that was made later.
func (s *Share) Place() uint64 {
	if s == nil {
		return 0
	}
	return s.place
}

// ShareOf returns the share that a call is charged to.
func ShareOf(ctx context.Context) *Share {
	if c := callOf(ctx); c != nil {
		return c.Share
	}
	return nil
}

// Take charges bytes that a call's handler is about to use, or reports that there is no room.
func (s *Share) Take(bytes int) bool {
	if s == nil {
		return true
	}
	s.meter.mu.Lock()
	defer s.meter.mu.Unlock()
	return s.take(serving, int64(bytes))
}

// Overdraw charges bytes that cannot be refused. The connection gets no more until it is within its share.
func (s *Share) Overdraw(bytes int) {
	if s != nil && bytes != 0 {
		s.meter.mu.Lock()
		defer s.meter.mu.Unlock()
		s.add(serving, int64(bytes))
	}
}

// Give returns bytes. It may come after the end of the call that took them.
func (s *Share) Give(bytes int) { s.Overdraw(-bytes) }

// HasSpare reports whether the connection could still open calls if every identity had growth times
// as many, as when a neighbour fails. Sessions that hold nothing yet need that.
func (s *Share) HasSpare() bool {
	if s == nil {
		return true
	}
	m := s.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.held[calling] <= allowance[calling] {
		return true
	}
	var all int64
	for _, p := range m.parties {
		// No identity can grow past its share, so one that floods does not take the others' spare too.
		all += min(p.held[calling]*growth, m.limits[calling]*greed/(greed+1))
	}
	return m.fits(calling, all, m.parties[s.identity].held[calling]*growth, s.held[calling]-allowance[calling])
}

// counted is how much of a change falls to the identity and the node.
func (s *Share) counted(u use, change int64) int64 {
	return max(s.held[u]+change, allowance[u]) - max(s.held[u], allowance[u])
}

func (s *Share) add(u use, change int64) {
	if change == 0 {
		return
	}
	m, counted := s.meter, s.counted(u, change)
	p := m.parties[s.identity]
	if p == nil {
		p = &party{shares: map[*Share]struct{}{}}
		m.parties[s.identity] = p
	}
	if s.held == (holding{}) {
		p.shares[s] = struct{}{}
	}
	m.held[u], p.held[u], s.held[u] = m.held[u]+counted, p.held[u]+counted, s.held[u]+change
	if s.held == (holding{}) {
		if delete(p.shares, s); len(p.shares) == 0 {
			delete(m.parties, s.identity)
		}
	}
}

func (s *Share) take(u use, bytes int64) bool {
	if counted := s.counted(u, bytes); counted > 0 {
		var identity int64
		if p := s.meter.parties[s.identity]; p != nil {
			identity = p.held[u]
		}
		if !s.meter.fits(u, s.meter.held[u]+counted, identity+counted, s.held[u]+bytes-allowance[u]) {
			return false
		}
	}
	s.add(u, bytes)
	return true
}

// fits reports whether a connection may hold so much, beside what its identity and all would hold.
func (m *Meter) fits(u use, all, identity, connection int64) bool {
	available := (greed*(m.limits[u]-all) - identity) / (greed + 1)
	return connection <= greed*available
}

// waiter is a message that has found no room.
type waiter struct {
	try func() bool
	// done is set once a try has succeeded, which may be on another goroutine.
	done bool
	wake chan struct{}
}

// await repeats a try under the lock until it succeeds, and reports false if ctx ends first.
func (m *Meter) await(ctx context.Context, try func() bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if try() {
		return true
	}
	w := &waiter{try: try, wake: make(chan struct{})}
	defer m.waiters.Remove(m.waiters.PushBack(w))
	for !w.done && ctx.Err() == nil {
		m.mu.Unlock()
		select {
		case <-w.wake:
		case <-ctx.Done():
		case <-time.After(memoryPoll):
		}
		if m.mu.Lock(); ctx.Err() == nil {
			w.retry()
		}
	}
	return w.done
}

func (w *waiter) retry() {
	if !w.done && w.try() {
		w.done = true
		close(w.wake)
	}
}

// serveWaiters offers the room that there is to the messages that wait, in turn. Without that, a busy
// stream would take back what it frees before any of them looked.
func (m *Meter) serveWaiters() {
	for e := m.waiters.Front(); e != nil; e = e.Next() {
		e.Value.(*waiter).retry()
	}
}

// enforceLimits brings the bytes that have arrived within their limits, after a connection has added to them.
func (m *Meter) enforceLimits(added *Share) {
	for m.held[arriving] > m.limits[arriving] {
		m.greediest(arriving, added).shed()
	}
	for m.held[lingering] > m.limits[lingering] {
		m.greediest(lingering, added).cut()
	}
}

// greediest picks the identity that holds most, and then its connection.
func (m *Meter) greediest(u use, added *Share) *Share {
	p := yielder(maps.Values(m.parties), m.parties[added.identity], func(p *party) int64 { return p.held[u] })
	if _, among := p.shares[added]; !among {
		added = nil
	}
	return yielder(maps.Keys(p.shares), added, func(s *Share) int64 { return s.held[u] })
}

// yielder is the holder that has most, unless the one that has just added to the sum has half as much.
// Among equals the earlier ones so get to finish.
func yielder[T any](holders iter.Seq[*T], added *T, held func(*T) int64) (most *T) {
	for holder := range holders {
		if most == nil || held(holder) > held(most) {
			most = holder
		}
	}
	if added != nil && 2*held(added) >= held(most) {
		return added
	}
	return most
}

// shed refuses the newest single request that is arriving, or else ends the stream that is farthest behind.
func (s *Share) shed() {
	var chosen *call
	for e := s.calls.Back(); e != nil; e = e.Prev() {
		switch c := e.Value.(*call); {
		case c.class != arriving || c.buffered == 0:
		case !c.streams:
			c.refuse()
			return
		case chosen == nil || c.buffered > chosen.buffered:
			chosen = c
		}
	}
	chosen.refuse()
}

// cut closes a connection whose client does not take its answers, which frees what lingers behind them.
func (s *Share) cut() {
	for e := s.calls.Front(); e != nil; e = e.Next() {
		if c := e.Value.(*call); c.class == lingering {
			c.consume(c.unread)
		}
	}
	go s.hangUp() //nolint:errcheck // It fails only if the connection is closed.
}
