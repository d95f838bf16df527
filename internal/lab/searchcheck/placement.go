package searchcheck

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// noticed is how long a host must have been silent for every batch that covers its site to say so.
const noticed = 6 * time.Second

// Total is the matches that have one key, and their free memory.
type Total struct {
	Key     string
	Hosts   int
	RAMFree float64
}

// Census is an answer's count of the hosts that it searched.
type Census struct{ Expected, Silent, Unreachable int }

func anyHost(*Report) bool      { return true }
func byCPU(r *Report) float64   { return r.CPU }
func underHalf(r *Report) bool  { return r.CPU < 50 }
func aroundHalf(r *Report) bool { return 30 <= r.CPU && r.CPU < 70 }

// placing has the queries of placement tools. They have no weight in the usual mix.
var placing = []Query{
	{Class: Near, Limit: 10, Where: "cpu < 50", Matches: underHalf, NearClocks: true},
	{Class: Near, Scope: OwnRegion, Where: "30 <= cpu < 70", Matches: aroundHalf, NearClocks: true},
	{Class: Placing, Limit: 5, Where: "cpu < 50", Matches: underHalf, Per: "site", MaxPer: 1},
	{Class: Placing, Where: "30 <= cpu < 70", Matches: aroundHalf, Per: "site", MaxPer: 2},
	{Class: Placing, Limit: 20, Matches: anyHost, Per: "tier", MaxPer: 3},
	{Class: Placing, Limit: 3, Where: "30 <= cpu < 70", Matches: aroundHalf, Per: "region", MaxPer: 2, OrderBy: "cpu", Rank: byCPU},
	{Class: Placing, Limit: 4, Where: "30 <= cpu < 70", Matches: aroundHalf, Per: "site", MaxPer: 1, OrderBy: "cpu", Rank: byCPU},
	{Class: Placing, Limit: 3, Matches: anyHost, AmongBest: 12, OrderBy: "ram_free", Descending: true, Rank: func(r *Report) float64 { return -r.RAMFree }},
	{Class: Placing, Limit: 30, Where: "30 <= cpu < 70", Matches: aroundHalf, Near: true},
	{Class: Placing, Where: "30 <= cpu < 70", Matches: aroundHalf, Count: true, GroupBy: "site"},
	{Class: Placing, Matches: anyHost, Count: true, GroupBy: "region"},
	{Class: Placing, Scope: OwnRegion, Where: "cpu < 50", Matches: underHalf, Count: true, GroupBy: "tier"},
}

// DrawPlacing picks one of the queries of placement tools, as an index into Mix.
func DrawPlacing(random *rand.Rand) int { return len(usual) + random.IntN(len(placing)) }

// key is a host's site, region or tier, none of which changes.
func (c *checker) key(host int32, name string) string {
	site := c.Sites[int(host)%len(c.Sites)]
	switch name {
	case "site":
		return site.Name
	case "region":
		return site.Region
	}
	return c.Report(int(host), Round{}).Tier
}

// candidate is a host that matched at some time in an answer's window.
type candidate struct {
	host int32
	// sure says that it reported and matched throughout.
	sure bool
	// These are the extremes of its matching reports.
	worstRank, leastRAM, mostRAM float64
}

func (c *checker) candidates(a *Answer) (found []candidate) {
	for site := range c.Sites {
		if !c.query.reaches(c.Sites[a.Site], c.Sites[site]) {
			continue
		}
		first, end := c.madeBy(site, a.At.Add(-window-c.ClockError)), c.madeBy(site, a.At.Add(c.ClockError))
		throughout := c.reportsThroughout(site, first, end, a.At)
		for host := site; host < c.Hosts; host += len(c.Sites) {
			h := candidate{host: int32(host), sure: throughout, worstRank: math.Inf(-1), leastRAM: math.Inf(1)}
			for _, round := range c.rounds[site][first:end] {
				report := c.Report(host, round)
				if !c.Reports(host, round) || !c.query.Matches(&report) {
					h.sure = false
					continue
				}
				h.leastRAM, h.mostRAM = min(h.leastRAM, report.RAMFree), max(h.mostRAM, report.RAMFree)
				if c.query.Rank != nil {
					h.worstRank = max(h.worstRank, c.query.Rank(&report))
				}
			}
			if h.mostRAM > 0 {
				found = append(found, h)
			}
		}
	}
	return found
}

// ranks has those of an answer's reports, which are all 0 if it has no order.
func (c *checker) ranks(a *Answer) []float64 {
	ranks := make([]float64, len(a.Hosts))
	for i, host := range a.Hosts {
		if report, _, found := c.source(int(host), a.Fingerprints[i], a.At); found && c.query.Rank != nil {
			ranks[i] = c.query.Rank(&report)
		}
	}
	return ranks
}

