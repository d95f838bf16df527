package reads

import (
	"context"
	"slices"
	"sync"

	"example.com/kestrel/internal/core/group"
)

// A home costs openingHomeBytes while it catches up, so only feedTurns do at once. Each cell may have cellTurns
// nevertheless, so that one which is down holds up no other.
const feedTurns, cellTurns = 1024, 20

// turns has the homes of a feed that have yet to catch up, by their cells. It is safe for concurrent use.
type turns struct {
	mu      sync.Mutex
	running int
	cells   map[group.ID]*cellQueue
}

type cellQueue struct {
	waiting []*fedHome
	running int
	// failing is the outcome of its last turn.
	failing bool
}

func (t *turns) await(cell group.ID, h *fedHome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cells == nil {
		t.cells = map[group.ID]*cellQueue{}
	}
	if t.cells[cell] == nil {
		t.cells[cell] = &cellQueue{}
	}
	t.cells[cell].waiting = append(t.cells[cell].waiting, h)
}

// begin returns those of a cell's homes whose turn has come.
func (t *turns) begin(cell group.ID) []*fedHome {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.cells[cell]
	count := min(len(q.waiting), max(cellTurns-q.running, feedTurns-t.running, 0))
	homes := q.waiting[:count:count]
	q.waiting = q.waiting[count:]
	q.running += count
	t.running += count
	return homes
}

// end follows each turn. If the cell has begun or ceased to fail, it returns the homes that wait for it.
func (t *turns) end(cell group.ID, failed bool) (affected []*fedHome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.cells[cell]
	q.running--
	t.running--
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
	}
}

func (f *feed) giveTurns(ctx context.Context, cell group.ID) {
	if ctx.Err() != nil {
		return
	}
	for _, h := range f.turns.begin(cell) {
		f.tryHome(ctx, h, func(obstacle error) {
			for _, other := range f.turns.end(cell, obstacle != nil) {
				f.lags.noteTry(other.name, obstacle)
			}
			f.giveTurns(ctx, cell)
		})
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
