package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// Drain implements kestrelv1.OwnershipServer.
func (g *Server) Drain(ctx context.Context, request *kestrelv1.DrainRequest) (*kestrelv1.DrainResponse, error) {
	who := newCaller(ctx, request.Session)
	if err := g.checkDrainTo(who, request); err != nil {
		return nil, err
	}
	held, err := g.toDrain(who, request)
	if err != nil {
		return nil, failure.Of(err)
	}
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	if request.Watch {
		return g.watchDrain(ctx, request, held.cells())
	}
	send := g.toCells
	if request.Session == "" {
		send = g.toEveryCell
	} else if s, err := g.session(who); err == nil && !request.Undo {
		send = s.sparing(request.UnusedCells)
	}
	successor, err := g.drainSuccessor(ctx, who, request, held.cells())
	if err != nil {
		return nil, failure.New(kestrelv1.Failure_UNKNOWN, "the session inherits no more, but: %v", err)
	}
	for {
		left, err := send(ctx, held.cells(), func(cell group.ID) *wire.Operation {
			body := who.operation()
			body.Kind = &wire.Operation_Drain{Drain: &wire.Drain{
				Controller: request.Controller, Site: request.Site, Undo: request.Undo, Successor: successor, Chosen: request.To != "",
				Delivered: held.cursors[cell].GetPosition(), OffDuty: request.OffDuty, Call: request.RequestId, Attempt: request.Attempt,
			}}
			return body
		})
		if err != nil {
			return nil, failure.New(kestrelv1.Failure_UNKNOWN, "not every cell was reached; repeat the call: %v", err)
		}
		// A home that is between cells counts as one record, until its next cell can say better.
		underway := uint64(len(held.moving)+len(left.Moving)) + route.MissedHomes(left.Homes)
		// It takes the drain along, so an undoing is not done until it has reached that cell too.
		if !request.Undo || underway+left.Frozen == 0 {
			return &kestrelv1.DrainResponse{Remaining: left.Count + underway}, nil
		}
		if !sleep.For(ctx, limits.RenewalPeriod) {
			return nil, failure.New(kestrelv1.Failure_UNKNOWN, "a home is moving between cells; repeat the call")
		}
		if held, err = g.toDrain(who, request); err != nil {
			return nil, failure.New(kestrelv1.Failure_UNKNOWN, "not every cell was reached; repeat the call: %v", err)
		}
	}
}

// watchDrain reports on a drain by name or site, and changes nothing.
func (g *Server) watchDrain(ctx context.Context, request *kestrelv1.DrainRequest, known []group.ID) (*kestrelv1.DrainResponse, error) {
	left, err := g.askEveryCell(ctx, known, false, func(cells []group.ID) (*wire.Result, error) {
		counted, err := g.config.Caller.CountHeld(ctx, cells, &wire.Drain{Controller: request.Controller, Site: request.Site})
		return counted[0], err
	})
	if err != nil {
		return nil, failure.New(kestrelv1.Failure_UNKNOWN, "not every cell was reached; repeat the call: %v", err)
	}
	// A new cell learns only from its steward that a site is off duty.
	return &kestrelv1.DrainResponse{Remaining: left.Count + route.MissedHomes(left.Homes), Reversed: left.Undrained && !request.OffDuty}, nil
}

func (g *Server) toDrain(who caller, request *kestrelv1.DrainRequest) (held holdings, _ error) {
	named := 0
	for _, name := range []string{request.Session, request.Controller, request.Site} {
		named += min(len(name), 1)
	}
	if named != 1 {
		return held, failure.Invalid("a drain names exactly one of a session, a controller and a site")
	}
	if request.OffDuty && request.Site == "" {
		return held, failure.Invalid("only a site can be off duty")
	}
	if request.Watch && (request.Undo || request.Session != "") {
		return held, failure.Invalid("only the drain of a controller or a site can be watched")
	}
	if request.Session != "" {
		s, err := g.session(who)
		if err != nil {
			return held, err
		}
		s.setDraining(!request.Undo)
		return s.holdings(), nil
	}
	if err := who.MayAdminister(); err != nil {
		return held, err
	}
	name, site, qualified := strings.Cut(request.Controller, "@")
	if qualified && (name == "" || site == "") {
		return held, failure.Invalid("a controller is named as \"name\" or \"name@site\", not %q", request.Controller)
	}
	if err := failure.OfInput(limits.Name("controller name", name), limits.Name("site", site+request.Site)); err != nil {
		return held, err
	}
	// A site may be retired while its drain is watched.
	if _, known := g.config.Topology().Site(request.Site); request.Site != "" && !known && !request.Watch {
		return held, failure.Invalid("unknown site %q", request.Site)
	}
	return g.allCells(), nil
}

