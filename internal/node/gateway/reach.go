package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/liveness"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/node/threads"
)

const (
	// A node asks a leader for a sign of life when it has had none for probeAfter. At worriedAfter it asks
	// every worriedPeriod, and at cutAfter it can get no write through.
	probeAfter    = 1800 * time.Millisecond
	worriedAfter  = 2900 * time.Millisecond
	worriedPeriod = 250 * time.Millisecond
	cutAfter      = 3900 * time.Millisecond
	// A long TTL leaves less time for that. For its sake a node looks every worriedPeriod and asks at
	// probeSoonAfter, and a way is doubtful at doubtfulAfter. It always asks that soon about late events, since other heirs may be as deaf.
	probeSoonAfter = 600 * time.Millisecond
	doubtfulAfter  = 1800 * time.Millisecond
	// A way whose bytes keep moving has until flowingUntil, which leaves a failover its time.
	flowingUntil = 8 * time.Second
	// The way to a group that has answered within starvedWithin that it is short of processor time is only slow until starvedCutAfter.
	// It stays so while such a group leaves renewals unanswered too, for then the queue is not at one leader.
	starvedWithin   = 6 * time.Second
	starvedCutAfter = 5500 * time.Millisecond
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
	// unwell is what the renewer was last told, for any goroutine.
	unwell atomic.Pointer[map[group.ID]liveness.Way]
	// saving lists the cells in which only slow disks hold up the node's writes, for any goroutine.
	saving   atomic.Pointer[[]group.ID]
	lookedAt time.Time
	// swampedAt is when a starved cell last left renewals unanswered.
	swampedAt time.Time
	turn      int
	// These say what the log has been told.
	toldCut, toldDeaf bool
}

// watchReach probes, tells the renewer, and returns how soon it should run again at the latest.
func (g *Server) watchReach(sessions []*session, now time.Time) (again time.Duration) {
	r, again := &g.reach, upkeepPeriod
	// A node that has not run has not asked, and cannot blame the way.
	late := !r.lookedAt.IsZero() && now.Sub(r.lookedAt) > upkeepPeriod*3/2
	starved := threads.Strain().Starved
	askAfter, pressed := probeAfter, slices.ContainsFunc(sessions, (*session).hasLongTTL)
	if pressed {
		askAfter, again = probeSoonAfter, worriedPeriod
	}
	owing := map[group.ID]bool{}
	for _, s := range sessions {
		s.addOwing(owing, now.Add(-probeSoonAfter))
	}
	cutAt, unwell := map[group.ID]time.Time{}, map[group.ID]liveness.Way{}
	var saving []group.ID
	unheard := g.config.Renewals.Unheard(logAfter)
	for _, ways := range g.waysByRegion(sessions) {
		best := slices.MaxFunc(ways, func(a, b route.Way) int { return a.ServedAt.Compare(b.ServedAt) })
		silence := now.Sub(best.ServedAt)
		for i, way := range ways {
			switch {
			case owing[way.Group] || way.Deaf > 0:
				// An heir that never hears of its records makes no write that could fail.
				g.config.Caller.ProbeFully(way.Group)
			case silence > worriedAfter && i == r.turn%len(ways) || silence > askAfter && way.Group == best.Group:
				// If the fault is that leader's alone, another shows it. They take turns, since each may cost handshakes.
				g.config.Caller.Probe(way.Group)
			}
			if now.Sub(way.SavingAt) < doubtfulAfter {
				saving = append(saving, way.Group)
			}
			if now.Sub(way.StarvedAt) < starvedWithin && slices.Contains(unheard, way.Group) {
				r.swampedAt = now
			}
			since := r.cutAt[way.Group]
			verdict, behind := r.judge(way, best, now, !late || !since.IsZero())
			if verdict == liveness.WayCut && starved {
				verdict = liveness.WaySlow
			}
			if verdict == liveness.WayCut {
				cutAt[way.Group] = cmp.Or(since, now)
			}
			if verdict > liveness.WayDoubtful || verdict == liveness.WayDoubtful && pressed {
				unwell[way.Group] = verdict
			}
			if behind > worriedAfter && now.Sub(cmp.Or(since, now)) < hopelessAfter || way.Relapsed {
				again = worriedPeriod
			}
		}
	}
	r.saving.Store(&saving)
	if told := r.unwell.Load(); told == nil || !maps.Equal(unwell, *told) {
		g.config.Renewals.SetWays(unwell)
		r.unwell.Store(&unwell)
	}
	if r.cutAt, r.lookedAt = cutAt, now; len(sessions) == 0 {
		r.lookedAt = time.Time{}
	}
	r.turn++
	g.logReach(unheard, now)
	return again
}

