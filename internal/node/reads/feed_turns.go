package reads

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A home costs openingHomeBytes while it catches up, so only feedTurns do at once, and as many again that are known to be served.
// Each lane may have cellTurns nevertheless, so that a cell which is down holds up no other, and closed homes hold up no open one.
const feedTurns, cellTurns = 1024, 20

// lane is one of a cell's two queues. A home that has to wait passes to the second once the cell has said that it serves it.
type lane struct {
	cell   group.ID
	served bool
}

// turns has the homes of a feed that have yet to catch up, by their lanes. It is safe for concurrent use.
type turns struct {
	mu sync.Mutex
	// running counts all turns, and served those of the second lanes.
	running, served int
	lanes           map[lane]*laneQueue
}

type laneQueue struct {
	waiting []*fedHome
	running int
	// failing is the outcome of its last turn.
	failing bool
	// crowded is set once a home has had to wait.
	crowded bool
}

// queue needs the lock.
func (t *turns) queue(l lane) *laneQueue {
	if t.lanes == nil {
		t.lanes = map[lane]*laneQueue{}
	}
	if t.lanes[l] == nil {
		t.lanes[l] = &laneQueue{}
	}
	return t.lanes[l]
}

func (t *turns) await(cell group.ID, h *fedHome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queue(lane{cell: cell})
	q.waiting = append(q.waiting, h)
}

// becameCrowded reports whether this is the first time that homes are left waiting for a cell.
func (t *turns) becameCrowded(cell group.ID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queue(lane{cell: cell})
	first := !q.crowded && len(q.waiting) > 0
	q.crowded = q.crowded || first
	return first
}

// doubtful returns the homes that wait for a cell which may not serve them.
func (t *turns) doubtful(cell group.ID) []*fedHome {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.queue(lane{cell: cell}).waiting)
}

// promote passes those of some homes that are still waiting to their cell's second lane.
func (t *turns) promote(cell group.ID, served map[string]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from, to := t.queue(lane{cell: cell}), t.queue(lane{cell: cell, served: true})
	var left []*fedHome
	for _, h := range from.waiting {
		if served[h.name] {
			to.waiting = append(to.waiting, h)
		} else {
			left = append(left, h)
		}
	}
	from.waiting = left
}

// begin returns those of a lane's homes whose turn has come.
func (t *turns) begin(l lane) []*fedHome {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queue(l)
	taken := t.running
	if l.served {
		// The other turns may all be waiting for a dead cell.
		taken = t.served
	}
	count := min(len(q.waiting), max(cellTurns-q.running, feedTurns-taken, 0))
	homes := q.waiting[:count:count]
	q.waiting = q.waiting[count:]
	t.count(l, count)
	return homes
}

// count needs the lock.
func (t *turns) count(l lane, more int) {
	t.queue(l).running += more
	t.running += more
	if l.served {
		t.served += more
	}
}

// end follows each turn. If the lane has begun or ceased to fail, it returns the homes that wait in it.
func (t *turns) end(l lane, failed bool) (affected []*fedHome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queue(l)
	t.count(l, -1)
	if q.failing != failed {
		affected = slices.Clone(q.waiting)
	}
	q.failing = failed
	return affected
}

// start has homes catch up by themselves.
func (f *feed) start(ctx context.Context, homes []*fedHome) {
	cells := map[group.ID]bool{}
	for _, h := range homes {
		f.lags.place(h.name, 0)
		if h.beginsAtOnce() {
			f.lags.noteUnbegun(h.name, true)
			f.tryHome(ctx, h, func(error) {})
			continue
		}
		cell, _ := f.server.config.Caller.Table().Home(h.name)
		cells[cell] = true
		f.turns.await(cell, h)
	}
	for cell := range cells {
		f.giveTurns(ctx, cell)
		if cell != 0 && f.turns.becameCrowded(cell) {
			f.repeat(ctx, func(bounded context.Context, _ time.Time) {
				f.sift(bounded, cell)
				f.giveTurns(ctx, cell)
			})
		}
	}
}

// sift asks a cell which of the waiting homes it serves. Each of the others takes all of feedPatience to fail its turn.
func (f *feed) sift(ctx context.Context, cell group.ID) {
	after := map[string]uint64{}
	for _, h := range f.turns.doubtful(cell) {
		// No home is past this revision, so the cell looks through no changes.
		after[h.name] = math.MaxUint64
	}
	if len(after) == 0 {
		return
	}
	homes, answer, err := f.askRevisions(ctx, cell, after)
	if err != nil {
		return
	}
	served := map[string]bool{}
	for i, part := range answer.Parts {
		served[homes[i]] = part.Code == wire.Code_OK
	}
	f.turns.promote(cell, served)
}

func (f *feed) giveTurns(ctx context.Context, cell group.ID) {
	if ctx.Err() != nil {
		return
	}
	for _, l := range []lane{{cell: cell, served: true}, {cell: cell}} {
		for _, h := range f.turns.begin(l) {
			f.tryHome(ctx, h, func(obstacle error) {
				for _, other := range f.turns.end(l, obstacle != nil) {
					f.lags.noteTry(other.name, obstacle)
				}
				f.giveTurns(ctx, cell)
			})
		}
	}
}

// tryHome has a home catch up in the background, and tells ended how that went. After an obstacle the home starts again.
func (f *feed) tryHome(ctx context.Context, h *fedHome, ended func(obstacle error)) {
	f.spawn(func() {
		obstacle := h.catchUp(ctx)
		ended(obstacle)
		if obstacle != nil && ctx.Err() == nil {
			f.start(ctx, []*fedHome{h})
		}
	})
}
