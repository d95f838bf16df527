package drill

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/load"
)

const (
	// Slow nodes keep capacity within what one greedy program can offer ten times over.
	slowCPU    = 0.2
	starvedCPU = 0.02
	smallNode  = 256e6
	smallDisk  = 400e6
	mebibyte   = 1 << 20
	// A minute after deletes, a disk holds at most so many times the live data, and so much more.
	diskPerLiveByte, diskSlack = 3, 128e6
	reclaimTime                = time.Minute
)

// In these drills a greedy program shares a node and a cell with the first site's controller.
var overloadScenarios = []Scenario{
	beyondCapacity("overload", "small", load.Workload{Records: 2000, ValueBytes: 1024}, 8000),
	beyondCapacity("overload-large", "large", load.Workload{Records: 64, ValueBytes: mebibyte / 4}, 64),
	{
		Name: "greedy-readers", Summary: "One program floods its node with reads, lists, watches and creates: others must not notice", HasTargets: true,
		Play: func(d *Drill) {
			fault := d.begin(check.Fault{Name: "a program is greedy"})
			greedy := d.startGreedy(0, 0, load.Workload{Records: 20_000, ValueBytes: 256})
			for _, flood := range []load.Flood{
				{Kind: load.Reads, Callers: 2000}, {Kind: load.Lists, Callers: 200}, {Kind: load.Scans, Callers: 200},
				{Kind: load.Watches, Callers: 4000}, {Kind: load.Creates, Callers: 500},
			} {
				d.flood(spell{name: string(flood.Kind), greedy: greedy, bystanders: d.all()}, flood)
			}
			fault.end()
			d.watchRecovery("the floods")
		},
	},
	{
		Name: "dead-cell", Summary: "A program floods a cell that has no majority: its node must go on serving the others", HasTargets: true,
		Tune: func(o *Options) { o.Sites = []int{6} },
		Play: floodDeadCell,
	},
	{
		Name: "starved-nodes", Summary: "One node, and then all, get 2% of a core: no controller may lose a lease", HasTargets: true,
		Sheds:   true,
		Prepare: (*Drill).confineNodes,
		Play: func(d *Drill) {
			for _, starved := range []sites{d.firstLeader(), d.all()} {
				name := fmt.Sprintf("%d of the nodes starve", len(starved))
				fault := d.begin(check.Fault{Name: name})
				d.setCPU(starved, starvedCPU)
				fault.last(usualSpell)
				d.setCPU(starved, d.SiteLimits.CPU)
				fault.end()
				d.watchRecovery(name)
			}
		},
	},
	{
		Name: "heavy-load-faults", Summary: "A crash, a freeze and a split pass under a heavy load, which must then be served as before",
		Sheds:      true,
		HasTargets: true, NeedsItsLoad: true, NeedsNetwork: true,
		Tune: func(o *Options) { o.Workload.Writes, o.Workload.ValueBytes, o.Workload.SpareNode = 3000, 4096, true },
		Play: func(d *Drill) {
			pass := func(fault check.Fault, cause func()) {
				began := d.begin(fault)
				cause()
				began.end()
				d.watchRecovery(fault.Name)
			}
			pass(check.Fault{Name: "a leader crashes"}, func() { d.killNodes(d.firstLeader()); d.supervise(restartPause) })
			pass(check.Fault{Name: "all nodes freeze"}, func() {
				d.pauseNodes(d.all())
				d.sleep(d.spellLength())
				d.resumeNodes(d.all())
			})
			pass(check.Fault{Name: "all regions split"}, func() {
				d.cutBetween(func(int, int) bool { return true })
				d.sleep(d.spellLength())
				d.heal()
			})
		},
	},
	{
		Name: "memory-cap", Summary: "Nodes of 256 MB take floods of large writes, lists and watches, and a restart: none may be killed", HasTargets: true,
		Tune: func(o *Options) { o.SiteLimits.MemoryBytes, o.Workload.SpareNode = smallNode, true },
		Play: func(d *Drill) {
			fault := d.begin(check.Fault{Name: "a program is greedy"})
			greedy := d.startGreedy(0, 0, load.Workload{Records: 300, Writes: 5, ValueBytes: mebibyte})
			for _, flood := range []load.Flood{{Kind: load.Lists, Callers: 100}, {Kind: load.Reads, Callers: 500}, {Kind: load.Watches, Callers: 2000}, {Kind: load.Writes, Callers: 200}} {
				d.flood(spell{name: string(flood.Kind), greedy: greedy, bystanders: d.all()}, flood)
			}
			replaying := d.voters(d.cells[0])[len(d.cells[0].Voters)/2+1:]
			d.killNodes(replaying)
			d.startNodes(replaying)
			d.expect(d.awaitReady(replaying))
			fault.end()
			d.watchRecovery("the floods")
		},
	},
	{
		Name: "disks-fill", Summary: "A program creates records until the disks are full, and deletes them: no node may end, and the space must return", HasTargets: true,
		Prepare: func(d *Drill) error { return d.giveDisks(d.all(), smallDisk) },
		Play:    fillAndReclaim,
	},
}

