package drill

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/meter"
	"example.com/kestrel/internal/lab/tally"
)

const (
	// lastOnes is how many of the slowest cells and heirs are listed.
	lastOnes = 6
	// A machine is slow if so many per cent of its time are withheld, and full if so few are idle.
	slowPercent, fullPercent = 25, 10
	// An heir had more work if it got so many times the median of records.
	moreWork = 1.5
	// A region inherits if it gets at least this share of the records.
	inheritingShare = 0.01
)

// TimeSpent says where the time of a region's failover went. Its times run from the fault.
type TimeSpent struct {
	Limit  *Limit  `json:"limit,omitempty"`
	Phases []Phase `json:"phases"`
	// Waits are those of the heirs' machines, one after the other.
	Waits []Phase `json:"heirs_waits"`
	// Machines has the calm, and then the time from the burst's start until 90% of the heirs were done.
	From     tally.Millis `json:"from_ms"`
	To       tally.Millis `json:"to_ms"`
	Machines []Split      `json:"machines"`
	// LastCells and LastHeirs have the slowest first.
	LastCells []Straggler `json:"last_cells"`
	LastHeirs []Straggler `json:"last_heirs"`

	charts []chart
}

// Limit is the least write gap that the machines could give: the floor, and then the packets of the burst spread evenly
// over the cores that were idle in the regions that inherit.
type Limit struct {
	Gap            tally.Millis `json:"write_gap_ms"`
	Floor          tally.Millis `json:"floor_ms"`
	SendingSeconds float64      `json:"sending_s"`
	IdleCores      float64      `json:"idle_cores"`
}

// Phase is when half, 90% and all of the lost cells, or of the heirs' machines, had ended something.
type Phase struct {
	Name  string       `json:"name"`
	Count int64        `json:"count"`
	Half  tally.Millis `json:"half_ms"`
	Most  tally.Millis `json:"p90_ms"`
	All   tally.Millis `json:"all_ms"`

	times tally.Durations
}

func newPhase(name string, times tally.Durations) Phase {
	return Phase{name, times.Count(), times.Quantile(0.5), times.Quantile(0.9), times.Quantile(1), times}
}

// Split is what some machines did for a while.
type Split struct {
	Name     string `json:"name"`
	Machines int    `json:"machines"`
	// These are per cent of their cores, and add up to all. Sending is all work outside the drill's processes.
	Nodes    float64 `json:"nodes"`
	Load     float64 `json:"load"`
	Sending  float64 `json:"sending"`
	Disk     float64 `json:"disk"`
	Withheld float64 `json:"withheld"`
	Idle     float64 `json:"idle"`
	// The rest are for the mean machine. So many threads of its nodes and of its load waited for a core,
	// and for this per cent of the time some thread waited for a disk.
	NodesQueued float64 `json:"nodes_queued"`
	LoadQueued  float64 `json:"load_queued"`
	DiskStalled float64 `json:"disk_stalled"`
	MbitIn      float64 `json:"mbit_in_per_s"`
	MbitOut     float64 `json:"mbit_out_per_s"`
	Resent      float64 `json:"segments_resent_per_s"`
}

func (s Split) busy() float64 { return 100 - s.Idle - s.Disk }

// Straggler is a lost cell or an heir's machine that ended late.
type Straggler struct {
	Name      string       `json:"name"`
	Records   int64        `json:"records"`
	LastGrant tally.Millis `json:"last_grant_ms"`
	LastWrite tally.Millis `json:"last_write_ms"`
	// Calm and Burst are of the heir's machine, or of the busiest among the cell's surviving voters.
	Calm  Split  `json:"calm"`
	Burst Split  `json:"burst"`
	Why   string `json:"why"`
}

// timeStudy has what a fleet's machines and its check have recorded.
type timeStudy struct {
	run      check.Run
	machines map[string]machineFigures
	cells    map[string]*cellFigures
	// lostRegion was silenced by the run's first fault, and the burst began so long after that.
	lostRegion string
	burstFrom  tally.Millis
	// floor is the write gap's, or zero if it has none.
	floor tally.Millis

	// These have only the machines that survived.
	hostOf map[string]string
	heirs  map[string]check.Transfer
}