func (g *Server) allCells() (held holdings) {
	held.cursors = map[group.ID]*kestrelv1.Cursor{}
	for _, cell := range g.cellsInService() {
		held.cursors[cell] = nil
	}
	return held
}

// cellsInService leaves out those that have yet to copy the drains of the others.
func (g *Server) cellsInService() []group.ID {
	table := g.config.Caller.Table()
	cells, founding := table.Cells(), table.Resolver().Founding()
	return slices.DeleteFunc(cells, func(cell group.ID) bool { return slices.Contains(founding, cell) })
}

func (s *session) setDraining(draining bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draining = draining
}

// toEveryCell is toCells for a drain by name or site.
func (g *Server) toEveryCell(ctx context.Context, known []group.ID, operation func(group.ID) *wire.Operation) (*wire.Result, error) {
	return g.askEveryCell(ctx, known, !operation(0).GetDrain().GetOffDuty(), func(cells []group.ID) (*wire.Result, error) {
		return g.toCells(ctx, cells, operation)
	})
}

// askEveryCell asks the known cells, and those that the directory adds. The known ones
// do not wait for the directory, which may take all the time there is.
func (g *Server) askEveryCell(ctx context.Context, known []group.ID, awaitFounding bool, ask func([]group.ID) (*wire.Result, error)) (total *wire.Result, err error) {
	var sending sync.WaitGroup
	sending.Go(func() { total, err = ask(known) })
	resolver, reached := g.config.Caller.Table().Resolver(), slices.Clone(known)
	added := func() []group.ID {
		cells := slices.DeleteFunc(g.cellsInService(), func(cell group.ID) bool { return slices.Contains(reached, cell) })
		reached = append(reached, cells...)
		return cells
	}
	unsure := resolver.ResolveCells(ctx)
	more, unreached := ask(added())
	sending.Wait()
	route.AddCounts(total, more)
	// A cell that is founded from now on copies the drain. One that was begun before may have copied too early.
	for err = cmp.Or(err, unreached, unsure); err == nil; {
		err = resolver.ResolveCells(ctx)
		founding := resolver.Founding()
		switch cells := added(); {
		case err != nil:
		case len(cells) > 0:
			more, err = ask(cells)
			route.AddCounts(total, more)
		case len(founding) == 0 || !awaitFounding:
			return total, nil
		case !sleep.For(ctx, limits.RenewalPeriod):
			err = fmt.Errorf("%v is still being founded", founding[0])
		}
	}
	return total, err
}

// toCells sends an operation to each cell, and returns their counts and homes together,
// and one of their errors.
func (g *Server) toCells(ctx context.Context, cells []group.ID, operation func(group.ID) *wire.Operation) (total *wire.Result, err error) {
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	type outcome struct {
		result *wire.Result
		err    error
	}
	outcomes := make(chan outcome, len(cells))
	for _, cell := range cells {
		g.config.Caller.Submit(&route.Operation{Body: operation(cell), Cell: cell, Deadline: deadline, Done: func(_ group.ID, result *wire.Result, err error) {
			if result.GetCode() != wire.Code_NOT_FOUND {
				err = failure.OfResult(result, err, cell.String())
			}
			outcomes <- outcome{proto.CloneOf(result), err}
		}})
	}
	total = &wire.Result{}
	for range cells {
		o := <-outcomes
		route.AddCounts(total, o.result)
		if o.err != nil {
			err = o.err
		}
	}
	return total, err
}
