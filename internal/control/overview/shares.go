package overview

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/balance"
)

// Of a region's controllers, status lists so many above their shares, and as many below.
const shownExtremes = 4

// shareOut gives each controller the share that a rebalance would, and each pool a summary of its regions.
func shareOut(pools []*kestrelv1.PoolStatus, all []*controller, fleet *topology.Topology) {
	teams := map[string]map[string][]*controller{}
	for _, c := range all {
		if c.Capacity == 0 || c.Draining {
			continue
		}
		if teams[c.Pool] == nil {
			teams[c.Pool] = map[string][]*controller{}
		}
		region := fleet.RegionOf(c.baseSite)
		teams[c.Pool][region] = append(teams[c.Pool][region], c)
	}
	for _, pool := range pools {
		for _, region := range slices.Sorted(maps.Keys(teams[pool.Name])) {
			pool.Shares = append(pool.Shares, sharesOf(region, teams[pool.Name][region]))
		}
	}
}

func sharesOf(region string, team []*controller) *kestrelv1.PoolShares {
	members := make([]*balance.Member, len(team))
	for i, c := range team {
		members[i] = &balance.Member{Held: int(c.Held), Capacity: int(c.Capacity)}
	}
	plan := balance.NewPlan(balance.ToShares, members, func(*balance.Member) string { return region })
	shares := &kestrelv1.PoolShares{Region: region, Controllers: uint32(len(team))}
	if !plan.Even() {
		shares.Excess = uint32(plan.Excess())
	}
	for i, c := range team {
		c.Share = math.Round(10*members[i].Share) / 10
		shares.Records += c.Held
		shares.Extremes = append(shares.Extremes, c.ControllerStatus)
	}
	slices.SortStableFunc(shares.Extremes, func(a, b *kestrelv1.ControllerStatus) int {
		return cmp.Compare(float64(b.Held)-b.Share, float64(a.Held)-a.Share)
	})
	if len(team) > 2*shownExtremes {
		shares.Extremes = slices.Delete(shares.Extremes, shownExtremes, len(team)-shownExtremes)
	}
	return shares
}