func (s timeStudy) spent() *TimeSpent {
	s.hostOf, s.heirs = map[string]string{}, map[string]check.Transfer{}
	survivors := map[string]bool{}
	for host, machine := range s.machines {
		if machine.Region != s.lostRegion {
			survivors[host] = true
			for _, site := range machine.Sites {
				s.hostOf[site] = host
			}
		}
	}
	voters := map[string]bool{}
	for _, cell := range s.cells {
		for _, host := range s.votersOf(cell) {
			voters[host] = true
		}
		for site, transfer := range cell.Heirs {
			if host := s.hostOf[site]; host != "" {
				s.heirs[host] = s.heirs[host].Plus(transfer)
			}
		}
	}
	if len(s.heirs) == 0 {
		return nil
	}
	var all, voting, inheriting, rest []string
	for _, host := range slices.Sorted(maps.Keys(survivors)) {
		all = append(all, host)
		switch {
		case voters[host]:
			voting = append(voting, host)
		case s.heirs[host].Records > 0:
			inheriting = append(inheriting, host)
		default:
			rest = append(rest, host)
		}
	}
	t := &TimeSpent{From: s.burstFrom}
	t.Phases, t.Waits = s.phases()
	firstWrites := t.Phases[len(t.Phases)-1]
	t.To = s.clip(firstWrites.Most)
	t.Limit = s.limit(all, s.clip(firstWrites.All))
	t.Machines = []Split{s.calm("All, in the calm", all...), s.calm("The lost cells' voters, in the calm", voting...)}
	t.charts = []chart{s.phasesChart(t.Phases, firstWrites.All)}
	for _, kind := range []struct {
		name  string
		hosts []string
	}{{"The lost cells' voters", voting}, {"Other heirs", inheriting}, {"The rest", rest}} {
		if len(kind.hosts) > 0 {
			t.Machines = append(t.Machines, s.burst(kind.name, t.To, kind.hosts...))
			t.charts = append(t.charts, s.splitChart(kind.name, kind.hosts, firstWrites.All))
		}
	}
	t.LastCells, t.LastHeirs = s.lastCells(), s.lastHeirs()
	return t
}

