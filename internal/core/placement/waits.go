package placement

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A machine has work on several occasions: in the calm, and after the loss of each region whose cells it votes in.
// With W core-seconds to do at a pace of P cores, all of that work waits W/P seconds. The planner lowers
// the sum of W²/P over all machines and occasions.
//
// Say a lost cell costs a voter 1 core-second. A second such voter on a machine with 0.6 cores to spare adds
// (4-1)/0.6 = 5 to the sum. On an empty machine with 0.3 it adds 3.3, and with 0.1 it adds 10.

const (
	// After the loss of its region a cell costs each surviving voter so many core-seconds, with the kernel's,
	// for each record and each byte of values.
	recordWork, byteWork = 30e-6, 15e-9
	// Its new leader has so many times that.
	successorWork = 1.3
	// A voter on a late machine slows routine writes too, and most of all once its cell has lost others.
	// That counts as this part of the cell's burst, beside leastWork, which even an empty group has.
	followerWork, leaderWork = 0.1, 0.3
	leastWork                = 0.03

	// calmOccasion is the first. The loss of each region follows.
	calmOccasion = 0
	// Sums that differ by less are the same.
	rounding = 1e-9
)

// Knowledge is what has been heard of the fleet. Any of it may be missing.
type Knowledge struct {
	Surveys []*wire.Survey
	// Rooms has each site's disk and memory.
	Rooms map[string]*wire.Echo_Room
}

// waits keeps the sum.
type waits struct {
	fleet     *topology.Topology
	machines  map[string]*machine
	cells     map[group.ID]*wire.Survey_Cell
	occasions map[string]int
	usual     map[string]usual
	// inRegion has the machines of each region that has been looked at.
	inRegion map[string][]*machine
	costs
	// meanRate is the events a second of a mean cell.
	meanRate float64
	rooms    map[string]*wire.Echo_Room
	// keys is the memory that each site's replicas need, once it has them all.
	keys map[string]int64
}

// seat is the load that one voter puts on its machine.
type seat struct {
	// cores is its use in the calm. The others are core-seconds of work: in the calm, and on one occasion.
	cores, calm, burst float64
	occasion           int
}

func (s seat) weight() float64 { return s.calm + s.burst }

// Know gives the planner the sites' and cells' figures. Without them it only counts replicas.
func (p *Planner) Know(k Knowledge) {
	w := p.waits
	*w = waits{fleet: p.fleet, cells: map[group.ID]*wire.Survey_Cell{}, occasions: map[string]int{}, rooms: k.Rooms, keys: map[string]int64{}}
	w.usual, w.inRegion = map[string]usual{}, map[string][]*machine{}
	var reports []*wire.Survey_Site
	for _, survey := range k.Surveys {
		for _, site := range survey.GetSites() {
			if site.Cores > 0 && p.fleet.RegionOf(site.Name) != "" {
				reports = append(reports, site)
			}
		}
		for _, cell := range survey.GetCells() {
			w.cells[group.ID(cell.Group)] = cell
		}
	}
	for _, id := range slices.Sorted(maps.Keys(w.cells)) {
		w.meanRate += float64(w.cells[id].Rate) / float64(len(w.cells))
	}
	w.machines, w.costs = findMachines(reports)
	for i, region := range p.fleet.Regions {
		w.occasions[region.Name] = calmOccasion + 1 + i
	}
	for _, m := range w.machines {
		m.work = make([]float64, len(w.occasions)+1)
	}
	for _, id := range slices.Sorted(maps.Keys(p.placed)) {
		w.count(id, p.placed[id], 1)
	}
}

// Shares says how much the sites that vote in some groups have to do in the calm, counted in followers of a mean cell.
// Each group's leader comes first, and its witness last.
func (p *Planner) Shares(groups iter.Seq2[group.ID, []string]) map[string]float64 {
	shares := map[string]float64{}
	for id, voters := range groups {
		for i, site := range voters {
			if site == group.Witness(voters) {
				shares[site] += witnessShare
			} else {
				shares[site] += p.waits.share(id, i == 0)
			}
		}
	}
	return shares
}

func (w *waits) share(id group.ID, leads bool) float64 {
	rate, share := w.meanRate, 1.0
	if cell := w.cells[id]; cell != nil || !id.IsCell() {
		rate = float64(cell.GetRate())
	}
	if leads {
		share = leaderShare
	}
	return share * (rate + standingRate) / (w.meanRate + standingRate)
}

func (w *waits) known() bool { return len(w.machines) > 0 }

// machinesOf lists those of some regions, each once.
func (w *waits) machinesOf(regions ...string) (machines []*machine) {
	seen := map[*machine]bool{nil: true}
	for _, name := range regions {
		region, _ := w.fleet.Region(name)
		for _, site := range region.Sites {
			if m := w.machines[site.Name]; !seen[m] {
				seen[m], machines = true, append(machines, m)
			}
		}
	}
	return machines
}

