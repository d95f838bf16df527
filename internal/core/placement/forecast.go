package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
)

const (
	// An heir's machine works so many times as long on a record as one of its voters' does.
	heirWork = 3.5
	// recordWork and byteWork are those of machines with slow cores and dear packets, where an event costs the
	// whole fleet dearEvent core-seconds in the calm. Where events are cheaper so is a failover, down to cheapest times as much.
	dearEvent, cheapest = 540e-6, 0.25
	// A site at rest costs as much as so many events a second.
	siteRate = 100
	// A machine is full once usableShare of its time is used. The calm's work goes on through a failover, and is stirred times as
	// dear then, since all nodes look for the lost ones. A full machine yields only yieldedShare of itself to the burst.
	usableShare, stirred, yieldedShare = 0.85, 1.22, 0.1
)

// Resource is something that a fleet can be short of.
type Resource int

// The resources. Timers stands for none.
const (
	Timers Resource = iota
	Processor
	Link
	Memory
	Disk
)

// Forecast is what the loss of a region would ask of the others.
type Forecast struct {
	// Gap is about how long it would take until the last record had been written by its heir.
	Gap time.Duration
	// Limit is what sets that time: at the machine of a Site, or in the heirs' whole Region.
	Limit        Resource
	Site, Region string
	// Lacking is what the others lack to carry on for good: cores, or bytes.
	Lacking map[Resource]float64
	// Unknown counts the cells that were left out. Crowded has the needed voters whose machines have nothing to spare. Such a
	// machine's work also grows with its lateness, which no figure of the calm shows. With either, Gap is only the least.
	Unknown int
	Crowded []string
}

// Forecast works out the loss of a region whose controllers hold so many records in each cell. It
// returns nil if they hold none, or if too little is known of all those cells or their voters.
func (p *Planner) Forecast(lost string, held map[group.ID]uint64) *Forecast {
	w := p.waits
	if !w.known() || len(held) == 0 {
		return nil
	}
	l, unknown := newLoss(p, lost), 0
	for _, id := range slices.Sorted(maps.Keys(held)) {
		if !l.add(id, held[id]) {
			unknown++
		}
	}
	if unknown == len(held) {
		return nil
	}
	f := &Forecast{Lacking: l.lacking(), Unknown: unknown}
	burst := l.slowestCell(f)
	for _, region := range slices.Sorted(maps.Keys(l.inherited)) {
		if took := l.heirsTime(region); took > burst {
			burst, f.Limit, f.Site, f.Region = took, Processor, "", region
		}
	}
	// The heirs get their grants when the owners' leases are surely over, and their first writes then take a commit.
	timers := p.fleet.Settings.SessionTTL() + l.roundTrip
	if f.Gap = timers + time.Duration(burst*float64(time.Second)); f.Gap < timers+timers/4 {
		f.Limit, f.Site, f.Region, f.Crowded = Timers, "", "", nil
	}
	return f
}

// loss gathers the burst that follows one region's.
type loss struct {
	*Planner
	lost string
	// scale is how dear work is here.
	scale float64
	// freed is the cores that the lost sites leave to others on their machines.
	freed map[*machine]float64
	// work is in core-seconds and bytes what a link must carry, for each machine's voters. Inherited is the work of each region's heirs.
	work, bytes map[*machine]float64
	inherited   map[string]float64
	// survivors has each cell's, the next leader first, and needed how many of them a commit takes.
	survivors [][]string
	needed    []int
	roundTrip time.Duration
}

func newLoss(p *Planner, lost string) *loss {
	w := p.waits
	l := &loss{
		Planner: p, lost: lost, inherited: map[string]float64{},
		freed: map[*machine]float64{}, work: map[*machine]float64{}, bytes: map[*machine]float64{},
	}
	shares, cores := p.Shares(maps.All(p.placed)), 0.0
	for site := range p.fleet.Sites() {
		if m := w.machines[site.Name]; m != nil {
			used := w.siteWith(shares[site.Name])
			if cores += used; site.Region == lost {
				l.freed[m] += used
			}
		}
	}
	rate := (w.meanRate+standingRate)*float64(len(w.cells)) + siteRate*float64(len(w.machines))
	l.scale = min(max(cores/rate/dearEvent, cheapest), 1)
	return l
}

// add counts one cell's part, and reports whether it could.
func (l *loss) add(id group.ID, held uint64) bool {
	w, voters := l.waits, group.Full(l.placed[id])
	survivors := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return l.fleet.RegionOf(site) == l.lost })
	needed := len(voters)/2 + 1
	if w.cells[id] == nil || len(survivors) < needed || slices.ContainsFunc(survivors, func(site string) bool { return w.machines[site] == nil }) {
		return false
	}
	part := float64(held) / float64(max(w.cells[id].Records, held))
	burst, heirs := l.scale*part*w.burst(id), l.fleet.RegionOf(survivors[0])
	var trips []time.Duration
	for _, site := range survivors {
		l.work[w.machines[site]] += burst
		l.bytes[w.machines[site]] += part * float64(w.cells[id].Bytes)
		trips = append(trips, l.fleet.RoundTrip(heirs, l.fleet.RegionOf(site)))
	}
	l.work[w.machines[survivors[0]]] += (successorWork - 1) * burst
	l.inherited[heirs] += heirWork * burst
	slices.Sort(trips)
	l.survivors, l.needed, l.roundTrip = append(l.survivors, survivors), append(l.needed, needed), max(l.roundTrip, trips[needed-1])
	return true
}