func (s timeStudy) votersOf(cell *cellFigures) (hosts []string) {
	for _, site := range cell.Voters {
		if host := s.hostOf[site]; host != "" {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// first is when a survivor first logged a message about a cell.
func (s timeStudy) first(cell *cellFigures, message string) (at time.Duration, logged bool) {
	at = tally.Never
	for _, m := range cell.Milestones {
		if m.Message == message && s.hostOf[m.Site] != "" {
			at = min(at, m.At.Sub(0))
		}
	}
	return at, at != tally.Never
}

func (s timeStudy) phases() (phases, waits []Phase) {
	var elected, expired, delivered, written, forExpiry, forValues, forSaving tally.Durations
	lastExpiry := map[string]time.Duration{}
	for _, cell := range s.cells {
		if at, logged := s.first(cell, loggedLeader); logged {
			elected.Add(at)
		}
		if at, logged := s.first(cell, loggedExpired); logged {
			expired.Add(at)
			for site := range cell.Heirs {
				lastExpiry[s.hostOf[site]] = max(lastExpiry[s.hostOf[site]], at)
			}
		}
	}
	for host, heir := range s.heirs {
		delivered.Add(heir.GrantGap)
		written.Add(heir.WriteGap)
		expiry := min(lastExpiry[host], heir.GrantGap)
		forExpiry.Add(expiry)
		forValues.Add(heir.GrantGap - expiry)
		if heir.WriteGap == tally.Never {
			forSaving.Add(tally.Never)
		} else {
			forSaving.Add(heir.WriteGap - heir.GrantGap)
		}
	}
	phases = []Phase{
		newPhase("Leader elected", elected), newPhase("Expiry committed", expired),
		newPhase("Values delivered", delivered), newPhase("First writes saved", written),
	}
	waits = []Phase{newPhase("Its cells' expiries", forExpiry), newPhase("Then its last value", forValues), newPhase("Then its last write", forSaving)}
	return phases, waits
}

// after gives the moment that long after the fault.
func (s timeStudy) after(gap tally.Millis) history.Time {
	return s.run.Faults[0].At.Add(time.Duration(gap * tally.Millis(time.Millisecond)))
}

// clip keeps the end of a burst within the machines' readings, and at least one of them from its start.
func (s timeStudy) clip(end tally.Millis) tally.Millis {
	read := min(readFor, s.run.Stop.Sub(s.run.Faults[0].At)) - readingPeriod
	return max(min(end, millis(read)), s.burstFrom+millis(readingPeriod))
}

func (s timeStudy) calm(name string, hosts ...string) Split {
	return s.split(name, s.run.Start, s.after(0), hosts)
}

func (s timeStudy) burst(name string, end tally.Millis, hosts ...string) Split {
	return s.split(name, s.after(s.burstFrom), s.after(s.clip(end)), hosts)
}

// rate adds up what the machines used each second, and counts those that were read.
func (s timeStudy) rate(from, to history.Time, hosts []string) (sum meter.Use, read int) {
	for _, host := range hosts {
		if rate := s.machines[host].Readings.Rate(from, to); rate.Cores > 0 {
			sum, read = sum.Plus(1, rate), read+1
		}
	}
	return sum, read
}

// sending cannot be read by itself. The kernel samples the other kinds at its ticks, so they can add up to more than all.
func sending(u meter.Use) float64 { return max(u.Busy-u.Nodes-u.Load-u.Stolen, 0) }

func (s timeStudy) split(name string, from, to history.Time, hosts []string) Split {
	sum, read := s.rate(from, to, hosts)
	if read == 0 {
		return Split{Name: name}
	}
	percent := func(cores float64) float64 { return hundredths(100 * cores / sum.Cores) }
	each := func(total float64) float64 { return hundredths(total / float64(read)) }
	used := sum.Nodes + sum.Load + sending(sum) + sum.DiskWait + sum.Stolen
	return Split{
		Name: name, Machines: read,
		Nodes: percent(sum.Nodes), Load: percent(sum.Load), Sending: percent(sending(sum)), Disk: percent(sum.DiskWait),
		Withheld: percent(sum.Stolen), Idle: percent(max(sum.Cores-used, 0)),
		NodesQueued: each(sum.NodesQueued), LoadQueued: each(sum.LoadQueued), DiskStalled: each(100 * sum.DiskStalled),
		MbitIn: each(sum.BytesIn * 8e-6), MbitOut: each(sum.BytesOut * 8e-6), Resent: each(sum.Resent),
	}
}

func hundredths(x float64) float64 { return math.Round(100*x) / 100 }

func (s timeStudy) limit(survivors []string, end tally.Millis) *Limit {
	var moved float64
	inherited := map[string]float64{}
	for host, heir := range s.heirs {
		moved += float64(heir.Records)
		inherited[s.machines[host].Region] += float64(heir.Records)
	}
	hosts := slices.DeleteFunc(slices.Clone(survivors), func(host string) bool {
		return inherited[s.machines[host].Region] < inheritingShare*moved
	})
	calm, _ := s.rate(s.run.Start, s.after(0), hosts)
	burst, _ := s.rate(s.after(s.burstFrom), s.after(end), hosts)
	extra := max(sending(burst)-sending(calm), 0) * float64(end-s.burstFrom) / 1000
	idle := calm.Cores - calm.Busy
	if s.floor == 0 || idle <= 0 {
		return nil
	}
	return &Limit{s.floor + tally.Millis(math.Round(1000*extra/idle)), s.floor, hundredths(extra), hundredths(idle)}
}

func (s timeStudy) lastCells() []Straggler {
	totals := map[string]check.Transfer{}
	for id, cell := range s.cells {
		for _, transfer := range cell.Heirs {
			totals[id] = totals[id].Plus(transfer)
		}
	}
	return s.last(totals, func(id string) []string { return s.votersOf(s.cells[id]) })
}

func (s timeStudy) lastHeirs() []Straggler {
	return s.last(s.heirs, func(host string) []string { return []string{host} })
}

// last lists those that ended last, each with the busiest of its machines.
func (s timeStudy) last(totals map[string]check.Transfer, machinesOf func(name string) []string) (found []Straggler) {
	names := slices.Sorted(maps.Keys(totals))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(totals[a].Records, totals[b].Records) })
	usual := float64(totals[names[len(names)/2]].Records)
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(totals[b].WriteGap, totals[a].WriteGap) })
	for _, name := range names[:min(lastOnes, len(names))] {
		total := totals[name]
		late := Straggler{Name: name, Records: total.Records}
		late.LastGrant, late.LastWrite = tally.ToMillis(total.GrantGap.Microseconds()), tally.ToMillis(total.WriteGap.Microseconds())
		for _, host := range machinesOf(name) {
			if burst := s.burst(host, late.LastWrite, host); burst.Machines > 0 && (late.Burst.Machines == 0 || burst.busy() > late.Burst.busy()) {
				late.Calm, late.Burst = s.calm(host, host), burst
			}
		}
		switch {
		case late.Burst.Machines == 0:
			late.Why = "not read"
		case late.Burst.Withheld >= slowPercent:
			late.Why = "a slower machine"
		case float64(total.Records) >= moreWork*usual:
			late.Why = "more work"
		case late.Burst.Idle <= fullPercent:
			late.Why = "a full machine"
		default:
			late.Why = "waited for others"
		}
		found = append(found, late)
	}
	return found
}
