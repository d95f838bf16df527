package drill

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/load"
)

const (
	// usualSpell is how long each flood or starvation lasts, unless the options say otherwise.
	usualSpell = 8 * time.Second
	// afterSpell is how long a recovery is watched.
	afterSpell = 8 * time.Second
	// A greedy controller is not the one whose failover is timed.
	greedyTTL = 10 * time.Second
)

// spell is a stretch of an overload drill that is measured by itself.
type spell struct {
	name     string
	from, to history.Time
	// greedy floods throughout, or is nil.
	greedy *worker
	// times is the offered load as a multiple of capacity, or zero.
	times float64
	// messages is what the nodes sent, as a multiple of the calm's, if that was counted.
	messages float64
	// bystanders must not notice the spell.
	bystanders sites
	// victims are the nodes that were stopped on purpose.
	victims sites
	// recovery says that a cause ended as the spell began.
	recovery bool
}

// startGreedy starts a program beside a site's controller, on the same node, with records in a home
// and a pool of its own. Its history is checked like the rest.
func (d *Drill) startGreedy(at, home int32, workload load.Workload) *worker {
	site := d.fleet[at]
	site.Controller, site.Home = fmt.Sprint("greedy", len(d.processes)), d.fleet[home].Name
	workload.TTL = greedyTTL
	d.Progress("a greedy program at %s acquires %d records of %d bytes in the home %s", site.Name, workload.Records, workload.ValueBytes, site.Home)
	w, err := d.startWorker(d.cluster.Sites[at].RegionIndex, site.Controller, load.Config{Workload: workload, Fleet: []load.Site{site}, Sites: []int32{0}})
	if d.must(err); err == nil {
		setNiceness(w.process.PID(), 0)
		d.expect(d.step(load.SetUp, []*worker{w}))
		d.expect(d.step(load.StartTraffic, []*worker{w}))
	}
	return w
}

func (d *Drill) spellLength() time.Duration { return cmp.Or(d.FaultFor, usualSpell) }

// during measures a spell that lasts as long as wait does.
func (d *Drill) during(s spell, wait func()) {
	d.Progress("%s", s.name)
	s.from = history.Now()
	wait()
	s.to = history.Now()
	d.spells = append(d.spells, s)
}

// flood lets the spell's greedy program flood, and returns the writes that it had saved each second.
func (d *Drill) flood(s spell, flood load.Flood) (saved float64) {
	if d.ctx.Err() != nil {
		return 0
	}
	flood.For = cmp.Or(flood.For, d.spellLength())
	greedy, began := []*worker{s.greedy}, time.Now()
	before := status(greedy).Writes
	d.during(s, func() { d.expect(d.order(load.Order{Flood: &flood}, greedy)) })
	d.expectRunning(s.victims)
	return float64(status(greedy).Writes-before) / time.Since(began).Seconds()
}

// expectRunning fails the drill for each other node that has ended, and starts it again.
func (d *Drill) expectRunning(but sites) {
	for _, node := range d.nodes(without(d.all(), but)) {
		if !node.Running() {
			d.expect(fmt.Errorf("node %s ended; see %s", node.Name, node.LogFile))
			d.must(node.Start())
		}
	}
}

// watchRecovery measures how soon latency is as in the calm again.
func (d *Drill) watchRecovery(cause string) {
	d.during(spell{name: "after " + cause, recovery: true}, func() { d.sleep(afterSpell) })
	d.expectRunning(nil)
}

// setCPU changes the share of a core that some nodes may use.
func (d *Drill) setCPU(set sites, cores float64) {
	for _, node := range d.nodes(set) {
		d.must(d.groups[node.Name].SetCPU(cores))
	}
}

// judgeOverload checks the greedy programs' histories, and measures the spells.
func (d *Drill) judgeOverload(summary *check.Summary, ops []history.Op) error {
	greedy := map[*worker][]history.Op{}
	for _, w := range d.processes {
		if slices.Contains(d.workers, w) {
			continue
		}
		if err := history.ScanFiles([]string{w.History}, func(op history.Op) { greedy[w] = append(greedy[w], op) }); err != nil {
			return err
		}
		summary.MergeFindings(check.Check(check.Run{Start: d.run.Start, Stop: d.run.Stop}, greedy[w]))
	}
	if len(d.spells) == 0 {
		return nil
	}
	// Spells name sites, so a site's controllers count as one.
	for i := range ops {
		ops[i].Controller %= d.run.Sites
	}
	d.result.Overload = measureSpells(d.run, d.spells, ops, greedy)
	d.result.Problems = append(d.result.Problems, d.result.Overload.problems(d.Targets)...)
	return nil
}
