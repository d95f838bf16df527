package reads

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// feedPeriod is how often a feed that keeps up asks each cell. A query for each write would cost about as much as the write.
	feedPeriod = 200 * time.Millisecond
	// noKey follows a home's name in a prefix that no key has, so that an answer has only the home's revision.
	noKey = "/\x00"
)

// join adds a home that has caught up to its cell's query.
func (f *feed) join(ctx context.Context, cell group.ID, h *fedHome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	others, asking := f.joining[cell]
	f.joining[cell] = append(others, h)
	if !asking {
		f.spawn(func() { f.keepUp(ctx, cell) })
	}
	f.lags.place(h.name, cell)
}

// withJoining adds the homes that have joined a cell's query. If there are none at all, that query is over.
func (f *feed) withJoining(cell group.ID, homes []*fedHome) []*fedHome {
	f.mu.Lock()
	defer f.mu.Unlock()
	homes = append(homes, f.joining[cell]...)
	f.joining[cell] = nil
	if len(homes) == 0 {
		delete(f.joining, cell)
	}
	return homes
}

func (f *feed) keepUp(ctx context.Context, cell group.ID) {
	probing, stop := context.WithCancel(ctx)
	defer stop()
	f.repeat(probing, func(ctx context.Context, began time.Time) { f.probe(ctx, cell, began) })
	for homes := f.withJoining(cell, nil); len(homes) > 0 && ctx.Err() == nil; homes = f.withJoining(cell, homes) {
		next := time.Now().Add(f.period())
		var more bool
		if homes, more = f.poll(ctx, cell, homes); !more {
			sleep.For(ctx, time.Until(next))
		}
	}
}

// probe finds out how far a cell's homes have got. A poll cannot, since the replica that it asks may be behind or cut off.
func (f *feed) probe(ctx context.Context, cell group.ID, began time.Time) {
	homes, answer, err := f.askRevisions(ctx, cell, f.lags.sentIn(cell))
	if errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	for _, home := range homes {
		f.lags.noteTry(home, err)
	}
	for i, part := range answer.GetParts() {
		if part.Code == wire.Code_OK && !part.More {
			f.lags.noteHead(homes[i], head{part.Position, began})
		}
	}
}

// askRevisions asks a cell's leader how far some homes have got past a revision each. It returns them in the order of the answer's parts.
func (f *feed) askRevisions(ctx context.Context, cell group.ID, after map[string]uint64) (homes []string, _ *wire.Answer, _ error) {
	all := &wire.FeedQuery{}
	for home, revision := range after {
		homes = append(homes, home)
		all.Homes = append(all.Homes, &wire.WatchQuery{Prefix: home + noKey, After: revision})
	}
	answer, err := f.server.config.Caller.QueryCell(ctx, cell, route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Feed{Feed: all}}})
	return homes, answer, err
}

// poll sends one page of a cell's latest changes. It returns the homes that are left, those that the page did not
// reach first. The others have moved, met a new format or fallen behind the replica's memory, and catch up by themselves.
func (f *feed) poll(ctx context.Context, cell group.ID, homes []*fedHome) (left []*fedHome, more bool) {
	r := f.read("latest", homes[0].name)
	var answer *wire.Answer
	claim, err := r.within(ctx, budget.SmallBytes/jsonWeight, func(maxBytes int) (needs int, err error) {
		answer, err = f.ask(ctx, cell, homes, maxBytes)
		return int(answer.GetNeedsBytes()), err
	})
	if err != nil {
		f.start(ctx, homes)
		return nil, false
	}
	defer claim.Release()
	var batches []*kestrelv1.FeedBatch
	var strays []*fedHome
	reached := answer.Parts
	if last := len(reached) - 1; last > 0 && reached[last].NeedsBytes > 0 {
		// Its next batch did not fit, and a page grows only for the first home that has news.
		reached = reached[:last]
	}
	left = slices.Clone(homes[len(reached):])
	for i, part := range reached {
		if part.Code != wire.Code_OK || homes[i].awaitsMarks() {
			strays = append(strays, homes[i])
			continue
		}
		batches = append(batches, homes[i].takeEvents(part)...)
		left = append(left, homes[i])
	}
	f.start(ctx, strays)
	f.send(r, claim, batches, left...)
	return left, answer.More
}

// ask lets the replica wait, since one that is cut off or behind then sends the query elsewhere.
func (f *feed) ask(ctx context.Context, cell group.ID, homes []*fedHome, maxBytes int) (*wire.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, feedPatience)
	defer cancel()
	all := &wire.FeedQuery{}
	for _, h := range homes {
		all.Homes = append(all.Homes, h.query())
	}
	query := &wire.Query{Kind: &wire.Query_Feed{Feed: all}, MaxBytes: uint32(maxBytes)}
	return f.server.config.Caller.QueryCell(ctx, cell, route.CellQuery{Query: query, Stale: true, Wait: feedPeriod})
}
