package drill

import (
	"errors"
	"slices"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/launch"
)

// In these drills the second failure comes in the middle of the first one's burst.
var burstScenarios = []Scenario{
	{
		Name:    "heirs-die",
		Summary: "A region goes dark, and the first heirs die as they take over",
		Demand:  someFailover,
		Play:    func(d *Drill) { d.loseFirstHeirs(func() {}) },
	},
	voterFailsInBurst("burst-crash", "crashes", func(node *launch.Site) error { node.Kill(); return nil }),
	voterFailsInBurst("burst-reboot", "reboots", (*launch.Site).Reboot),
}

// voterFailsInBurst leaves two cells of the dark region without a majority until a voter of each is
// back: in one the voter is the likely new leader, and in the other a follower.
func voterFailsInBurst(name, verb string, fail func(*launch.Site) error) Scenario {
	return Scenario{
		Name: name, Summary: "A region goes dark under a heavy load; in mid-burst the first heirs die, and a voter of two cells " + verb,
		NeedsItsLoad: true, Demand: someFailover,
		Tune: func(o *Options) {
			o.Sites, o.Settings.SitesPerCell = []int{6}, 3
			o.Workload.Records, o.Workload.Writes, o.Workload.SpareNode = 24_000, 1800, true
		},
		Play: func(d *Drill) {
			survivors := func(cell int) sites { return without(d.voters(d.cells[cell]), d.region(0)) }
			victims := slices.Compact(sites{survivors(0)[0], survivors(1)[majority-1]})
			d.loseFirstHeirs(func() {
				d.eachNode(victims, fail)
				d.supervise(restartPause)
			})
		},
	}
}

// loseFirstHeirs darkens the first region, and at the first grant freezes its heirs and does more harm.
func (d *Drill) loseFirstHeirs(harm func()) {
	fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
	restore := d.darken(0)
	first := -1
	d.await(pastDeadline, func() bool {
		first = slices.IndexFunc(fault.survivors, func(w *worker) bool { return w.latest.Load().Inherited > 0 })
		return first >= 0
	})
	if first < 0 {
		d.expect(errors.New("nobody inherited a record"))
	} else {
		heirs := fault.survivors[first].Controllers
		second := d.begin(check.Fault{Name: "the first heirs die", Silenced: slices.Concat(d.region(0), heirs)})
		d.pauseControllers(heirs)
		harm()
		second.owed = fault.owed
		second.awaitFailover()
		d.resumeControllers(heirs)
		// The dark region's records count once, from the first fault.
		second.fault().Silenced = heirs
		second.end()
	}
	restore()
	fault.end()
}
