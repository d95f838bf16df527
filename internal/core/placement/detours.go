package placement

import (
	"math"
	"slices"

	"example.com/kestrel/internal/core/group"
)

// A cell's third region matters to no calm write, and costs only some round trips after a loss. So on a busy fleet it may be
// a farther one, whose machines have time. That is a detour.
//
// Say a far voter's part of a burst would add 3 s to the sum in the usual region, and 1.5 s in one that is 0.1 s farther from the
// successor. The detour gains 1.5 - 6 × 0.1 = 0.9 s. With a tenth of the records it would lose 0.45 s, so a light fleet makes none.

const (
	// A failover takes so many round trips between the survivors: the election's two, the expiry, and a few windows of first writes.
	failoverRounds = 6
	// A detour must gain beginsFrom seconds to be worth a copy, or leavesFrom if the voter should leave its machine anyway.
	// It ends once it gains under endsBelow. Regions' means wander by less than lies between those.
	beginsFrom, leavesFrom, endsBelow = 5.0, 0.4, 0.05
)

// keptThird returns the third region that a cell should have: the usual one, or else the one that it has if that still gains.
// A cell that needs repair keeps its surviving voters in either case.
func (p *Planner) keptThird(id group.ID, home string, usual backups, current []string, usable func(site string) bool) string {
	at := slices.IndexFunc(current, func(site string) bool {
		region := p.fleet.RegionOf(site)
		return region != home && region != usual.successor && region != ""
	})
	if at < 0 || !p.waits.known() {
		return usual.third
	}
	third := p.fleet.RegionOf(current[at])
	if third == usual.third || slices.ContainsFunc(current, func(site string) bool { return !usable(site) || p.fleet.RegionOf(site) == "" }) {
		return third
	}
	seconds := p.thirdSeconds(id, home, usual, third, usual.third)
	if seconds[1]-seconds[0] >= endsBelow {
		return third
	}
	return usual.third
}

// thirdSeconds says what some third regions would cost a cell: in round trips, and on a mean machine there. That
// is infinite for one that would slow its writes, or that nothing is known of.
func (p *Planner) thirdSeconds(id group.ID, home string, usual backups, regions ...string) []float64 {
	w, seconds := p.waits, make([]float64, len(regions))
	w.count(id, p.placed[id], -1)
	defer w.count(id, p.placed[id], 1)
	s := w.backupSeat(id, home)
	for i, region := range regions {
		mean := w.meanMachine(region)
		if mean == nil || slowsWrites(p.fleet, home, usual, region) {
			seconds[i] = math.Inf(1)
			continue
		}
		// If the successor is lost instead, writes wait for the third.
		trips := failoverRounds*p.fleet.RoundTrip(usual.successor, region) + p.fleet.RoundTrip(home, region)
		seconds[i] = trips.Seconds() + mean.cost(s, 1)/s.weight()
	}
	return seconds
}

// detoured returns a counted cell's voters with those of its third region in another, and by how much that lowers
// the sum. It returns the same voters if no region is clearly better, or if the cell is not where it belongs.
func (p *Planner) detoured(id group.ID, home string, voters []string, margin float64, usable func(site string) bool) (next []string, gain float64) {
	p = p.For(id)
	usual, has := p.usualBackups(id, home)
	if !has || !p.waits.known() {
		return voters, 0
	}
	regions := slices.Compact(p.regionsOf(voters))
	others := slices.DeleteFunc(slices.Clone(p.Rank(home)), func(region string) bool { return region == home || region == usual.successor })
	if len(regions) != 3 || regions[0] != home || regions[1] != usual.successor || !slices.Contains(others, regions[2]) {
		return voters, 0
	}
	seconds := p.thirdSeconds(id, home, usual, others...)
	at := func(region string) float64 { return seconds[slices.Index(others, region)] }
	best := others[slices.Index(seconds, slices.Min(seconds))]
	seats, far, least := p.waits.seats(id, voters), slices.Index(p.regionsOf(voters), regions[2]), beginsFrom
	if p.waits.machines[voters[far]] != nil && p.waits.suffers(seats[far], voters[far], margin) {
		least = leavesFrom
	}
	if math.IsInf(at(regions[2])+at(usual.third), 1) || min(at(regions[2]), at(usual.third))-at(best) < margin*least {
		return voters, 0
	}
	next = voters
	for i, s := range seats {
		if p.fleet.RegionOf(voters[i]) != regions[2] {
			continue
		}
		site, _ := p.bestSite(id, best, next, s, math.MaxFloat64, usable)
		if site == "" {
			return voters, 0
		}
		next = replaced(next, i, site)
	}
	if gain = p.waits.gain(id, voters, next); gain <= 0 {
		return voters, 0
	}
	return next, gain
}

func (p *Planner) regionsOf(sites []string) []string {
	regions := make([]string, len(sites))
	for i, site := range sites {
		regions[i] = p.fleet.RegionOf(site)
	}
	return regions
}
