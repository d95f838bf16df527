package searchcheck

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Scope is where a query looks, relative to the site that asks it.
type Scope uint8

// The scopes.
const (
	Fleet Scope = iota
	OwnRegion
	OwnSite
)

// The classes of query, which have their own latency figures.
const (
	// Broad queries have a limit that a region of some thousand hosts meets alone.
	Broad     = "broad"
	Rare      = "rare"
	Ordered   = "ordered"
	FleetWide = "fleet_wide"
	// Near queries trust near clocks, and Placing ones spread, choose or add up.
	Near    = "near_clocks"
	Placing = "placing"
)

// Query is one of the mix.
type Query struct {
	Class string
	// Weight is the query's share in thousandths.
	Weight  int
	Where   string
	Matches func(*Report) bool
	Scope   Scope
	Limit   int
	MaxAge  time.Duration
	Count   bool
	// Spares lists the default ranges that cannot hold a match. No group within one may be pulled.
	Spares []string

	OrderBy    string
	Descending bool
	// Rank rises along an ordered answer.
	Rank func(*Report) float64

	// Near is of the site that asks. A query with GroupBy also has Count, and adds up ram_free.
	NearClocks, Near  bool
	Per, GroupBy      string
	MaxPer, AmongBest int
}

// Mix is all the queries that a workload may ask.
var Mix = slices.Concat(usual, placing)

// usual queries are 70% broad, 18% rare, 6% ordered and 6% fleet-wide.
var usual = []Query{
	{
		Class: Broad, Weight: 300, Limit: 100, Where: "cpu < 50% and ram_free > 4GB",
		Spares:  []string{"cpu >=50%", "cpu 50%-75%", "cpu >=75%"},
		Matches: func(r *Report) bool { return r.CPU < 50 && r.RAMFree > 4e9 },
	},
	{
		Class: Broad, Weight: 200, Limit: 100, Where: "ram_free >= 16 GiB AND arch = amd64",
		Spares:  []string{"ram_free <16GiB", "ram_free <4GiB", "ram_free 4GiB-16GiB"},
		Matches: func(r *Report) bool { return r.RAMFree >= 16*GiB && r.Arch == "amd64" },
	},
	{
		Class: Broad, Weight: 170, Limit: 10, Where: "disk_free > 300GiB and tier not in (core, metro)",
		Spares:  []string{"disk_free <256GiB"},
		Matches: func(r *Report) bool { return r.DiskFree > 300*GiB && r.Tier == "edge" },
	},
	{
		Class: Broad, Weight: 30, Limit: 10, MaxAge: 3 * time.Second, Where: "not (cpu >= 25 or exists gpu)",
		Spares:  []string{"cpu >=50%", "cpu 25%-50%", "cpu 50%-75%", "cpu >=75%"},
		Matches: func(r *Report) bool { return r.CPU < 25 && r.GPU == "" },
	},
	{
		Class: Rare, Weight: 50, Where: "cpu > 90 and ram_free < 1.2GiB and arch = arm64",
		Spares: []string{
			"cpu <50%", "ram_free >=16GiB",
			"cpu <25%", "cpu 25%-50%", "cpu 50%-75%", "ram_free 4GiB-16GiB", "ram_free 16GiB-64GiB", "ram_free >=64GiB",
		},
		Matches: func(r *Report) bool { return r.CPU > 90 && r.RAMFree < 1.2*GiB && r.Arch == "arm64" },
	},
	{
		// Flapping hosts match this with every report, from either side of an edge.
		Class: Rare, Weight: 60, Scope: OwnRegion, Where: "45 <= cpu < 55 and tier = core",
		Spares:  []string{"cpu <25%", "cpu >=75%"},
		Matches: func(r *Report) bool { return 45 <= r.CPU && r.CPU < 55 && r.Tier == "core" },
	},
	{
		Class: Rare, Weight: 60, Scope: OwnSite, Where: "cpu <= 100",
		Matches: func(*Report) bool { return true },
	},
	{
		Class: Rare, Weight: 10, Scope: OwnRegion, Count: true, Where: "gpu exists or (arch = arm64 and tier = core)",
		Matches: func(r *Report) bool { return r.GPU != "" || r.Arch == "arm64" && r.Tier == "core" },
	},
	{
		Class: Ordered, Weight: 30, Limit: 10, Where: "cpu < 50", OrderBy: "ram_free", Descending: true,
		Spares:  []string{"cpu >=50%", "cpu 50%-75%", "cpu >=75%"},
		Matches: func(r *Report) bool { return r.CPU < 50 }, Rank: func(r *Report) float64 { return -r.RAMFree },
	},
	{
		Class: Ordered, Weight: 30, Limit: 20, Scope: OwnRegion, Where: "ram_free > 8GiB", OrderBy: "cpu",
		Spares:  []string{"ram_free <4GiB"},
		Matches: func(r *Report) bool { return r.RAMFree > 8*GiB }, Rank: func(r *Report) float64 { return r.CPU },
	},
	{
		Class: FleetWide, Weight: 40, Limit: 1000, Where: "gpus >= 2 and ram_free > 16GiB",
		Spares:  []string{"ram_free <16GiB", "ram_free <4GiB", "ram_free 4GiB-16GiB"},
		Matches: func(r *Report) bool { return r.GPUs >= 2 && r.RAMFree > 16*GiB },
	},
	{
		Class: FleetWide, Weight: 20, Limit: 1000, Where: "cpu between 30 and 70 and arch != amd64 and tier in (core)",
		Spares:  []string{"cpu <25%", "cpu >=75%"},
		Matches: func(r *Report) bool { return 30 <= r.CPU && r.CPU <= 70 && r.Arch != "amd64" && r.Tier == "core" },
	},
}

// Draw picks a query of the mix by weight.
func Draw(random *rand.Rand) int {
	for draw, index := random.IntN(1000), 0; ; index++ {
		if draw -= Mix[index].Weight; draw < 0 {
			return index
		}
	}
}

// Places returns the scope of a query that a site asks, as lists of sites and of regions.
func (q *Query) Places(asker Site) (sites, regions []string) {
	switch q.Scope {
	case OwnSite:
		return []string{asker.Name}, nil
	case OwnRegion:
		return nil, []string{asker.Region}
	}
	return nil, nil
}

// NearSite returns the site whose hosts come first, or none.
func (q *Query) NearSite(asker Site) string {
	if q.Near {
		return asker.Name
	}
	return ""
}

// Sum returns the attributes that the query adds up.
func (q *Query) Sum() []string {
	if q.GroupBy != "" {
		return []string{"ram_free"}
	}
	return nil
}

func (q *Query) reaches(asker, site Site) bool {
	return q.Scope == Fleet || q.Scope == OwnRegion && site.Region == asker.Region || site == asker
}
