package standbys

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// A surveyor leaves a query at each cell, which that answers when it lacks room for records that are about to lose their owners.
// Room then moves there while the owners' leases run out. If the call is lost, the cell's next survey shows the same.

const (
	// listenFor is how long the query waits.
	listenFor = 50 * time.Second
	// One that ends without news is repeated no sooner than listenPause after it began. A cell of 0.7.0 refuses it at once.
	listenPause = 10 * time.Second
	// callsGather lets the cells of one lost region share a plan. Near replicas answer their surveys within callWait.
	callsGather, callWait = 10 * time.Millisecond, 30 * time.Millisecond
	// Regions do not confer, so their first plans may leave a cell short. For callLasts it is asked again every followPeriod,
	// even once it has dealt, since what members have inherited there is room that other cells cannot have.
	callLasts, followPeriod = 1500 * time.Millisecond, 200 * time.Millisecond
)

// line is a surveyor's way of being called by one cell.
type line struct {
	// wanting is how many records wanted an heir at the last answer.
	wanting uint64
	// open says that a query waits. If not, the next may leave at openAt.
	open   bool
	openAt time.Time
}

// listen leaves a query at those cells that have none.
func (v *Surveyor) listen(cells []group.ID) {
	for _, cell := range cells {
		began := time.Now()
		known, due := v.openLine(cell, began)
		if !due {
			continue
		}
		query := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Wanting{Wanting: known}}, Stale: true, Wait: listenFor}
		v.config.Caller.Start(query.Request(cell), began.Add(listenFor+answerWait), func(response route.Response, err error) {
			wanting := known
			if err == nil {
				answer, _ := response.Answer()
				wanting = answer.GetWanting()
			}
			v.hear(cell, wanting, began)
		})
	}
}

func (v *Surveyor) openLine(cell group.ID, now time.Time) (known uint64, due bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	l := v.lines[cell]
	if l.open || now.Before(l.openAt) {
		return 0, false
	}
	v.lines[cell] = line{wanting: l.wanting, open: true}
	return l.wanting, true
}

// hear takes the end of a query that began at some time.
func (v *Surveyor) hear(cell group.ID, wanting uint64, began time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	l, known := line{wanting: wanting}, v.lines[cell].wanting
	if wanting == known {
		l.openAt = began.Add(listenPause)
	}
	if v.lines[cell] = l; wanting > known {
		v.calling[cell] = time.Now()
		v.called.Notify()
	}
}

// answerCalls surveys the cells that have lately called, and reports whether there were any. A late answer serves the next plan.
func (v *Surveyor) answerCalls(ctx context.Context) bool {
	cells := v.scope(time.Now())
	if len(cells) == 0 || !sleep.For(ctx, callsGather) {
		return false
	}
	v.mu.Lock()
	// A cell that has since said that it is short of processor time is left to the usual surveys.
	maps.DeleteFunc(v.calling, func(cell group.ID, at time.Time) bool {
		return time.Since(at) > callLasts || v.cells[cell].starved && v.cells[cell].at.After(at)
	})
	calling := slices.Sorted(maps.Keys(v.calling))
	v.mu.Unlock()
	if len(calling) == 0 {
		return false
	}
	v.listen(calling)
	answers, asked := v.ask(calling, true)
	awaitAnswers(answers, asked, callWait, nil)
	v.replan(cells)
	return true
}