// checkSpread excuses a sure match only if its key's share, or the whole answer, is full of hosts that were as good.
func (c *checker) checkSpread(a *Answer) {
	taken, ranks := map[string][]float64{}, c.ranks(a)
	for i, host := range a.Hosts {
		key := c.key(host, c.query.Per)
		if taken[key] = append(taken[key], ranks[i]); len(taken[key]) > c.query.MaxPer {
			c.violate(Crowded, a, "%s", key)
		}
	}
	if a.Incomplete {
		return
	}
	for _, h := range c.candidates(a) {
		if !h.sure || c.returnedIn[h.host] == a {
			continue
		}
		beats := func(others []float64) bool { return c.query.Rank != nil && h.worstRank < slices.Max(others) }
		mates := taken[c.key(h.host, c.query.Per)]
		roomInShare := len(mates) < c.query.MaxPer || beats(mates)
		if roomInShare && (!a.LimitReached || beats(ranks)) {
			c.violate(Hidden, a, "%s, with %d for each %s", HostID(int(h.host)), c.query.MaxPer, c.query.Per)
		}
	}
}

func (c *checker) checkAmongBest(a *Answer) {
	if a.Incomplete || len(a.Hosts) == 0 {
		return
	}
	worst, better := slices.Max(c.ranks(a)), 0
	for _, h := range c.candidates(a) {
		if h.sure && h.worstRank < worst {
			better++
		}
	}
	if better >= c.query.AmongBest {
		c.violate(Skipped, a, "%d hosts were better than one of the best %d", better, c.query.AmongBest)
	}
}

// checkNear tells only the asker's site, its region and the rest apart.
func (c *checker) checkNear(a *Answer) {
	distance := func(host int32) int {
		switch site := c.Sites[int(host)%len(c.Sites)]; {
		case site == c.Sites[a.Site]:
			return 0
		case site.Region == c.Sites[a.Site].Region:
			return 1
		}
		return 2
	}
	farthest := 0
	for _, host := range a.Hosts {
		if distance(host) < farthest {
			c.violate(Misordered, a, "%s follows a farther host", HostID(int(host)))
		}
		farthest = max(farthest, distance(host))
	}
	if a.Incomplete {
		return
	}
	for _, h := range c.candidates(a) {
		if h.sure && c.returnedIn[h.host] != a && distance(h.host) < farthest {
			c.violate(Skipped, a, "%s was nearer", HostID(int(h.host)))
		}
	}
}

// checkTotals holds each between the total of the sure matches and that of all that matched at all.
func (c *checker) checkTotals(a *Answer) {
	type bounds struct{ least, most, given Total }
	byKey := map[string]*bounds{}
	of := func(key string) *bounds {
		if byKey[key] == nil {
			byKey[key] = &bounds{}
		}
		return byKey[key]
	}
	for _, h := range c.candidates(a) {
		b := of(c.key(h.host, c.query.GroupBy))
		b.most.Hosts++
		b.most.RAMFree += h.mostRAM
		if h.sure && !a.Incomplete {
			b.least.Hosts++
			b.least.RAMFree += h.leastRAM
		}
	}
	for _, total := range a.Totals {
		of(total.Key).given = total
	}
	for key, b := range byKey {
		countFits := b.least.Hosts <= b.given.Hosts && b.given.Hosts <= b.most.Hosts
		sumFits := b.least.RAMFree <= b.given.RAMFree && b.given.RAMFree <= b.most.RAMFree
		if !countFits || !sumFits {
			c.violate(WrongTotal, a, "%s: %+v", key, *b)
		}
	}
}

// checkCensus is for an answer that has asked every place in its scope.
func (c *checker) checkCensus(a *Answer) {
	all, reporting, dead := 0, 0, 0
	for site := range c.Sites {
		if !c.query.reaches(c.Sites[a.Site], c.Sites[site]) {
			continue
		}
		hosts := (c.Hosts - site + len(c.Sites) - 1) / len(c.Sites)
		all += hosts
		first, end := c.madeBy(site, a.At.Add(-noticed-c.ClockError)), c.madeBy(site, a.At.Add(c.ClockError))
		if c.reportsThroughout(site, first, end, a.At) {
			reporting += hosts
		}
		// The members may have counted as soon as the query began.
		rounds := c.rounds[site][c.madeBy(site, a.Due.Add(-noticed-c.ClockError)):end]
		if len(rounds) == 0 || rounds[0].Mood != Dying {
			continue
		}
		for host := site; host < c.Hosts; host += len(c.Sites) {
			if !slices.ContainsFunc(rounds, func(round Round) bool { return c.Reports(host, round) }) {
				dead++
			}
		}
	}
	given := a.Census
	lacking := given.Silent + given.Unreachable
	if !a.Incomplete && (given.Expected < reporting || given.Expected > all || lacking > 0) {
		c.violate(WrongCensus, a, "%+v in an unflagged answer, of %d hosts", given, all)
	}
	if given.Expected == all && lacking < dead {
		c.violate(WrongCensus, a, "%+v, while %d hosts were dead", given, dead)
	}
}
