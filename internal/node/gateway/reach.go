package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/route"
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
	// The log tells of a way that has been cut, or of renewals that have gone unanswered, for this long.
	logAfter = 2 * time.Second
)

// reach finds out whether the node can get writes through to its sessions' cells, which their renewals
// do not show. Paths fail for a site or a region, so one leader of each region answers for all of them.
type reach struct {
	// cutAt holds when each cell that is cut became so.
	cutAt map[group.ID]time.Time
	// cut is the same set, for any goroutine.
	cut      atomic.Pointer[map[group.ID]bool]
	lookedAt time.Time
	turn     int
	// These say what the log has been told.
	toldCut, toldDeaf bool
}

// watchReach probes, tells the renewer, and returns how soon it should run again at the latest.
func (g *Server) watchReach(sessions []*session, now time.Time) (again time.Duration) {
	r, again := &g.reach, upkeepPeriod
	// A node that has not run has not asked, and cannot blame the way.
	late := !r.lookedAt.IsZero() && now.Sub(r.lookedAt) > upkeepPeriod*3/2
	cutAt, cut := map[group.ID]time.Time{}, map[group.ID]bool{}
	for _, ways := range g.waysByRegion(sessions) {
		best := slices.MaxFunc(ways, func(a, b route.Way) int { return a.ServedAt.Compare(b.ServedAt) })
		silence := now.Sub(best.ServedAt)
		for i, way := range ways {
			// If the fault is that leader's alone, another shows it. They take turns, since each may cost handshakes.
			if silence > worriedAfter && i == r.turn%len(ways) || silence > probeAfter && way.Group == best.Group {
				g.config.Caller.Probe(way.Group)
			}
			// Over a way that loses most packets some probe gets through, and no write does.
			blocked, since := max(silence, way.Unanswered), r.cutAt[way.Group]
			if blocked > cutAfter && (!late || !since.IsZero()) {
				cutAt[way.Group], cut[way.Group] = cmp.Or(since, now), true
			}
			if blocked > worriedAfter && now.Sub(cmp.Or(since, now)) < hopelessAfter {
				again = worriedPeriod
			}
		}
	}
	if !maps.Equal(cutAt, r.cutAt) {
		g.config.Renewals.SetCut(cut)
		r.cut.Store(&cut)
	}
	if r.cutAt, r.lookedAt = cutAt, now; len(sessions) == 0 {
		r.lookedAt = time.Time{}
	}
	r.turn++
	g.logReach(now)
	return again
}

// waysByRegion groups the cells to which sessions are attached by the region that they are led from.
func (g *Server) waysByRegion(sessions []*session) map[string][]route.Way {
	attached := map[group.ID]uint64{}
	for _, s := range sessions {
		if !s.guest.Load() {
			maps.Copy(attached, s.attachments())
		}
	}
	regions := map[string][]route.Way{}
	for _, way := range g.config.Caller.Ways(slices.Sorted(maps.Keys(attached))) {
		if voters, _ := g.config.Caller.Table().Voters(way.Group); len(voters) > 0 {
			region := g.config.Topology().RegionOf(cmp.Or(way.Leader, voters[0]))
			regions[region] = append(regions[region], way)
		}
	}
	return regions
}

func (g *Server) logReach(now time.Time) {
	r := &g.reach
	warn := func(told *bool, cells []group.ID, message string) {
		const mostNamed = 4
		if len(cells) > 0 && !*told {
			g.config.Logger.Warn(message, "cells", fmt.Sprint(cells[:min(len(cells), mostNamed)]))
		}
		*told = len(cells) > 0
	}
	cut := slices.DeleteFunc(slices.Sorted(maps.Keys(r.cutAt)), func(cell group.ID) bool { return now.Sub(r.cutAt[cell]) < logAfter })
	warn(&r.toldCut, cut, "no leader answers over TCP, so controllers cannot keep their leases through this node")
	unheard := slices.DeleteFunc(g.config.Renewals.Unheard(logAfter), func(cell group.ID) bool { return !r.cutAt[cell].IsZero() })
	warn(&r.toldDeaf, unheard, "renewals get no timely answer; check that UDP datagrams pass to and from the peer port")
}
