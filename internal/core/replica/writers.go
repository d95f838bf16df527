package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// A group is led from where its writes are quickest: the way from their regions to the leader, and from that to a majority.
// The best-ranked voter that is within a fifth of the quickest place should lead, and any other may until it is a third slower.
// So the leadership moves only for a clear gain. A load that swings across both marks would still move it to and fro, so it
// goes to a worse-ranked voter only for a gain that lasts. It goes at once to a region that sends most commands, unless it has lately left before.
//
// Say all regions are 100 ms apart, A has the best-ranked voter, and only A and B write. A leader in A leaves once B sends
// over 71% of the commands, which then take 171 ms on average and could take 129. It returns once B sends under 64%.

const (
	// At the end of each countPeriod the counts lose one part in fadeShare. That makes a window of about half a minute.
	fadeShare = 7
	// What the window lacks of so many commands is credited to the best-ranked voter's region, so a quiet group is led from there.
	quietCommands = 90
	// A successor is told of so many regions, which fit in any heartbeat.
	toldRegions = 6
)

// writers is where a group's commands have lately come from. A leader that hands over passes it on, or the next one
// would judge by its first seconds, and might hand back.
type writers struct {
	commands map[string]uint32
	// at is when they were last faded, or passed on.
	at time.Duration
}

// countWriter notes where a command came from. A drained site's writers are about to leave.
func (r *Replica) countWriter(site string, command []byte) {
	if attended, ok := r.machine.(Attended); ok && attended.Incidental(command) {
		return
	}
	if r.countOperations(site, command); r.Drained(site) {
		return
	}
	if r.writers.commands == nil {
		r.writers.commands = map[string]uint32{}
	}
	r.writers.commands[r.Geography.RegionOf(site)]++
}

// fade ages the counts by the periods that have passed.
func (w *writers) fade(now time.Duration) {
	for ; len(w.commands) > 0 && now-w.at >= countPeriod; w.at += countPeriod {
		for region, count := range w.commands {
			w.commands[region] = count - (count+fadeShare-1)/fadeShare
		}
		maps.DeleteFunc(w.commands, func(_ string, count uint32) bool { return count == 0 })
	}
	if len(w.commands) == 0 {
		w.at = now
	}
}

// describeWriters fills in a heartbeat for a peer that is about to take over.
func (r *Replica) describeWriters(heartbeat *wire.Heartbeat, p *peer) {
	if !heartbeat.Leading || p.Site != r.steering.successor || r.now >= p.waitsUntil {
		return
	}
	commands := r.writers.commands
	regions := slices.SortedFunc(maps.Keys(commands), func(a, b string) int { return cmp.Or(cmp.Compare(commands[b], commands[a]), cmp.Compare(a, b)) })
	for _, region := range regions[:min(len(regions), toldRegions)] {
		heartbeat.Writers = append(heartbeat.Writers, &wire.Heartbeat_Writers{Region: region, Commands: commands[region]})
	}
}

func (r *Replica) learnWriters(heartbeat *wire.Heartbeat) {
	if len(heartbeat.Writers) == 0 {
		return
	}
	r.writers = writers{commands: map[string]uint32{}, at: r.now}
	for _, each := range heartbeat.Writers {
		r.writers.commands[each.Region] = each.Commands
	}
}

// followWriters moves the leadership to where it belongs. Any site in service comes before a drained one, wherever the writers are.
func (r *Replica) followWriters() {
	m, slowerSince := r.membership, r.steering.slowerSince
	r.steering.slowerSince = 0
	sites := slices.DeleteFunc(slices.Clone(m.VoterSites), func(site string) bool { return site != r.Site && !r.leadsAsWell(site) })
	if slices.ContainsFunc(sites, func(site string) bool { return !r.Drained(site) }) {
		sites = slices.DeleteFunc(sites, r.Drained)
	}
	if len(sites) == 0 {
		return
	}
	slices.SortStableFunc(sites, func(a, b string) int { return m.Rank(a) - m.Rank(b) })
	times := make([]time.Duration, len(sites))
	for i, site := range sites {
		times[i] = r.writeTimeAt(site, sites[0])
	}
	least := slices.Min(times)
	best := slices.IndexFunc(times, func(total time.Duration) bool { return total <= least+least/5 })
	switch own := slices.Index(sites, r.Site); {
	case own == best:
		return
	case own < 0:
	case own < best:
		if times[own] <= least+least/3 {
			return
		}
		r.steering.slowerSince = cmp.Or(slowerSince, r.now)
		drawn := 2*int(r.writers.commands[r.Geography.RegionOf(sites[best])]) > r.writers.total() && r.now >= r.waryUntil
		if !drawn && r.now-r.steering.slowerSince < gainLasts {
			return
		}
		r.waryUntil = r.now + waryFor
	case r.sameRegion(sites[best], r.Site) && r.writers.total() >= quietCommands:
		// No write would be quicker, and all would pause.
		return
	}
	r.handOver(soundFor, func(site string) bool { return site == sites[best] })
}

// leadsAsWell reports whether nothing but its place speaks against another voter.
func (r *Replica) leadsAsWell(site string) bool {
	if !r.couldTakeOver(site, soundFor) || r.detector.MoreMissed(site) > 0 || r.leadsSlowly(r.peer(site)) {
		return false
	}
	if r.Drained(r.Site) && !r.Drained(site) {
		return true
	}
	return r.membership.Desires(site) && !r.peer(site).Heartbeat.Starved
}

func (w *writers) total() (total int) {
	for _, count := range w.commands {
		total += int(count)
	}
	return total
}

// writeTimeAt is how long the window's commands would take in all with the leader at a site. Home is the best-ranked voter.
func (r *Replica) writeTimeAt(leader, home string) time.Duration {
	here := r.Geography.RegionOf(leader)
	tripTo := func(region string) time.Duration {
		if region == here {
			return 0
		}
		// The topology may give none.
		return max(r.Geography.RoundTrip(here, region), time.Millisecond)
	}
	var trips []time.Duration
	for _, site := range r.membership.VoterSites {
		if p := r.peer(site); site == r.Site || p != nil && p.Heard() {
			trips = append(trips, tripTo(r.Geography.RegionOf(site)))
		}
	}
	slices.Sort(trips)
	commit := trips[min(len(r.membership.VoterSites)/2, len(trips)-1)]
	total := time.Duration(max(quietCommands-r.writers.total(), 0)) * (tripTo(r.Geography.RegionOf(home)) + commit)
	for region, count := range r.writers.commands {
		total += time.Duration(count) * (tripTo(region) + commit)
	}
	return total
}
