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
	// rationsPerSecond takes the place of MaxQueriesPerSecond on a machine that is short of CPU. It is
	// above a site's part of 50,000 queries a second among 3,000, which must never wait for it.
	rationsPerSecond = 20
	rationWait       = 250 * time.Millisecond
	// On a starved node a query takes a ration for each stallPerRation of its longest stall, up to all that can be saved up.
	stallPerRation = 25 * time.Millisecond
	mostRations    = 2 * rationsPerSecond
	// While search is shed, mostPostponed queries wait for up to longestPostponed, which outlasts the reading of
	// one stall. They leave one in each postponedStep, so that the end of a shortage brings no burst.
	mostPostponed    = 16
	postponedStep    = 500 * time.Millisecond
	longestPostponed = mostPostponed * postponedStep
)

// ration leaves a strained machine's CPU to renewals and writes. A caller who asks one query at a
// time is slowed, and a flood is refused.
func (s *Service) ration(ctx context.Context) error {
	if s.strainedCost(threads.Strain()) > 0 {
		// Search is shed before anything else. In the end only the odd query is let through, such as an operator's.
		return s.postponed.await(ctx, sharer(ctx), func() bool {
			cost := s.strainedCost(threads.Strain())
			return cost == 0 || s.rations.allow(sharer(ctx), cost, time.Now())
		})
	}
	admit := func() bool {
		if s.rations.allow(sharer(ctx), 1, time.Now()) {
			return true
		}
		s.pressed.Store(true)
		return s.spared()
	}
	if admit() {
		return nil
	}
	soon, cancel := context.WithTimeout(ctx, rationWait)
	defer cancel()
	if s.rations.wait(soon, sharer(ctx)) == nil {
		return nil
	}
	return s.postponed.await(ctx, sharer(ctx), admit)
}

// queueFor keeps a flood's queries from standing in front of other identities'.
func (s *Service) queueFor(identity string) chan<- event {
	if s.modestRate.allow(identity, 1, time.Now()) {
		return s.queries
	}
	return s.bulk
}

// sheds reports whether another node's request has waited too long to be served. While a flood's requests wait, only those are shed.
func (s *Service) sheds(request *searchwire.Request, waited time.Duration) bool {
	if !request.Bulk && len(s.bulk) > len(s.queries) {
		return waited > gossip.Deadline
	}
	return waited > maxQueueDelay
}

// strainedCost is how many rations a query takes while search is shed, and otherwise zero. A scheduler gives a node with
// little to do all that it asks for. So on a full machine that one sheds too, for the sake of a leader that may be beside it.
func (s *Service) strainedCost(node strain.Reading) int {
	switch {
	case node.Full && s.Behind != nil && s.Behind():
		return mostRations
	case node.Starved && node.Longest > rationWait:
		return min(int(node.Longest/stallPerRation), mostRations)
	}
	return 0
}

// unstrained reports whether a new query would be served without a ration.
func (s *Service) unstrained() bool {
	return s.strainedCost(threads.Strain()) == 0 && s.spared()
}

// spared draws whether a query is outside the share that must wait for a ration.
func (s *Service) spared() bool { return rand.Float64() >= math.Float64frombits(s.strain.Load()) }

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
