package route

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// countedAtOnce bounds the cells that CountHeld asks together.
const countedAtOnce = 64

// CountHeld reads what each of some drains would count in the cells together, and drains nothing.
// The cells answer at different moments, so a count is whole only with [MissedHomes].
func (c *Caller) CountHeld(ctx context.Context, cells []group.ID, whose ...*wire.Drain) ([]*wire.Result, error) {
	totals := make([]*wire.Result, len(whose))
	for i := range totals {
		totals[i] = &wire.Result{}
	}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(countedAtOnce)
	for _, cell := range cells {
		asking.Go(func() error {
			stats, err := c.Census(ctx, cell, "", &wire.StatsQuery{Count: whose})
			if err != nil {
				return err
			}
			if len(stats.GetCounted()) != len(whose) {
				return fmt.Errorf("%v cannot count what controllers hold until its nodes are upgraded", cell)
			}
			mu.Lock()
			defer mu.Unlock()
			for i, counted := range stats.GetCounted() {
				AddCounts(totals[i], counted)
			}
			return nil
		})
	}
	return totals, asking.Wait()
}

// AddCounts adds what a cell has said of a drain or detach to what others have.
func AddCounts(total, result *wire.Result) {
	total.Count, total.Moving = total.Count+result.GetCount(), append(total.Moving, result.GetMoving()...)
	total.Frozen, total.Homes = total.Frozen+result.GetFrozen(), append(total.Homes, result.GetHomes()...)
	total.Undrained = total.Undrained || result.GetUndrained()
}

// MissedHomes counts the homes that one cell had dropped when it answered, and that none had yet.
func MissedHomes(homes []*wire.HomeState) (missed uint64) {
	left, counted := map[string]uint64{}, map[string]uint64{}
	for _, h := range homes {
		switch {
		case h.Phase == wire.HomeState_MOVED:
			left[h.Name] = max(left[h.Name], h.Epoch)
		case h.Phase == wire.HomeState_SERVING, h.Phase == wire.HomeState_FROZEN, h.Restoring:
			counted[h.Name] = max(counted[h.Name], h.Epoch)
		}
	}
	for name, epoch := range left {
		if counted[name] < epoch {
			missed++
		}
	}
	return missed
}
