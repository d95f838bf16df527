package overview

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

// promisedGap is how soon a record must have its next owner.
const promisedGap = 15 * time.Second

// describePlacement says how far each region's steward is from the layout that it wants, and what the region's loss would cost.
func describePlacement(status *kestrelv1.StatusResponse, s *survey) {
	known := placement.Knowledge{Rooms: map[string]*wire.Echo_Room{}}
	surveys := map[string]*wire.Survey{}
	planner := placement.NewPlanner(s.fleet, s.atlas.Voters())
	for _, g := range s.groups {
		planner.Add(g.ID, seatedOrder(g))
		planner.Confine(g.ID, g.Realm)
		if g.survey != nil {
			surveys[g.ID.String()], known.Surveys = g.survey, append(known.Surveys, g.survey)
		}
		for _, site := range g.survey.GetSites() {
			known.Rooms[site.Name] = site.Room
		}
	}
	planner.Know(known)
	for _, region := range status.Regions {
		region.VotersToMove = surveys[region.Quorum].GetVotersToMove()
		region.Placed = surveys[region.Quorum].GetMeasured() && region.VotersToMove == 0
		region.CellsToAdd, region.HomesToMove = surveys[region.Quorum].GetCellsToAdd(), surveys[region.Quorum].GetHomesToMove()
		region.Arranged = surveys[region.Quorum].GetForeseen() && region.CellsToAdd+region.HomesToMove == 0
		held, silent := pooledIn(s, region.Name)
		if forecast := planner.Forecast(region.Name, held); forecast != nil && !region.Dark {
			forecast.Unknown += silent
			region.Forecast = describeForecast(forecast)
		}
	}
}

// seatedOrder is a group's desired voters once it has no others, and until then those that it has.
func seatedOrder(g surveyed) []string {
	if slices.ContainsFunc(g.Voters, func(site string) bool { return !slices.Contains(g.Desired, site) }) {
		return g.Voters
	}
	return g.Desired
}

// pooledIn counts, in each cell, the records that would go to heirs after the loss of a region. It also counts that region's cells that have not said.
func pooledIn(s *survey, region string) (held map[group.ID]uint64, silent int) {
	held = map[group.ID]uint64{}
	for _, g := range s.groups {
		stats := cmp.Or(g.stats, s.firstStats[g.ID])
		if stats == nil && g.ID.IsCell() && !g.Creating && g.Region == region {
			silent++
		}
		cell := cellProspects{census: census{Stats: stats}}
		if _, pooled := cell.count(func(site string) bool { return s.fleet.RegionOf(site) == region }); pooled > 0 {
			held[g.ID] = uint64(pooled)
		}
	}
	return held, silent
}

func describeForecast(f *placement.Forecast) *kestrelv1.Forecast {
	out := &kestrelv1.Forecast{FailoverMs: uint32(min(f.Gap.Milliseconds(), math.MaxUint32))}
	switch {
	case f.Limit == placement.Timers:
		out.Limit = "the TTL sets the time"
	case f.Limit == placement.Link:
		out.Limit = fmt.Sprintf("the link of %s sets the time", f.Site)
	case f.Site != "":
		out.Limit = fmt.Sprintf("the processor of %s sets the time", f.Site)
	default:
		out.Limit = fmt.Sprintf("the processors of region %s set the time", f.Region)
	}
	if f.Gap > promisedGap {
		out.Shortages = append(out.Shortages, fmt.Sprintf("it would take over %v", promisedGap))
	}
	for _, resource := range slices.Sorted(maps.Keys(f.Lacking)) {
		switch amount := f.Lacking[resource]; resource {
		case placement.Memory:
			out.Shortages = append(out.Shortages, fmt.Sprintf("other regions lack %.0f MB of memory for keys to replace its voters", math.Ceil(amount/1e6)))
		case placement.Disk:
			out.Shortages = append(out.Shortages, fmt.Sprintf("other regions lack %.0f MB of disk to replace its voters", math.Ceil(amount/1e6)))
		default:
			out.Shortages = append(out.Shortages, fmt.Sprintf("the regions that take over lack %.1f cores for its load", math.Ceil(10*amount)/10))
		}
	}
	if len(out.Shortages) == 0 {
		out.Unknowns = describeUnknowns(f)
	}
	out.Bearable = len(out.Shortages)+len(out.Unknowns) == 0
	return out
}

func describeUnknowns(f *placement.Forecast) (unknowns []string) {
	if f.Unknown > 0 {
		unknowns = append(unknowns, fmt.Sprintf("too little is known of %d of its cells", f.Unknown))
	}
	if len(f.Crowded) > 0 {
		unknowns = append(unknowns, fmt.Sprintf("machines have no time to spare at %d of the voters that it needs, such as %s", len(f.Crowded), f.Crowded[0]))
	}
	return unknowns
}

// About is a forecast's time, no more exactly than it is known.
func About(f *kestrelv1.Forecast) string {
	seconds := math.Max(float64(f.GetFailoverMs())/1000, 1)
	if len(f.GetUnknowns()) > 0 {
		return fmt.Sprintf("%.0f s or more", seconds)
	}
	return fmt.Sprintf("about %.0f s", seconds)
}

// Why is the rest of a forecast, in words.
func Why(f *kestrelv1.Forecast) string {
	return strings.Join(slices.Concat(f.GetShortages(), f.GetUnknowns(), []string{f.GetLimit()}), "; ")
}