// judge says how a way fares, and for how long it has been behind. The best is that of its region's leaders.
// It goes only by what waits now: a way that has caught up is well at once.
func (r *reach) judge(way, best route.Way, now time.Time, mayCut bool) (verdict liveness.Way, behind time.Duration) {
	// Over a way that loses most packets some probe gets through, and no write does.
	silence := now.Sub(best.ServedAt)
	blocked := max(silence, way.Unanswered, way.Fruitless, way.Deaf)
	if way.Flows && blocked < flowingUntil {
		blocked = min(blocked, cutAfter)
	}
	behind = max(blocked, way.Unsaved)
	starved := now.Sub(way.StarvedAt) < starvedWithin || silence == blocked && now.Sub(best.StarvedAt) < starvedWithin
	switch {
	case mayCut && blocked > cutAfter && (!starved || blocked > starvedCutAfter && now.Sub(r.swampedAt) > starvedWithin):
		return liveness.WayCut, behind
	case starved && behind > cutAfter, way.Unsaved > cutAfter, way.Relapsed:
		return liveness.WaySlow, behind
	case behind > doubtfulAfter:
		return liveness.WayDoubtful, behind
	}
	return liveness.WayWell, behind
}

func (s *session) ttl() time.Duration { return time.Duration(s.controller.TtlMs) * time.Millisecond }

func (s *session) hasLongTTL() bool { return !s.guest.Load() && s.ttl() > liveness.LongTTL }

// worstWay is that of the cells to which the session is attached, and blocked names those that are not well. Its
// client must know, or its renewals through a neighbour would prove what those through this node do not.
func (s *session) worstWay() (worst liveness.Way, blocked []uint64) {
	if unwell := s.server.reach.unwell.Load(); unwell != nil {
		for cell, way := range *unwell {
			if l := s.links[cell]; l != nil && l.attached() && way.For(s.ttl()) != liveness.WayWell {
				worst, blocked = max(worst, way.For(s.ttl())), append(blocked, s.incarnation.public(cell))
			}
		}
	}
	return worst, blocked
}

// ownWay is what a renewal says of the session's writes, and of which cells. A client calls a cell slow until it sees a
// write saved there, and cannot know that this now waits only for disks.
func (s *session) ownWay(renewal *kestrelv1.RenewRequest) (liveness.Way, []group.ID) {
	way, cells := s.wayOf(renewal), s.cellsOf(renewal)
	if saving := s.server.reach.saving.Load(); saving != nil && way == liveness.WaySlow && len(cells) > 0 && !s.guest.Load() {
		if cells = slices.DeleteFunc(cells, func(cell group.ID) bool { return slices.Contains(*saving, cell) }); len(cells) == 0 {
			way = liveness.WayWell
		}
	}
	return way, cells
}

// wayOf is how the session's writes fare before they reach this node, or at its own if it is a guest here.
func (s *session) wayOf(renewal *kestrelv1.RenewRequest) liveness.Way {
	switch {
	case renewal.Stalled:
	case renewal.Slow:
		return liveness.WaySlow
	case !s.guest.Load() || renewal.NodeWorks:
		return liveness.WayWell
	}
	if threads.Strain().Starved {
		// What has not come may be in its own sockets, so a starved node calls nothing cut.
		return liveness.WaySlow
	}
	return liveness.WayCut
}

// cellsOf lists the cells for which [session.wayOf] holds, or none if it does for all.
func (s *session) cellsOf(renewal *kestrelv1.RenewRequest) (cells []group.ID) {
	if renewal.Stalled || len(renewal.BlockedCells) > maxCarried {
		return nil
	}
	for _, public := range renewal.BlockedCells {
		cell, _ := s.incarnation.cell(public)
		cells = append(cells, cell)
	}
	return cells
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

func (g *Server) logReach(unheard []group.ID, now time.Time) {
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
	unheard = slices.DeleteFunc(unheard, func(cell group.ID) bool { return !r.cutAt[cell].IsZero() })
	warn(&r.toldDeaf, unheard, "renewals get no timely answer; check that UDP datagrams pass to and from the peer port")
}
