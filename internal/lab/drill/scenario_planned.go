package drill

import (
	"errors"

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
		Name:    "rolling-restart",
		Summary: "Every node is restarted in turn: no write may fail and nothing may move",
		Demand:  noWriteFails,
		Play: func(d *Drill) {
			change := d.begin(check.Fault{Name: "a rolling restart"})
			for site, node := range d.cluster.Sites {
				if d.ctx.Err() != nil {
					break
				}
				node.Stop()
				d.must(node.Start())
				d.expect(d.awaitReady(sites{int32(site)}))
			}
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
