package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// unusedPatience is how long a session's drain waits for a cell in which it knows of nothing. A grant may be on its way from there.
const unusedPatience = 3 * time.Second

// sparing returns toCells for the session's own drain, which some cells cannot hold up by their silence.
func (s *session) sparing(unused []uint64) func(context.Context, []group.ID, func(group.ID) *wire.Operation) (*wire.Result, error) {
	return func(ctx context.Context, cells []group.ID, order func(group.ID) *wire.Operation) (*wire.Result, error) {
		patient, cancel := leavingHalf(ctx, unusedPatience)
		defer cancel()
		var used []group.ID
		var waiting sync.WaitGroup
		results := make([]*wire.Result, len(cells))
		for i, cell := range cells {
			if slices.Contains(unused, s.incarnation.public(cell)) {
				waiting.Go(func() { results[i] = s.drainUnused(patient, cell, order) })
			} else {
				used = append(used, cell)
			}
		}
		total, err := s.server.toCells(ctx, used, order)
		waiting.Wait()
		for _, result := range results {
			route.AddCounts(total, result)
		}
		return total, err
	}
}

// drainUnused returns a cell's answer, or nil if ctx ends first. The order is repeated until the cell has it, or a later one takes its place.
func (s *session) drainUnused(ctx context.Context, cell group.ID, order func(group.ID) *wire.Operation) *wire.Result {
	answer := make(chan *wire.Result, 1)
	s.mu.Lock()
	l := s.link(cell)
	l.drains++
	turn := l.drains
	s.unlock()
	var send func()
	send = func() {
		s.mu.Lock()
		defer s.unlock()
		if s.closed || !s.draining || l.drains != turn {
			answer <- nil
			return
		}
		s.submit(&route.Operation{Body: order(cell), Cell: cell, Done: func(_ group.ID, result *wire.Result, err error) {
			if err != nil {
				time.AfterFunc(retryAfter, send)
				return
			}
			answer <- proto.CloneOf(result)
		}})
	}
	send()
	select {
	case result := <-answer:
		return result
	case <-ctx.Done():
		return nil
	}
}
