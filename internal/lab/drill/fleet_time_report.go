package drill

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/tally"
)

// plotLead is how much of the calm a plot of the failover shows, and plotTail how much of the time after its end.
const plotLead, plotTail = time.Second, 2 * time.Second

// tryTimeSpent returns only figures that can be printed. A run on hundreds of machines must not lose its verdict to its table.
func tryTimeSpent(s timeStudy) (spent *TimeSpent, err error) {
	defer func() {
		if failure := recover(); failure != nil {
			spent, err = nil, fmt.Errorf("%v", failure)
		}
	}()
	spent = s.spent()
	spent.tables(tally.Spread{})
	if _, err := json.Marshal(spent); err != nil {
		return nil, err
	}
	return spent, nil
}

// table has its heads in the first row.
type table struct {
	title string
	rows  [][]string
}

func (t *table) add(format string, args ...any) {
	t.rows = append(t.rows, strings.Split(fmt.Sprintf(format, args...), "\t"))
}

// print writes Markdown, for the journal.
func (t table) print(out io.Writer) error {
	columns := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprintf(columns, "\n%s\n\n", t.title)
	for i, row := range t.rows {
		fmt.Fprintf(columns, "| %s\t|\n", strings.Join(row, "\t| "))
		if i == 0 {
			fmt.Fprintf(columns, "%s|\n", strings.Repeat("| ---\t", len(row)))
		}
	}
	return columns.Flush()
}

func (t *TimeSpent) tables(writeGap tally.Spread) []table {
	if t == nil {
		return nil
	}
	took := fmt.Sprintf("Where the time went. The write gap was %v at p99.", writeGap.P99)
	if l := t.Limit; l != nil {
		took += fmt.Sprintf(" Its limit is %v: %v of timers and round trips, and the burst's %.1f core-seconds of sending over %.1f idle cores.",
			l.Gap, l.Floor, l.SendingSeconds, l.IdleCores)
	}
	machines := table{title: fmt.Sprintf("What the machines did from %v to %v, in per cent of their cores, and what the mean one's threads waited for.", t.From, t.To)}
	machines.add("Machines\tNodes\tLoad\tSending\tDisk\tWithheld\tIdle\tThreads queued for a core: nodes / load\tA disk stalls some, %%\tMbit/s in / out\tSegments resent a second")
	for _, s := range t.Machines {
		machines.add("%s (%d)\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\t%.2f / %.2f\t%.0f\t%.0f / %.0f\t%.0f",
			s.Name, s.Machines, s.Nodes, s.Load, s.Sending, s.Disk, s.Withheld, s.Idle, s.NodesQueued, s.LoadQueued, s.DiskStalled, s.MbitIn, s.MbitOut, s.Resent)
	}
	return []table{
		phasesTable(took, "Phase (lost cells, then heirs' machines)", t.Phases),
		phasesTable("How long an heir's machine waited for each thing.", "Waiting for", t.Waits),
		machines,
		lastTable("The last cells, each with its busiest surviving voter.", "Cell", t.LastCells),
		lastTable("The last heirs.", "Heir", t.LastHeirs),
	}
}

func phasesTable(title, head string, phases []Phase) table {
	t := table{title: title}
	t.add("%s\tHalf\t90%%\tAll", head)
	for _, p := range phases {
		if p.Count > 0 {
			t.add("%s (%d)\t%v\t%v\t%v", p.Name, p.Count, p.Half, p.Most, p.All)
		}
	}
	return t
}

func lastTable(title, head string, last []Straggler) table {
	t := table{title: title}
	t.add("%s\tRecords\tLast grant\tLast write\tMachine\tBusy (withheld), %%: calm, then burst\tThreads queued: nodes / load\tA disk stalls some, %%\tWhy", head)
	for _, s := range last {
		t.add("%s\t%d\t%v\t%v\t%s\t%.0f (%.0f), %.0f (%.0f)\t%.2f / %.2f\t%.0f\t%s", s.Name, s.Records, s.LastGrant, s.LastWrite, s.Burst.Name,
			s.Calm.busy(), s.Calm.Withheld, s.Burst.busy(), s.Burst.Withheld, s.Burst.NodesQueued, s.Burst.LoadQueued, s.Burst.DiskStalled, s.Why)
	}
	return t
}

// plotted is the part of the run around a failover that took so long.
func (s timeStudy) plotted(took tally.Millis) check.Run {
	fault := s.run.Faults[0]
	stop := s.after(s.clip(took + millis(plotTail)))
	fault.Healed = min(fault.Healed, stop)
	return check.Run{Start: max(fault.At.Add(-plotLead), s.run.Start), Stop: stop, Faults: []check.Fault{fault}}
}

func (s timeStudy) phasesChart(phases []Phase, took tally.Millis) chart {
	run := s.plotted(took)
	lead, length := run.CalmUntil().Sub(run.Start).Seconds(), run.Stop.Sub(run.Start).Seconds()
	var all []series
	for _, phase := range phases {
		done := series{strings.ToLower(phase.Name), []point{{0, 0}}}
		percent := 0.0
		for ; phase.Count > 0 && percent < 100; percent++ {
			at := lead + float64(phase.times.Quantile((percent+1)/100))/1000
			if at > length {
				break
			}
			done.points = append(done.points, point{at, percent}, point{at, percent + 1})
		}
		done.points = append(done.points, point{length, percent})
		all = append(all, done)
	}
	return newChart("Cells and heirs that were done, %", run, all...)
}

func (s timeStudy) splitChart(name string, hosts []string, took tally.Millis) chart {
	run := s.plotted(took)
	layers := []series{{name: "nodes"}, {name: "load"}, {name: "sending"}, {name: "disk"}, {name: "withheld"}, {name: "idle"}}
	// The calm is one step, and each later one lies between two readings.
	for from, to := run.Start, run.CalmUntil(); from < run.Stop; from, to = to, min(to.Add(readingPeriod), run.Stop) {
		split, top := s.split(name, from, to, hosts), 0.0
		for i, percent := range []float64{split.Nodes, split.Load, split.Sending, split.Disk, split.Withheld, split.Idle} {
			top = math.Min(top+percent, 100)
			layers[i].points = append(layers[i].points, point{from.Sub(run.Start).Seconds(), top}, point{to.Sub(run.Start).Seconds(), top})
		}
	}
	c := newChart(name+", % of their cores", run, layers...)
	// Idle time only sets the scale, and is left blank.
	c.Stacked, c.Lines = true, c.Lines[:len(layers)-1]
	return c
}
