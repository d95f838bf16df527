package rebalance

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/core/balance"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

const (
	// A step reads at least leastPage records of a source, since some may have to stay. It reads at most cellPage of one cell.
	leastPage, cellPage = 64, 16384
	// orderLots bounds the moves in one log entry.
	orderLots = 1024
	// A run fails if a member that is heard has not followed so many invitations to one cell.
	mostRefusals = 5
)

// source is one member's part in one cell.
type source struct {
	session uint64
	cell    group.ID
}

// place is how far a pass has got in a source.
type place struct {
	after uint64
	// stayed is how many records of the last page had to. The next page is longer by twice that.
	stayed int
	done   bool
}

// errand is a step's business with one cell.
type errand struct {
	cell group.ID
	// index is the cell's place in the census.
	index   int
	query   *wire.PoolQuery
	records int
	givers  []*balance.Member
	answer  *wire.PoolAnswer
	moves   []move
}

type move struct {
	lot *wire.PoolAnswer_Lot
	to  *balance.Member
}

// advance takes the pass one step further.
func (r *run) advance(ctx context.Context, plan *balance.Plan, cells []group.ID, census []*wire.PoolAnswer) error {
	var open []*balance.Member
	for _, m := range plan.Members {
		r.windows[m.Session] = cmp.Or(r.windows[m.Session], &balance.Window{})
		if m.Room = r.windows[m.Session].Room(time.Since(r.began), m.Leaving+m.Arriving); m.Room > 0 {
			open = append(open, m)
		}
	}
	even := plan.Even()
	errands, more := r.errands(plan, cells, census)
	inParallel(errands, func(e *errand) { e.answer = r.Cells.AskPool(ctx, e.cell, e.query).GetPool() })
	// A census that has waited for a lost leader's successor has the other cells' word from before the failover.
	if slices.ContainsFunc(errands, func(e *errand) bool { return yieldsToFailover(e.answer) }) {
		return nil
	}
	for _, e := range errands {
		for i, page := range e.answer.GetPages() {
			r.choose(plan, e, e.givers[i], page)
		}
	}
	if err := r.invite(ctx, errands); err != nil {
		return err
	}
	r.order(ctx, errands)
	for _, m := range open {
		if m.Room <= 0 {
			r.windows[m.Session].Filled(time.Since(r.began))
		}
	}
	if even && len(errands) > 0 {
		r.pass.even++
	}
	r.pass.over = !more || r.pass.even >= evenSteps
	return nil
}

func inParallel[T any](items []T, do func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { do(item) })
	}
	all.Wait()
}

// errands chooses the lots to read, and reports whether the pass has any left. A member gives from the cells
// where it holds most, so that those who take need few new attachments.
func (r *run) errands(plan *balance.Plan, cells []group.ID, census []*wire.PoolAnswer) (errands []*errand, more bool) {
	byCell := map[int]*errand{}
	for _, m := range plan.Members {
		gives := plan.Gives(m)
		if gives == 0 {
			continue
		}
		wanted := min(gives, m.Room)
		fullest := slices.SortedFunc(maps.Keys(m.In), func(a, b int) int { return cmp.Or(cmp.Compare(m.In[b].Held, m.In[a].Held), a-b) })
		for _, i := range fullest {
			at := r.pass.placeIn(source{m.Session, cells[i]})
			if at.done || m.In[i].Held == 0 {
				continue
			}
			e := cmp.Or(byCell[i], &errand{cell: cells[i], index: i, query: &wire.PoolQuery{Pool: r.request.Pool}})
			if more = true; wanted <= 0 || census[i].Busy || e.records >= cellPage {
				continue
			}
			if byCell[i] == nil {
				byCell[i], errands = e, append(errands, e)
			}
			records := min(max(wanted, leastPage)+2*at.stayed, int(m.In[i].Held), cellPage-e.records)
			e.query.Sources = append(e.query.Sources, &wire.PoolQuery_Source{Session: m.Session, After: at.after, Records: uint32(records)})
			e.givers, e.records, wanted = append(e.givers, m), e.records+records, wanted-records
		}
	}
	return errands, more
}