// meanMachine returns one with the means of a region's, or nil if none is known.
func (w *waits) meanMachine(region string) *machine {
	if _, listed := w.inRegion[region]; !listed {
		w.inRegion[region] = w.machinesOf(region)
	}
	all := w.inRegion[region]
	if len(all) == 0 {
		return nil
	}
	mean, part := &machine{work: make([]float64, len(w.occasions)+1)}, 1/float64(len(all))
	for _, m := range all {
		mean.available, mean.calm, mean.squares = mean.available+part*m.available, mean.calm+part*m.calm, mean.squares+part*m.squares
		for occasion, work := range m.work {
			mean.work[occasion] += part * work
		}
	}
	return mean
}

// burst is what the loss of a cell's region costs one of its surviving voters.
func (w *waits) burst(id group.ID) float64 {
	return recordWork*float64(w.cells[id].GetRecords()) + byteWork*float64(w.cells[id].GetBytes())
}

// seats lists the load of each of a group's voters. The group's own region is that of the first.
func (w *waits) seats(id group.ID, voters []string) []seat {
	seats := make([]seat, len(voters))
	home, succeeds := Succession(w.fleet, voters)
	burst := w.burst(id)
	for i, site := range voters {
		s := seat{cores: w.share(id, i == 0) * w.followerCores, calm: leastWork + followerWork*burst, occasion: w.occasions[home]}
		switch region := w.fleet.RegionOf(site); {
		case i == 0:
			s.calm = leastWork + leaderWork*burst
		case site == group.Witness(voters):
			s.cores, s.calm = witnessShare*w.followerCores, leastWork
		case region == home || s.occasion == calmOccasion:
		case region == succeeds:
			s.burst, succeeds = successorWork*burst, ""
		default:
			s.burst = burst
		}
		seats[i] = s
	}
	return seats
}

// likelySeat is the load of a further voter in a region.
func (w *waits) likelySeat(id group.ID, region string, voters []string) seat {
	if len(voters) == 0 || w.fleet.RegionOf(voters[0]) == region {
		return w.backupSeat(id, "")
	}
	return w.backupSeat(id, w.fleet.RegionOf(voters[0]))
}

// backupSeat is the load of a follower that outlives a home region, if one is named.
func (w *waits) backupSeat(id group.ID, home string) seat {
	s := seat{cores: w.share(id, false) * w.followerCores, calm: leastWork + followerWork*w.burst(id)}
	if home != "" {
		s.burst, s.occasion = w.burst(id), w.occasions[home]
	}
	return s
}

// count adds a group's voters, or with a step of -1 takes them away. It returns by how much that has changed the sum.
func (w *waits) count(id group.ID, voters []string, step int) (change float64) {
	if w.fleet == nil {
		return 0
	}
	for i, s := range w.seats(id, voters) {
		if voters[i] != group.Witness(voters) {
			w.keys[voters[i]] += int64(step) * w.cells[id].GetKeys()
		}
		if m := w.machines[voters[i]]; m != nil {
			change += m.add(s, float64(step))
		}
	}
	return change
}

// gain is by how much other voters would lower the sum.
func (w *waits) gain(id group.ID, voters, next []string) float64 {
	change := w.count(id, voters, -1) + w.count(id, next, 1)
	w.count(id, next, -1)
	w.count(id, voters, 1)
	return -change
}

// indifferent reports whether a move may be decided by counts: it does not raise the sum, and it stays within one
// machine or goes to one where work hardly waits. A move from a known machine to an unknown one may raise it.
func (w *waits) indifferent(id group.ID, voters, next []string) bool {
	for i, site := range next {
		from, to := w.machines[voters[i]], w.machines[site]
		if from != to && from != nil && (to == nil || w.delay(w.seats(id, next)[i], site) > worthSeconds) {
			return false
		}
	}
	return w.gain(id, voters, next) >= -rounding
}

// squaresWith is the machine's squares with so many more such seats.
func (m *machine) squaresWith(s seat, times float64) float64 {
	grown := func(work, more float64) float64 { return more * (2*work + more) }
	return m.squares + grown(m.work[calmOccasion], times*s.calm) + grown(m.work[s.occasion], times*s.burst)
}

// cost is how much so many more such seats would add to the sum.
func (m *machine) cost(s seat, times float64) float64 {
	return m.squaresWith(s, times)/m.pace(times*s.cores) - m.squares/m.pace(0)
}

func (m *machine) add(s seat, times float64) (change float64) {
	change, m.squares = m.cost(s, times), m.squaresWith(s, times)
	m.calm, m.idle = m.calm+times*s.cores, m.idle-times*s.cores
	m.work[calmOccasion] += times * s.calm
	m.work[s.occasion] += times * s.burst
	return change
}

// delay is what a seat at a site would add to the sum, in seconds for each unit of its work. A site that
// nothing is known of may be down, or have just started. It counts as one core that has half its time to spare.
func (w *waits) delay(s seat, site string) float64 {
	m := w.machines[site]
	if m == nil {
		m = &machine{available: 0.5, work: make([]float64, s.occasion+1)}
	}
	return m.cost(s, 1) / s.weight()
}

// hasTime is false for a site whose machine is known to be full.
func (w *waits) hasTime(site string) bool {
	return w.machines[site] == nil || w.machines[site].hasTime(0)
}

// muchSlower reports whether a site's machine is known to have far less to spare than another's.
func (w *waits) muchSlower(site, than string) bool {
	slow := w.machines[site]
	return slow != nil && worthFactor*slow.pace(0) < cmp.Or(w.machines[than], slow).pace(0)
}
