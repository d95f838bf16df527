package search

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/wire/searchwire"
)

const (
	// rationsPerSecond is what a node serves though it is short of time, for about a hundredth of a core. It is above a
	// site's part of 50,000 queries a second among 3,000, so a fleet's ordinary load never waits.
	rationsPerSecond = 20
	mostRations      = 2 * rationsPerSecond
	// longStall is the stall from which a starved node serves nothing beyond its rations.
	longStall = 250 * time.Millisecond
	// A query beyond the rations waits for up to longestPostponed. One leaves in each postponedStep, so the end of
	// a shortage brings no burst, and there is a place for each that could be served in that time.
	longestPostponed = 8 * time.Second
	postponedStep    = time.Second / rationsPerSecond
	mostPostponed    = int(longestPostponed / postponedStep)
)

// ration leaves a strained machine's CPU to renewals and writes. A caller who asks much is slowed, and is refused
// only if its turn would not come in time.
func (s *Service) ration(ctx context.Context) error {
	who := sharer(ctx)
	// A line that is left from a shortage must not hold up new queries.
	if s.postponed.has(who) && s.unstrained() {
		return nil
	}
	return s.postponed.await(ctx, who, func() bool {
		if s.rations.allow(who, s.cost(), time.Now()) {
			return true
		}
		s.pressed.Store(true)
		return s.unstrained()
	})
}

// cost is how many rations a query takes. Search comes after owners' writes, so while those wait and no node nearby has time
// to spare, only the odd query is let through, such as an operator's.
func (s *Service) cost() int {
	if s.yields() {
		return mostRations
	}
	return 1
}

func (s *Service) yields() bool { return s.Shared != nil && s.Shared() && s.Behind() }

// queueFor keeps a flood's queries from standing in front of other identities'.
func (s *Service) queueFor(identity string) chan<- event {
	if s.modestRate.allow(identity, 1, time.Now()) {
		return s.queries
	}
	return s.bulk
}

// backlogged reports whether a client's query has waited so long in a queue that it should be refused. A node that has stalled
// for a second has a few late ones and no backlog, and serves them. Other nodes' pulls do not count: a member always has many, and sheds them.
func (s *Service) backlogged(queue chan<- event, waited time.Duration) bool {
	return waited > gossip.Deadline && (queue == s.bulk || s.modestWaiting.Load() > mostRations)
}

// enqueue counts a client's query as waiting in a queue, until leave is first called.
func (s *Service) enqueue(queue chan<- event) (leave func()) {
	if queue == s.bulk {
		return func() {}
	}
	s.modestWaiting.Add(1)
	return sync.OnceFunc(func() { s.modestWaiting.Add(-1) })
}

// sheds reports whether another node's request has waited too long to be served. While a flood's requests wait, only those are shed.
func (s *Service) sheds(request *searchwire.Request, waited time.Duration) bool {
	if !request.Bulk && len(s.bulk) > len(s.queries) {
		return waited > gossip.Deadline
	}
	return waited > maxQueueDelay
}

// short reports whether every query needs a ration. A scheduler gives a node with little to do all that it asks
// for. So on a full machine that one rations too, for the sake of a leader that may be beside it.
func (s *Service) short(node strain.Reading) bool {
	if node.Starved && node.Longest > longStall {
		return true
	}
	return node.Full && s.Behind != nil && s.Behind() || s.yields()
}

// unstrained draws whether a query may be served without a ration.
func (s *Service) unstrained() bool {
	return rand.Float64() >= math.Float64frombits(s.strain.Load()) && !s.short(threads.Strain())
}

// postponed is the queue of queries that wait for a shortage to pass. So a brief one costs them only time.
// Each identity has a line of its own, and the lines take turns.
type postponed struct {
	// passed reports whether there is no shortage any more.
	passed func() bool
	// head is held by the query whose turn it is.
	head chan struct{}

	mu    sync.Mutex
	count int
	lines map[string]*line
}

// line is one identity's part of the queue.
type line struct {
	count int
	// head is held by the first in the line.
	head chan struct{}
}

func newPostponed(passed func() bool) *postponed {
	return &postponed{passed: passed, head: make(chan struct{}, 1), lines: map[string]*line{}}
}

// await returns once admit has agreed, or else an error.
func (p *postponed) await(ctx context.Context, identity string, admit func() bool) error {
	// A flood's new queries would take every ration before the head of the queue had asked.
	if !p.has(identity) && admit() {
		return nil
	}
	own := p.join(identity)
	if own == nil {
		return errStrained
	}
	defer p.leave(identity)
	limited, cancel := context.WithTimeout(ctx, longestPostponed)
	defer cancel()
	if p.awaitTurn(limited, own, admit) {
		return nil
	}
	// The shortage may have passed while the query stood behind others.
	if ctx.Err() == nil && p.passed() {
		return nil
	}
	return errStrained
}

func (p *postponed) awaitTurn(ctx context.Context, own *line, admit func() bool) bool {
	for _, head := range []chan struct{}{own.head, p.head} {
		select {
		case head <- struct{}{}:
			defer func() { <-head }()
		case <-ctx.Done():
			return false
		}
	}
	for {
		select {
		case <-time.After(postponedStep):
		case <-ctx.Done():
			return false
		}
		if admit() {
			return true
		}
	}
}

func (p *postponed) has(identity string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lines[identity] != nil
}

// join returns the identity's line, or nil if the queue is full and the identity has its equal part of the places.
func (p *postponed) join(identity string) *line {
	p.mu.Lock()
	defer p.mu.Unlock()
	own, sharers := p.lines[identity], len(p.lines)
	if own == nil {
		own = &line{head: make(chan struct{}, 1)}
		sharers++
	}
	if p.count >= mostPostponed && own.count >= mostPostponed/sharers {
		return nil
	}
	p.lines[identity] = own
	p.count++
	own.count++
	return own
}

func (p *postponed) leave(identity string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.lines[identity]
	p.count--
	own.count--
	if own.count == 0 {
		delete(p.lines, identity)
	}
}
