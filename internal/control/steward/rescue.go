package steward

import (
	"slices"
	"time"

	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

// lightBurst is the size up to which a cell is copied in a moment, and so is rescued sooner.
const lightBurst = 1 << 20

// light reports whether a group is known to have next to nothing to copy.
func (v *view) light(id group.ID) bool {
	return !id.IsCell() || v.stats[id] != nil && v.bytes(id) <= lightBurst
}

// bytes is about the size of a group's state, as far as it is known.
func (v *view) bytes(id group.ID) (bytes int64) {
	for _, home := range v.stats[id].GetHomes() {
		bytes += int64(burstOf(home))
	}
	return bytes
}

// rescue returns desired voters with one new site if a bare majority of the present ones is left, and
// otherwise nil. One is enough for now, and copying waits for a failover that needs the same links.
func (r *repairer) rescue(v *view, quorum *wire.Quorum) []string {
	id, current := group.ID(quorum.Group), quorum.Desired
	keep := func(site string) bool { return !r.absences.missed(v.now, seat{id, site}) }
	kept := len(slices.DeleteFunc(slices.Clone(current), func(site string) bool { return !keep(site) }))
	if kept == len(current) || kept > len(current)/2+1 || v.leaders[id].FailingOver {
		return nil
	}
	r.scout.explore(v, id)
	var silence time.Duration
	for _, site := range current {
		silence = max(silence, r.absences[seat{id, site}].silence)
	}
	// The lost region's own cells may still be at work, on the machines that would send and take this copy.
	if !v.light(id) && silence < failoverLasts && slices.ContainsFunc(v.surveys, (*wire.Survey).GetBursting) {
		return nil
	}
	// There is no time to probe. A site whose region is up is likely up too, or is soon missed in its turn.
	up := map[string]bool{}
	for _, site := range probe.Able(v.leaders[id]) {
		up[v.staying.RegionOf(site)] = true
	}
	likely := func(site string) bool {
		// An older answer may be from before the loss.
		answers := r.scout.answers(v.now, site) && v.now.Sub(r.scout.sites[site].probed) <= silence/2
		return answers || up[v.staying.RegionOf(site)] && !r.scout.doubts(v.now, site)
	}
	pool := func(region string) *placement.Pool {
		if up[region] {
			return v.undoubted
		}
		return v.answering
	}
	whole := r.replace(v, quorum, pool, keep, likely)
	first := slices.IndexFunc(whole, func(site string) bool { return !slices.Contains(current, site) })
	if first < 0 {
		return nil
	}
	planner := v.planner.From(v.planner.PoolOfOne(whole[first]).Everywhere)
	one := planner.Voters(id, v.home(id), current, v.usable(current, keep, func(site string) bool { return site == whole[first] }))
	if slices.Equal(one, current) {
		// The other absent voter is leaving the fleet, and cannot keep its seat.
		return whole
	}
	return one
}

// reprieve returns the desired voters from before a rescue that is still under way if the voters are all back,
// and otherwise nil. A region that returns has enough to copy, and would soon get its seats back anyway.
func (r *repairer) reprieve(v *view, quorum *wire.Quorum) []string {
	id := group.ID(quorum.Group)
	before, status := r.beforeRescue[id], v.leaders[id]
	if before == nil || !within(probe.Voters(status), before) {
		return nil
	}
	for _, peer := range status.Peers {
		if slices.Contains(before, peer.Site) && (!v.open[peer.Site] || time.Duration(peer.SilentMs)*time.Millisecond >= heardWithin) {
			return nil
		}
	}
	return before
}
