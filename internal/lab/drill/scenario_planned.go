package drill

import (
	"errors"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/load"
)

var plannedScenarios = []Scenario{
	{
		Name:    "calm",
		Summary: "No fault: measures latency and cost",
		Demand:  noWriteFails,
		Play:    func(*Drill) {},
	},
	{
		Name:    "handoff",
		Summary: "Controllers hand records to each other: no write may fail",
		Tune:    func(o *Options) { o.Workload.Handoffs = 100 },
		Demand:  plannedMoves,
		Play:    func(*Drill) {},
	},
	{
		Name:    "prepared-handoff",
		Summary: "Controllers connect the next owner while they still write, and then hand over: no write may fail",
		Tune:    func(o *Options) { o.Workload.Handoffs, o.Workload.Prepared = 100, true },
		Demand:  plannedMoves,
		Play:    func(*Drill) {},
	},
	{
		Name:    "drain",
		Summary: "A controller gives up all its records: no write may fail",
		Victims: (*layout).firstLeader,
		Demand:  plannedMoves,
		Play: func(d *Drill) {
			victim := d.firstLeader()
			change := d.begin(check.Fault{Name: "the controller of " + d.siteName(victim) + " drains"})
			d.expect(d.step(load.Drain, d.workersOf(victim)))
			change.end()
		},
	},
	{
		Name:    "home-moves",
		Summary: "A home moves between regions under load, and then its controller freezes: fences still rise",
		Victims: (*layout).firstLeader,
		Demand:  func(s *check.Summary) error { return errors.Join(someFailover(s), noWriteFails(s)) },
		Play: func(d *Drill) {
			victim := d.firstLeader()
			change := d.begin(check.Fault{Name: "home " + d.siteName(victim) + " moves"})
			for _, region := range []int{1, 2, 0, 1} {
				d.expect(d.moveHome(d.siteName(victim), d.regionName(region)))
				d.sleep(time.Second)
			}
			change.end()
			d.settle()
			fault := d.begin(check.Fault{Name: "its controller freezes", Silenced: victim})
			d.pauseControllers(victim)
			fault.awaitFailover()
			d.resumeControllers(victim)
			fault.end()
		},
	},
	{
		Name:    "rolling-restart",
		Summary: "Every node is restarted in turn: no write may fail and nothing may move",
		Demand:  noWriteFails,
		Play: func(d *Drill) {
			change := d.begin(check.Fault{Name: "a rolling restart"})
			d.restartInTurn(d.all())
			change.end()
		},
	},
}

func plannedMoves(s *check.Summary) error {
	if s.HandoffGap.Count() == 0 || s.HandoffGap.Quantile(1).Infinite() {
		return errors.New("no record was released, or one was never written again")
	}
	return noWriteFails(s)
}
