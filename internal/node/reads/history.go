package reads

import (
	"context"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/wire"
)

// follow has a home keep its history, unless its position says that it does. It returns a revision from which that holds.
func (s *Server) follow(ctx context.Context, home string, position found) (revision uint64, err error) {
	if position.Followed {
		return position.Position, nil
	}
	done := make(chan error, 1)
	op := &route.Operation{Body: &wire.Operation{Kind: &wire.Operation_Follow{Follow: home}}, Home: home}
	op.Deadline, _ = ctx.Deadline()
	op.Done = func(_ group.ID, result *wire.Result, err error) {
		revision = result.GetCount()
		done <- failure.OfResult(result, err, home)
	}
	s.config.Caller.Submit(op)
	err = <-done
	return revision, err
}

// events reads the next changes from the nearest replica, which waits for a while if there are none. Those that
// are no longer in its memory come from whichever site has kept them.
func (s *Server) events(ctx context.Context, home string, query *wire.WatchQuery, maxBytes int, wait time.Duration) (found, error) {
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	recent := &wire.Query{Kind: &wire.Query_Watch{Watch: query}, MaxBytes: uint32(maxBytes)}
	answer, err := s.query(ctx, home, route.CellQuery{Query: recent, Stale: true, Wait: wait})
	if err != nil {
		return found{}, err
	}
	if answer.Code != wire.Code_COMPACTED {
		return answer, failure.OfCode(answer.Code, answer.Detail, query.Prefix)
	}
	for {
		if last, known := s.keepers.latest.Load(home); known {
			if page := s.readKeeper(ctx, last.(keeper), query, maxBytes); page != nil {
				page.More = true
				return found{page, answer.cell}, nil
			}
		}
		next, err := s.findKeeper(ctx, answer, query)
		if err != nil {
			s.keepers.latest.Delete(home)
			return found{}, err
		}
		s.keepers.latest.Store(home, next)
	}
}
