package gateway

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
)

const (
	// A node asks a leader for a sign of life when it has had none for probeAfter. At worriedAfter it asks
	// every worriedPeriod, and at cutAfter it can get no write through.
	probeAfter    = 1800 * time.Millisecond
	worriedAfter  = 2900 * time.Millisecond
	worriedPeriod = 250 * time.Millisecond
	cutAfter      = 3900 * time.Millisecond
	// Past hopelessAfter, asking once in each upkeep will do.
	hopelessAfter = 15 * time.Second
	// unheardAfter is how long renewals may go unanswered before the log says so.
	unheardAfter = 5 * time.Second
)

// reach finds out whether the node can get writes through to its sessions' cells, which their renewals
// do not show. Paths fail for a site or a region, so one leader of each region answers for all of them.
type reach struct {
	// since is when the node came to need each region, and cut holds the cells that it has given up on.
	since map[string]time.Time
	cut   map[group.ID]bool
	// deaf is whether the log last said that datagrams do not pass.
	deaf bool
}

// watchReach probes, tells the renewer, and returns how soon it should run again at the latest.
func (g *Server) watchReach(sessions []*session, now time.Time) (again time.Duration) {
	r, caller, again := &g.reach, g.config.Caller, upkeepPeriod
	since, cut := map[string]time.Time{}, map[group.ID]bool{}
	for region, cells := range g.cellsByLeader(sessions) {
		if since[region] = r.since[region]; since[region].IsZero() {
			since[region] = now
		}
		best := slices.MaxFunc(cells, func(a, b group.ID) int { return caller.ServedAt(a).Compare(caller.ServedAt(b)) })
		silence := min(now.Sub(since[region]), now.Sub(caller.ServedAt(best)))
		switch {
		case silence > worriedAfter+upkeepPeriod/2:
			for _, cell := range cells {
				if caller.Probe(cell); silence > cutAfter {
					cut[cell] = true
				}
			}
		case silence > probeAfter:
			caller.Probe(best)
		}
		if silence > worriedAfter && silence < hopelessAfter {
			again = worriedPeriod
		}
	}
	if len(cut) > 0 && len(r.cut) == 0 {
		g.config.Logger.Warn("no leader answers over TCP, so this node's controllers will lose their leases if that lasts", "cells", names(maps.Keys(cut)))
	}
	if !maps.Equal(cut, r.cut) {
		g.config.Renewals.SetCut(cut)
	}
	r.since, r.cut = since, cut
	g.logDeafness()
	return again
}

// cellsByLeader groups the cells to which sessions are attached by the region that they are led from.
func (g *Server) cellsByLeader(sessions []*session) map[string][]group.ID {
	attached := map[group.ID]uint64{}
	for _, s := range sessions {
		if !s.guest.Load() {
			maps.Copy(attached, s.attachments())
		}
	}
	regions := map[string][]group.ID{}
	for _, cell := range slices.Sorted(maps.Keys(attached)) {
		if voters, _ := g.config.Caller.Table().Voters(cell); len(voters) > 0 {
			region := g.config.Topology().RegionOf(cmp.Or(g.config.Caller.Leader(cell), voters[0]))
			regions[region] = append(regions[region], cell)
		}
	}
	return regions
}

func (g *Server) logDeafness() {
	unheard := slices.DeleteFunc(g.config.Renewals.Unheard(unheardAfter), func(cell group.ID) bool { return g.reach.cut[cell] })
	if len(unheard) > 0 && !g.reach.deaf {
		g.config.Logger.Warn("renewals get no timely answer; check that UDP datagrams pass to and from the peer port", "cells", names(slices.Values(unheard)))
	}
	g.reach.deaf = len(unheard) > 0
}

// names lists a few cells for the log.
func names(cells iter.Seq[group.ID]) string {
	const most = 4
	sorted := slices.Sorted(cells)
	return fmt.Sprint(sorted[:min(len(sorted), most)])
}
