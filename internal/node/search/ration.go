package search

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/process/threads"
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
		return s.postponed.await(ctx, func() bool {
			cost := s.strainedCost(threads.Strain())
			return cost == 0 || s.rations.allow(sharer(ctx), cost, time.Now())
		})
	}
	admit := func() bool {
		if s.rations.allow(sharer(ctx), 1, time.Now()) {
			return true
		}
		s.pressed.Store(true)
		return rand.Float64() >= math.Float64frombits(s.strain.Load())
	}
	if admit() {
		return nil
	}
	soon, cancel := context.WithTimeout(ctx, rationWait)
	defer cancel()
	if s.rations.wait(soon, sharer(ctx)) == nil {
		return nil
	}
	return s.postponed.await(ctx, admit)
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

// postponed is the queue of queries that wait for a shortage to pass. So a brief one costs them only time.
type postponed struct {
	count atomic.Int32
	// head is held by the first in the queue.
	head chan struct{}
}

// await returns once admit has agreed, or else an error.
func (p *postponed) await(ctx context.Context, admit func() bool) error {
	if admit() {
		return nil
	}
	defer p.count.Add(-1)
	if p.count.Add(1) > mostPostponed {
		return errStrained
	}
	ctx, cancel := context.WithTimeout(ctx, longestPostponed)
	defer cancel()
	select {
	case p.head <- struct{}{}:
		defer func() { <-p.head }()
	case <-ctx.Done():
		return errStrained
	}
	for {
		select {
		case <-time.After(postponedStep):
		case <-ctx.Done():
			return errStrained
		}
		if admit() {
			return nil
		}
	}
}