// beyondCapacity measures what so many callers can write, and then offers multiples of that.
func beyondCapacity(name, size string, workload load.Workload, callers int) Scenario {
	return Scenario{
		Name: name, Summary: "One program offers 2, 5 and 10 times the " + size + " writes that slow nodes can save", HasTargets: true,
		Tune: func(o *Options) { o.SiteLimits.CPU, o.Workload.Writes = slowCPU, 150 },
		Play: func(d *Drill) {
			fault := d.begin(check.Fault{Name: "a program is greedy"})
			s := spell{name: "at capacity", times: 1, greedy: d.startGreedy(0, 0, workload), bystanders: d.all()}
			capacity := d.flood(s, load.Flood{Kind: load.Writes, Callers: callers})
			for _, s.times = range []float64{2, 5, 10} {
				s.name = fmt.Sprintf("at %v times capacity", s.times)
				capacity = max(capacity, d.flood(s, load.Flood{Kind: load.Writes, Rate: s.times * capacity}))
			}
			fault.end()
			d.watchRecovery("the floods")
		},
	}
}

func floodDeadCell(d *Drill) {
	dead := d.cells[0]
	victims := d.leastMissed(nil, dead)
	spared := without(d.all(), victims)
	// Those who lose their node, or their cell's leader or majority, are bound to notice.
	bystanders := slices.DeleteFunc(d.outvoted(spared, spared), func(site int32) bool {
		return slices.Contains(victims, d.voters(d.cellOf[d.fleet[site].Name])[0])
	})
	if len(bystanders) == 0 {
		d.abort(errors.New("no cell can die without all others: use more sites"))
		return
	}
	fault := d.begin(check.Fault{Name: "cell " + dead.ID.String() + " loses its majority", Excused: without(d.all(), bystanders)})
	greedy := d.startGreedy(bystanders[0], d.number[dead.Homes[0]], load.Workload{Records: 2000, ValueBytes: 4096})
	d.killNodes(victims)
	d.flood(spell{name: "writes to a dead cell", greedy: greedy, bystanders: bystanders, victims: victims}, load.Flood{Kind: load.Writes, Rate: 6000})
	d.startNodes(victims)
	d.expect(d.awaitReady(victims))
	fault.end()
	d.watchRecovery("its return")
}

func fillAndReclaim(d *Drill) {
	const valueBytes, longestFilling = mebibyte / 2, 20
	fault := d.begin(check.Fault{Name: "the disks fill"})
	greedy := d.startGreedy(0, 0, load.Workload{Records: 1, ValueBytes: valueBytes})
	for spells := 0; d.ctx.Err() == nil && status([]*worker{greedy}).WritesFailed == 0; spells++ {
		if spells == longestFilling {
			d.expect(errors.New("no write was refused"))
			break
		}
		d.flood(spell{name: "creates", greedy: greedy}, load.Flood{Kind: load.Creates, Callers: 16})
	}
	d.flood(spell{name: "deletes", greedy: greedy}, load.Flood{Kind: load.Deletes, Callers: 64, For: reclaimTime})
	allowed := diskPerLiveByte*float64(d.Workload.Records*cmp.Or(d.Workload.MaxValueBytes, d.Workload.ValueBytes)) + diskSlack
	var fullest float64
	if !d.await(reclaimTime, func() bool { fullest = d.fullestDisk(); return fullest <= allowed || !d.sleep(time.Second) }) {
		d.expect(fmt.Errorf("a disk still held %.0f MB after %v, where %.0f are allowed", fullest/1e6, reclaimTime, allowed/1e6))
	}
	d.Progress("the fullest disk holds %.0f MB", fullest/1e6)
	fault.end()
	d.watchRecovery("the deletes")
}

// fullestDisk is the most bytes that any node's files take.
func (d *Drill) fullestDisk() (most float64) {
	const blockBytes = 512
	for _, node := range d.cluster.Sites {
		var bytes int64
		// The node deletes files as it runs, so errors are expected.
		_ = filepath.Walk(node.DataDir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				bytes += info.Sys().(*syscall.Stat_t).Blocks * blockBytes
			}
			return nil
		})
		most = max(most, float64(bytes))
	}
	return most
}
