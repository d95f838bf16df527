package drill

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/meter"
	"example.com/kestrel/internal/lab/tally"
)

// In the conductor's directory, these have each machine's figures and readings, and each lost cell's failover.
const machinesFile, cellsFile = "machines.json", "cells.json"

// burstLead is how long before the first grant the burst is taken to begin.
const burstLead = 300 * time.Millisecond

// FleetResult is what a drill across machines adds to a result.
type FleetResult struct {
	Fault    FleetFault `json:"fault"`
	Machines int        `json:"machines"`
	// Absent machines did not come in time, and the others of their regions took their sites.
	Absent []string `json:"absent,omitempty"`
	// FaultTook is from the first machine's beginning the fault until it was in effect on the last.
	FaultTook tally.Millis `json:"fault_took_ms"`
	Clocks    Clocks       `json:"clocks"`
	// PausedSites had their controllers frozen after the recovery. Their records count among those moved.
	PausedSites int `json:"paused_sites,omitempty"`
	// MostResidentMB is the memory of the fullest machine's nodes in the calm, and of the largest load at its end.
	MostResidentMB struct {
		Nodes float64 `json:"nodes"`
		Load  float64 `json:"load"`
	} `json:"most_resident_mb"`
	// The burst is from just before the first grant to the write gap's p99, timed from the fault.
	BurstFrom tally.Millis `json:"burst_from_ms"`
	BurstTo   tally.Millis `json:"burst_to_ms"`
	// Calm is over all machines, and Burst by region.
	Calm  MachinesUse            `json:"calm"`
	Burst map[string]MachinesUse `json:"burst"`
	// Time is missing if no record moved.
	Time *TimeSpent `json:"time,omitempty"`
}

// MachinesUse is what some machines used each second.
type MachinesUse struct {
	Mean meter.Use `json:"mean"`
	// Most has the largest of each figure, and Busiest names the machine that was busy longest.
	Most    meter.Use `json:"most"`
	Busiest string    `json:"busiest"`
	// Extra is what they all used in the whole burst, beyond their calm.
	Extra meter.Use `json:"extra,omitzero"`
}

func (u *MachinesUse) add(host string, rate meter.Use, machines int) {
	if rate.Busy > u.Most.Busy {
		u.Busiest = host
	}
	u.Mean, u.Most = u.Mean.Plus(1/float64(machines), rate), u.Most.Max(rate)
}

func (u MachinesUse) String() string {
	return fmt.Sprintf("%.2f cores busy (nodes %.2f, load %.2f, stolen %.2f), %.0f disk writes/s, %.0f packets/s and %.1f Mbit/s out; at most %.2f (%s), %.0f and %.1f",
		u.Mean.Busy, u.Mean.Nodes, u.Mean.Load, u.Mean.Stolen, u.Mean.DiskWrites, u.Mean.PacketsOut, u.Mean.BytesOut*8/1e6,
		u.Most.Busy, u.Busiest, u.Most.PacketsOut, u.Most.BytesOut*8/1e6)
}

type machineFigures struct {
	Region   string         `json:"region"`
	Sites    []string       `json:"sites"`
	Calm     meter.Use      `json:"calm"`
	Burst    meter.Use      `json:"burst"`
	Readings meter.Readings `json:"readings"`
}

// account adds the machines' figures to the result, and saves each machine's and each lost cell's.
func (c *conductor) account(result *Result, reports map[string]played, milestones []milestone) (err error) {
	study := timeStudy{
		run: c.run, machines: c.weigh(result.summary, reports), cells: c.traceCells(result.summary, result.Rest, milestones), lostRegion: c.plan.regionName(0),
	}
	study.burstFrom = c.figures.BurstFrom
	if stages := result.Breakdown; len(stages) > 0 {
		study.floor = stages[len(stages)-1].Floor
	}
	c.figures.Time, err = tryTimeSpent(study)
	return errors.Join(err, writeJSON(filepath.Join(c.Dir, machinesFile), study.machines), writeJSON(filepath.Join(c.Dir, cellsFile), study.cells))
}

