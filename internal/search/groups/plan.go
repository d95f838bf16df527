package groups

import (
	"math/rand/v2"
	"slices"

	"example.com/kestrel/internal/search/query"
	"example.com/kestrel/internal/topology"
)

// Plan says which groups of a region a query pulls.
type Plan struct {
	// Cover is the fewest rows' worth of groups that together hold every match.
	Cover []*Group
	// Probe, unless nil, is worth pulling alone first, because it may meet the limit.
	Probe *Group
}

// pullCost is the cost of a pull in rows scanned. It decides between attributes of unknown size.
const pullCost = 500

// Plan picks the most selective attribute. sizes estimates the rows in each of the groups.
func (l *Layout) Plan(q *query.Query, sizes []int, random *rand.Rand) Plan {
	var plan Plan
	var ordered []*Group
	cheapest := -1
	for i, attribute := range l.Attributes {
		lacking := q.MayMatchWithout(attribute.Name)
		var cover []*Group
		cost := 0
		for _, group := range attribute.Groups {
			if q.MayMatchRange(attribute.Name, group.Low, group.High) || lacking && group.Index == 0 {
				cover = append(cover, group)
				cost += pullCost + sizes[group.Index]
			}
		}
		if attribute.Name == q.Order() {
			ordered = cover
		}
		if (i == 0 || !lacking) && (cheapest < 0 || cost < cheapest) {
			plan.Cover, cheapest = cover, cost
		}
	}
	if len(plan.Cover) > 1 {
		plan.Probe = probe(q, plan.Cover, ordered, sizes, random)
	}
	return plan
}

func probe(q *query.Query, cover, ordered []*Group, sizes []int, random *rand.Rand) *Group {
	if q.Order() != "" {
		if len(ordered) == 0 {
			return nil
		}
		best := ordered[0]
		if q.Request.Descending {
			best = ordered[len(ordered)-1]
		}
		if sizes[best.Index] < q.Limit {
			return nil
		}
		return best
	}
	// Drawing a group by its size gives every host about the same chance.
	total := 0
	for _, group := range cover {
		total += sizes[group.Index]
	}
	draw := random.IntN(total + 1)
	for _, group := range cover {
		if draw -= sizes[group.Index]; draw < 0 {
			if sizes[group.Index] < 2*q.Limit {
				return nil
			}
			return group
		}
	}
	return nil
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