// spare is the cores that a machine leaves idle in a failover, without the burst.
func (l *loss) spare(m *machine) float64 {
	return max(usableShare*m.available-stirred*(m.calm-l.freed[m]), 0)
}

// pace is the cores that it has for the burst.
func (l *loss) pace(m *machine) float64 { return l.spare(m) + yieldedShare*m.available }

// heirsOn adds up the work of the heirs on a machine, if each region's is shared evenly among its sites.
func (l *loss) heirsOn() map[*machine]float64 {
	work := map[*machine]float64{}
	for _, name := range slices.Sorted(maps.Keys(l.inherited)) {
		region, _ := l.fleet.Region(name)
		for _, site := range region.Sites {
			work[l.waits.machines[site.Name]] += l.inherited[name] / float64(len(region.Sites))
		}
	}
	return work
}

// slowestCell returns the seconds that the last cell's voters need, and names the one that it waits for and those that are crowded.
func (l *loss) slowestCell(f *Forecast) (longest float64) {
	heirs := l.heirsOn()
	timeAt := func(site string) (float64, Resource) {
		m := l.waits.machines[site]
		computing := (l.work[m] + heirs[m]) / l.pace(m)
		if m.link > 0 && l.bytes[m]/m.link > computing {
			return l.bytes[m] / m.link, Link
		}
		return computing, Processor
	}
	bySpeed := func(a, b string) int {
		first, _ := timeAt(a)
		second, _ := timeAt(b)
		return cmp.Compare(first, second)
	}
	for i, survivors := range l.survivors {
		quickest := slices.SortedStableFunc(slices.Values(survivors), bySpeed)
		site := slices.MaxFunc([]string{survivors[0], quickest[l.needed[i]-1]}, bySpeed)
		if took, limit := timeAt(site); took > longest {
			longest, f.Limit, f.Site = took, limit, site
		}
		for _, site := range quickest[:l.needed[i]] {
			if l.spare(l.waits.machines[site]) == 0 && !slices.Contains(f.Crowded, site) {
				f.Crowded = append(f.Crowded, site)
			}
		}
	}
	return longest
}

// heirsTime is the seconds that a region needs for its heirs and voters, if the quick machines take more of the records.
func (l *loss) heirsTime(region string) float64 {
	work, pace := l.inherited[region], 0.0
	for _, m := range l.waits.machinesOf(region) {
		work, pace = work+l.work[m], pace+l.pace(m)
	}
	return work / pace
}

// lacking says what the regions that inherit lack for the lost one's load, and all others for its replicas.
func (l *loss) lacking() map[Resource]float64 {
	w, lacks := l.waits, map[Resource]float64{}
	for _, m := range l.waits.machinesOf(l.lost) {
		lacks[Processor] += l.freed[m]
	}
	var helpers []string
	for _, survivors := range l.survivors {
		for _, site := range survivors {
			helpers = append(helpers, l.fleet.RegionOf(site))
		}
	}
	for _, m := range l.waits.machinesOf(slices.Compact(slices.Sorted(slices.Values(helpers)))...) {
		lacks[Processor] -= max(m.available-m.calm+l.freed[m], 0)
	}
	// With fewer regions left, no voter is replaced: each has all that it may.
	if len(l.started) > 3 {
		l.addReplicas(lacks)
	}
	if w.siteCores == 0 {
		delete(lacks, Processor)
	}
	maps.DeleteFunc(lacks, func(_ Resource, amount float64) bool { return amount <= rounding })
	return lacks
}

func (l *loss) addReplicas(lacks map[Resource]float64) {
	w := l.waits
	for id, voters := range l.placed {
		for _, site := range group.Full(voters) {
			if l.fleet.RegionOf(site) == l.lost {
				lacks[Memory], lacks[Disk] = lacks[Memory]+float64(w.cells[id].GetKeys()), lacks[Disk]+float64(w.cells[id].GetBytes())
			}
		}
	}
	for site := range l.fleet.Sites() {
		if room := w.rooms[site.Name]; site.Region != l.lost {
			lacks[Memory] -= max(tightKeys*float64(room.GetKeysLimit())-float64(w.keysAt(site.Name)), 0)
			lacks[Disk] -= float64(max(room.GetFree()-room.GetReserve(), 0))
		}
	}
}
