package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/wire"
)

// holdings is where a session that drains or closes may have leases, at one moment. A home that sets
// out later is named by its old cell, since the news of that has not been delivered.
type holdings struct {
	cursors map[group.ID]*kestrelv1.Cursor
	moving  []string
	// openings is as in each link.
	openings map[group.ID]uint64
}

func (s *session) holdings() holdings {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := holdings{map[group.ID]*kestrelv1.Cursor{}, slices.Collect(maps.Keys(s.moves)), map[group.ID]uint64{}}
	for cell, l := range s.links {
		if l.attached() {
			h.cursors[cell] = s.cursor(cell, l.attachment, l.delivered)
			h.openings[cell] = l.openings
		}
	}
	return h
}

func (h holdings) cells() []group.ID { return slices.Collect(maps.Keys(h.cursors)) }

// CloseSession implements kestrelv1.OwnershipServer.
func (g *Server) CloseSession(ctx context.Context, request *kestrelv1.CloseSessionRequest) (*kestrelv1.CloseSessionResponse, error) {
	s, err := g.session(newCaller(ctx, request.Session))
	if err != nil {
		return nil, err
	}
	if err := g.closeSession(ctx, s, s.opening.Load(), request.Crashed); err != nil {
		return nil, failure.New(kestrelv1.Failure_UNKNOWN, "some leases will end only when the session expires: %v", err)
	}
	return &kestrelv1.CloseSessionResponse{}, nil
}

// closeSession ends a session in all its cells. One that has crashed has no successor, as if it had expired.
// Whatever a later opening may have taken up is left to expire.
func (g *Server) closeSession(ctx context.Context, s *session, opening uint64, crashed bool) (err error) {
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	successorIn := func(cells []group.ID) (successor uint64) {
		if !crashed {
			// Without a name there is no error.
			successor, _ = g.prepareSuccessor(ctx, s, "", cells)
		}
		return successor
	}
	successor := successorIn(s.holdings().cells())
	if !s.closeOpening(opening) {
		return errReplaced
	}
	held := s.holdings()
	// A cell may refuse the close of a token that can be used again. Its sponsors must then tell of the silence.
	if crashed || !s.singleUse.Load() {
		g.drop(s, g.config.Renewals.Abandon)
	} else {
		g.forget(s)
	}
	g.changed.Notify()
	for {
		left, detachErr := g.toCells(ctx, held.cells(), func(cell group.ID) *wire.Operation {
			op, at := s.who.operation(), held.cursors[cell]
			detach := &wire.Detach{Attachment: at.Attachment, Successor: successor, Delivered: at.Position, Crashed: crashed}
			if !s.singleUse.Load() {
				op.Opening = opening
				detach.Openings = new(held.openings[cell])
			}
			op.Kind = &wire.Operation_Detach{Detach: detach}
			return op
		})
		var followErr error
		held, followErr = g.followHomes(ctx, s, append(held.moving, left.Moving...))
		if err = errors.Join(err, detachErr, followErr); len(held.cursors) == 0 {
			return err
		}
		successor = successorIn(held.cells())
	}
}

// followHomes waits until homes are served again, and finds a closed session's attachments there.
func (g *Server) followHomes(ctx context.Context, s *session, homes []string) (found holdings, err error) {
	found.cursors = map[group.ID]*kestrelv1.Cursor{}
	deadline, _ := ctx.Deadline()
	for _, home := range slices.Compact(slices.Sorted(slices.Values(homes))) {
		body, done := s.who.operation(), make(chan error, 1)
		body.Kind = &wire.Operation_Attach{Attach: &wire.Attach{Controller: s.certified.Load(), Home: home}}
		g.config.Caller.Submit(&route.Operation{Body: body, Home: home, Deadline: deadline, Done: func(cell group.ID, result *wire.Result, err error) {
			if err = failure.OfResult(result, err, home); err == nil && found.cursors[cell] == nil {
				found.cursors[cell] = s.cursor(cell, result.Attachment, result.Newest)
			}
			done <- err
		}})
		err = errors.Join(err, <-done)
	}
	return found, err
}
