package groups

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/search/query"
)

// Plan says which groups a query pulls.
type Plan struct {
	// Cover is the fewest rows' worth of groups that together hold every match.
	Cover []*Group
	// Best, unless nil, holds the hosts that come first in the query's order, and may meet its limit alone.
	Best *Group
}

// Plan picks the most selective attribute. sizes has the rows in each of the groups.
func (l *Layout) Plan(q *query.Query, sizes []int) Plan {
	var plan Plan
	cheapest := -1
	for i, attribute := range l.Attributes {
		lacking := q.MayMatchWithout(attribute.Name)
		var cover []*Group
		cost := 0
		for _, group := range attribute.Groups {
			if q.MayMatchRange(attribute.Name, group.Low, group.High) || lacking && group.Index == 0 {
				cover = append(cover, group)
				cost += 1 + sizes[group.Index]
			}
		}
		if attribute.Name == q.Order() && len(cover) > 0 {
			if plan.Best = cover[0]; q.Request.Descending {
				plan.Best = cover[len(cover)-1]
			}
		}
		if (i == 0 || !lacking) && (cheapest < 0 || cost < cheapest) {
			plan.Cover, cheapest = cover, cost
		}
	}
	if plan.Best != nil && (sizes[plan.Best.Index] < q.Wanted() || sizes[plan.Best.Index]+1 >= cheapest) {
		plan.Best = nil
	}
	return plan
}

// InScope reports whether a shard can hold a match.
func (s *Shard) InScope(q *query.Query) bool {
	return !q.NamesSites() || slices.ContainsFunc(s.Sites, func(site string) bool { return q.MayMatchSite(site, s.Region) })
}

// Scope returns the regions that can hold a match.
func (l *Layout) Scope(q *query.Query) []string {
	var regions []string
	for _, region := range l.Fleet.Regions {
		sites := region.Sites
		if !q.NamesSites() {
			sites = sites[:min(1, len(sites))]
		}
		if slices.ContainsFunc(sites, func(site topology.Site) bool { return q.MayMatchSite(site.Name, region.Name) }) {
			regions = append(regions, region.Name)
		}
	}
	return regions
}