// weigh works out what the machines used, and returns each one's figures.
func (c *conductor) weigh(summary *check.Summary, reports map[string]played) map[string]machineFigures {
	fault := c.run.Faults[0]
	after := func(gap tally.Millis) history.Time {
		return fault.At.Add(time.Duration(min(gap, millis(c.FaultFor)) * tally.Millis(time.Millisecond)))
	}
	from, to := max(fault.At, after(summary.GrantGap.Quantile(0)).Add(-burstLead)), after(summary.WriteGap.Quantile(0.99))
	f := &c.figures
	f.BurstFrom, f.BurstTo, f.Burst = millis(from.Sub(fault.At)), millis(to.Sub(fault.At)), map[string]MachinesUse{}
	machines := map[string]machineFigures{}
	for region, hosts := range c.plan.Machines {
		var burst MachinesUse
		for _, host := range hosts {
			readings := reports[host].Readings
			m := machineFigures{Region: c.plan.regionName(region), Calm: readings.Rate(c.run.Start, fault.At), Burst: readings.Rate(from, to), Readings: readings}
			resident := 0.0
			for site, node := range reports[host].Nodes {
				m.Sites = append(m.Sites, site)
				resident += node.ResidentMB
			}
			f.MostResidentMB.Nodes = max(f.MostResidentMB.Nodes, math.Round(resident))
			f.MostResidentMB.Load = max(f.MostResidentMB.Load, math.Round(reports[host].LoadResidentMB))
			machines[host] = m
			f.Calm.add(host, m.Calm, f.Machines)
			burst.add(host, m.Burst, len(hosts))
			burst.Extra = burst.Extra.Plus(to.Sub(from).Seconds(), m.Burst.Plus(-1, m.Calm))
		}
		if region > 0 {
			f.Burst[c.plan.regionName(region)] = burst
		}
	}
	return machines
}

type cellFigures struct {
	Voters     []string    `json:"voters"`
	Milestones []milestone `json:"milestones"`
	// Heirs has what each site inherited from the cell's sites.
	Heirs map[string]check.Transfer `json:"heirs"`
}

// traceCells says how each lost cell failed over, with times from the fault.
func (c *conductor) traceCells(summary *check.Summary, rest *Rest, milestones []milestone) map[string]*cellFigures {
	fault, cells := c.run.Faults[0], map[string]*cellFigures{}
	for _, owner := range fault.Silenced {
		cell := c.plan.cellOf[c.plan.fleet[owner].Name]
		figures := cmp.Or(cells[cell.ID.String()], &cellFigures{Voters: rest.votersOf(cell), Heirs: map[string]check.Transfer{}})
		cells[cell.ID.String()] = figures
		for heir, transfer := range summary.Transfers[owner] {
			name := c.plan.fleet[heir].Name
			figures.Heirs[name] = figures.Heirs[name].Plus(transfer)
		}
	}
	for _, m := range milestones {
		if figures := cells[m.Cell]; figures != nil && m.At > fault.At && m.At < fault.Healed {
			m.At -= fault.At
			figures.Milestones = append(figures.Milestones, m)
		}
	}
	return cells
}

func (c *conductor) usage(reports map[string]played) *Usage {
	u, nodes := &Usage{Seconds: c.Calm.Seconds()}, map[string]nodeUsage{}
	for _, report := range reports {
		u.LoadCPUSeconds += report.Readings.Between(c.run.Start, c.run.CalmUntil()).Load
		for site, node := range report.Nodes {
			nodes[site] = node
		}
	}
	u.addNodes(c.plan.layout, nodes)
	return u
}

func (f *FleetResult) timeSpent() *TimeSpent {
	if f == nil {
		return nil
	}
	return f.Time
}

func (f *FleetResult) rows() []Row {
	if f == nil {
		return nil
	}
	rows := []Row{
		{"Machines", fmt.Sprintf("%d; clocks %v apart and corrected, drifting %v; the fault (%s) took %v",
			f.Machines, f.Clocks.Apart, f.Clocks.Drift, f.Fault, f.FaultTook)},
		{"  each in the calm", f.Calm.String()},
		{"  memory at most", fmt.Sprintf("%v MB of nodes, %v MB of load", f.MostResidentMB.Nodes, f.MostResidentMB.Load)},
		{"  the burst", fmt.Sprintf("from %v to %v", f.BurstFrom, f.BurstTo)},
	}
	for region := 1; region <= len(f.Burst); region++ {
		name := launch.RegionName(region)
		burst := f.Burst[name]
		rows = append(rows, Row{"  each of " + name + " in it", burst.String()}, Row{"  all of " + name + ", beyond the calm", fmt.Sprintf(
			"%.1f core-seconds (nodes %.1f, load %.1f), %.0f packets and %.0f MB out, %.0f segments resent",
			burst.Extra.Busy, burst.Extra.Nodes, burst.Extra.Load, burst.Extra.PacketsOut, burst.Extra.BytesOut/1e6, burst.Extra.Resent)})
	}
	if f.PausedSites > 0 {
		rows = append(rows, Row{"  paused", fmt.Sprintf("the controllers of %d sites, for %v", f.PausedSites, longPause)})
	}
	if len(f.Absent) > 0 {
		rows = append(rows, Row{"  absent", strings.Join(f.Absent, ", ")})
	}
	return rows
}