func (p *pass) placeIn(s source) *place {
	p.places[s] = cmp.Or(p.places[s], &place{})
	return p.places[s]
}

// choose decides about a page's lots in order, as far as it can now.
func (r *run) choose(plan *balance.Plan, e *errand, from *balance.Member, page *wire.PoolAnswer_Page) {
	at := r.pass.placeIn(source{from.Session, e.cell})
	at.stayed = 0
	for _, lot := range page.Lots {
		to, later := plan.Choose(from, e.index, lot)
		switch {
		case later, to == nil && plan.Gives(from) == 0:
			return
		case to == nil:
			at.stayed += len(lot.Keys)
		case slices.ContainsFunc(lot.Keys, r.hasMoved):
			at.stayed, r.pass.stuck = at.stayed+len(lot.Keys), true
		default:
			plan.Move(from, to, lot)
			e.moves, r.pass.chose = append(e.moves, move{lot, to}), true
			r.noteMoved(lot, true)
		}
		at.after = lot.Position
	}
	at.after, at.done = page.GetNext(), page.Next == nil
}

func (r *run) hasMoved(key string) bool {
	_, moved := r.moved[xxhash.Sum64String(key)]
	return moved
}

func (r *run) noteMoved(lot *wire.PoolAnswer_Lot, moved bool) {
	for _, key := range lot.Keys {
		if hash := xxhash.Sum64String(key); moved {
			r.moved[hash] = struct{}{}
		} else {
			delete(r.moved, hash)
		}
	}
}

// invite attaches the members that are to get lots in cells that they have no dealings with. A cell passes over the moves to one that has not come.
func (r *run) invite(ctx context.Context, errands []*errand) error {
	type guest struct {
		move
		source
		came bool
	}
	var guests []*guest
	invited := map[source]bool{}
	for _, e := range errands {
		for _, m := range e.moves {
			if s := (source{m.to.Session, e.cell}); m.to.In[e.index] == nil && !invited[s] {
				guests, invited[s] = append(guests, &guest{move: m, source: s}), true
			}
		}
	}
	inParallel(guests, func(g *guest) { g.came = r.Invite(ctx, g.session, g.to.String(), g.lot.Keys[0]) })
	for _, g := range guests {
		if g.came {
			delete(r.refusals, g.source)
		} else if r.refusals[g.source]++; r.refusals[g.source] >= mostRefusals {
			return fmt.Errorf("%w: %d records have moved, but %s does not reach %s: repeat the call", route.ErrUnknown, r.count, g.to, g.cell)
		}
	}
	return nil
}

// order has the cells recall the chosen lots. One whose recall has an unknown outcome counts as moved.
func (r *run) order(ctx context.Context, errands []*errand) {
	type order struct {
		cell   group.ID
		moves  []move
		result *wire.Result
	}
	var orders []*order
	for _, e := range errands {
		for some := range slices.Chunk(e.moves, orderLots) {
			orders = append(orders, &order{cell: e.cell, moves: some})
		}
	}
	inParallel(orders, func(o *order) {
		body := &wire.Rebalance{}
		for _, m := range o.moves {
			body.Moves = append(body.Moves, &wire.Rebalance_Move{Key: m.lot.Keys[0], Fence: m.lot.Fence, To: m.to.Session})
		}
		o.result, _ = r.Cells.Do(ctx, o.cell, &wire.Operation{Kind: &wire.Operation_Rebalance{Rebalance: body}})
	})
	for _, o := range orders {
		r.count += o.result.GetCount()
		for _, i := range o.result.GetPassedOver() {
			r.noteMoved(o.moves[i].lot, false)
		}
	}
}
