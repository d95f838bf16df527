package route

import (
	"context"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// Stats reads a cell's statistics: linearizably, or as one site's replica has them if it is named.
func (c *Caller) Stats(ctx context.Context, cell group.ID, site string) (*wire.Stats, error) {
	return c.Census(ctx, cell, site, &wire.StatsQuery{})
}

// Census is Stats with the further parts that a query asks for.
func (c *Caller) Census(ctx context.Context, cell group.ID, site string, query *wire.StatsQuery) (*wire.Stats, error) {
	request := CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{Stats: query}}, Stale: site != ""}.Request(cell)
	request.Site = site
	response, err := c.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	answer, err := response.Answer()
	return answer.GetStats(), err
}
