package route

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// So many cells are asked about a pool at once, and each has this long to answer.
	poolCellsAtOnce = 128
	poolPatience    = 4 * time.Second
)

// PoolCensus is what some cells say of one pool's members.
type PoolCensus struct {
	// Answers has one for each cell. It is nil for those that gave none, which Missing names.
	Answers []*wire.PoolAnswer
	Missing []string
	// HomesMove says that some home's records are between cells, and so not counted.
	HomesMove bool
}

// CountPool asks the leaders of some cells.
func (c *Caller) CountPool(ctx context.Context, cells []group.ID, pool string) PoolCensus {
	answers := make([]*wire.Answer, len(cells))
	var asking errgroup.Group
	asking.SetLimit(poolCellsAtOnce)
	for i, cell := range cells {
		asking.Go(func() error {
			answers[i] = c.AskPool(ctx, cell, &wire.PoolQuery{Pool: pool})
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	var census PoolCensus
	var homes []*wire.HomeState
	for i, answer := range answers {
		if census.Answers = append(census.Answers, answer.GetPool()); answer.GetPool() == nil {
			census.Missing = append(census.Missing, cells[i].String())
		}
		for _, home := range answer.GetStats().GetHomes() {
			homes = append(homes, home)
			census.HomesMove = census.HomesMove || home.Phase == wire.HomeState_FROZEN
		}
	}
	census.HomesMove = census.HomesMove || MissedHomes(homes) > 0
	return census
}

// AskPool returns nil if the cell's leader does not answer in good time.
func (c *Caller) AskPool(ctx context.Context, cell group.ID, query *wire.PoolQuery) *wire.Answer {
	ctx, cancel := context.WithTimeout(ctx, poolPatience)
	defer cancel()
	answer, _ := c.QueryCell(ctx, cell, CellQuery{Query: &wire.Query{Kind: &wire.Query_Pool{Pool: query}}})
	return answer
}
