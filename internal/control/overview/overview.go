// Package overview works out the state of the whole hierarchy from any one node, and what it can
// survive. It asks sites directly and needs no quorum.
package overview

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/mapcache"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

const (
	// In a fleet of more than probeAllBelow sites, only sampledSites of each region are probed.
	probeAllBelow = 100
	sampledSites  = 4
	// How long the groups have to answer: at first, and again once connections are open.
	firstLook  = 2500 * time.Millisecond
	secondLook = 1200 * time.Millisecond
	maxLooks   = 2
	// No further page of a large cell's holdings is asked for after this long.
	holdingsTime = 4 * time.Second
)

// Observer looks at the fleet when asked, and does nothing in between. It is safe for concurrent use.
type Observer struct {
	Site     string
	Topology func() *topology.Topology
	Maps     *mapcache.Client
	Prober   *probe.Prober
	Caller   *route.Caller
	// Obstacles says what holds up a new cluster's founding.
	Obstacles func(context.Context) []string

	looks singleflight.Group
	// beforeStop makes the looks that cannot be shared take turns.
	beforeStop sync.Mutex
}

// survey is everything that one look found.
type survey struct {
	site   string
	atlas  directory.Atlas
	fleet  *topology.Topology
	groups []surveyed
	// firstStats has what cells said at first, which is recent enough for the forecast.
	firstStats map[group.ID]*wire.Stats
	// paths holds how each probed site answered.
	paths     map[string]probe.Paths
	obstacles []string
}

type surveyed struct {
	directory.Placed
	probe.Sighting
	stats *wire.Stats
	// survey is a region quorum's.
	survey *wire.Survey
	// unread says that a directory has a leader, and yet this node could not read its map.
	unread bool
}

// Status looks at the fleet, probing every site of the region if one is named. Calls that overlap
// share one look and its result, which must not be modified.
func (o *Observer) Status(region string) *kestrelv1.StatusResponse {
	status, _, _ := o.looks.Do(region, func() (any, error) {
		return describe(o.look(sample(o.Topology(), region))), nil
	})
	return status.(*kestrelv1.StatusResponse)
}

// look asks every group's leader, and probes the sites.
func (o *Observer) look(sites []string) *survey {
	s := &survey{site: o.Site, atlas: o.Maps.Atlas(), fleet: o.Topology(), paths: map[string]probe.Paths{}}
	started, glance := time.Now(), o.Prober.Glance(s.site, s.fleet, s.atlas)
	var first sync.WaitGroup
	regions := &regionSurveys{prober: o.Prober}
	first.Go(func() { s.groups = o.inspect(glance, regions, s.atlas, sites, firstLook) })
	first.Go(func() { s.obstacles = o.Obstacles(context.Background()) })
	for i, paths := range glance.TryPaths(context.Background(), sites) {
		s.paths[sites[i]] = paths
	}
	first.Wait()
	s.firstStats = map[group.ID]*wire.Stats{}
	for _, g := range s.groups {
		s.firstStats[g.ID] = g.stats
	}
	if o.Maps.Atlas().Root().GetVersion() != s.atlas.Root().GetVersion() {
		// The founding has gone on, or the node has learned that it is long over.
		s.obstacles = nil
	}
	// Waiting for sites that have just fallen silent takes longer than an election, so what the groups said may be old by now.
	again := time.Since(started) > secondLook
	// A look reads the directories. The root may name new regions, and those new cells.
	for range maxLooks {
		atlas := o.Maps.Atlas()
		if !again && slices.EqualFunc(s.groups, atlas.Groups(), func(g surveyed, p directory.Placed) bool { return g.ID == p.ID && g.Creating == p.Creating }) {
			break
		}
		s.atlas, again = atlas, false
		s.groups = o.inspect(glance, regions, s.atlas, sites, secondLook)
	}
	o.askHoldings(s.groups)
	regions.addTo(s.groups)
	s.atlas = o.Maps.Atlas()
	return s
}

// askHoldings has the cells list their lots, now that it is known which prefixes tell them apart.
func (o *Observer) askHoldings(groups []surveyed) {
	var prefixes []string
	for _, g := range groups {
		for _, attached := range g.stats.GetControllers() {
			if attached.TotalCapacity+attached.Room > 0 {
				prefixes = append(prefixes, attached.Controller.GetPrefixes()...)
			}
		}
	}
	prefixes = slices.Compact(slices.Sorted(slices.Values(prefixes)))
	var all sync.WaitGroup
	for _, g := range groups {
		if g.stats.GetRecords() > 0 {
			all.Go(func() {
				readHoldings(g.stats, func(from string) *wire.Stats {
					ctx, cancel := context.WithTimeout(context.Background(), secondLook)
					defer cancel()
					page, _ := o.Caller.Census(ctx, g.ID, g.Status.Leader, &wire.StatsQuery{Holdings: true, HoldingsFrom: from, Prefixes: prefixes})
					return page
				})
			})
		}
	}
	all.Wait()
}

// readHoldings gathers a cell's pages of holdings into its statistics. A page that does not come is nil, and leaves them incomplete.
func readHoldings(stats *wire.Stats, ask func(from string) *wire.Stats) {
	began := time.Now()
	for from := ""; time.Since(began) < holdingsTime; {
		page := ask(from)
		if page == nil || page.HoldingsFrom != from {
			return
		}
		stats.Holdings = append(stats.Holdings, page.Holdings...)
		if page.HoldingsNext == "" {
			// A first page of release 0.7.0 names no next one, even if it is incomplete.
			stats.HoldingsComplete = page.HoldingsComplete || from != ""
			return
		}
		from = page.HoldingsNext
	}
}

func (o *Observer) inspect(glance *probe.Glance, regions *regionSurveys, atlas directory.Atlas, sampled []string, timeout time.Duration) []surveyed {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	placed := atlas.Groups()
	groups := make([]surveyed, len(placed))
	var all sync.WaitGroup
	for i, p := range placed {
		all.Go(func() {
			g := surveyed{Placed: p, Sighting: glance.Inspect(ctx, p.Quorum)}
			if g.Status.GetLeading() {
				all.Go(func() { glance.AskVoters(ctx, g.Sighting, append([]string{o.Site}, sampled...)) })
			}
			if p.ID.IsCell() && g.Status.GetLeading() {
				g.stats, _ = o.Caller.Census(ctx, p.ID, g.Status.Leader, &wire.StatsQuery{Controllers: true, Episodes: shownEpisodes, Quotas: true})
			} else if g.Status.GetLeading() {
				regions.fetch(p.ID, g.Status.Leader)
				_, err := o.Maps.Read(ctx, p.ID)
				g.unread = err != nil
			}
			groups[i] = g
		})
	}
	all.Wait()
	return groups
}

func sample(fleet *topology.Topology, whole string) (sites []string) {
	for _, region := range fleet.Regions {
		stride := 1
		if region.Name != whole && fleet.SiteCount() > probeAllBelow {
			stride = max(1, len(region.Sites)/sampledSites)
		}
		for i := 0; i < len(region.Sites); i += stride {
			sites = append(sites, region.Sites[i].Name)
		}
	}
	return sites
}
