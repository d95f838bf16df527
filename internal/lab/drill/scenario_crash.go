package drill

import (
	"slices"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/load"
)

var crashScenarios = []Scenario{{
	Name:    "controller-crash",
	Summary: "The process of a site's controllers is killed while its machine lives, and is started again",
	Victims: (*layout).lastOfFirstRegion,
	Demand:  someFailover,
	Play: func(d *Drill) {
		victim := d.lastOfFirstRegion()
		doomed := d.workersOf(victim)[0]
		d.must(d.step(load.Doom, []*worker{doomed}))
		doomed.crashes.Store(true)
		fault := d.begin(check.Fault{Name: "the controllers of " + d.siteName(victim) + " crash", Silenced: victim, Crashed: true})
		d.must(doomed.steps.Encode(load.Order{Step: load.Crash}))
		fault.awaitFailover()
		d.must(d.restartWorker(doomed))
		fault.silenced = d.workersOf(victim)
		fault.end()
	},
}}

func (l *layout) lastOfFirstRegion() sites {
	local := l.region(0)
	return local[len(local)-1:]
}

// restartWorker replaces a load process of the first region that has crashed.
func (d *Drill) restartWorker(crashed *worker) error {
	w, err := d.startWorker(0, "restarted-"+d.siteName(crashed.Sites), crashed.Config)
	if err != nil {
		return err
	}
	d.crashedHistories = append(d.crashedHistories, crashed.History)
	d.workersMutex.Lock()
	d.workers[slices.Index(d.workers, crashed)] = w
	d.workersMutex.Unlock()
	if err := d.order(load.Order{After: crashed.History}, []*worker{w}); err != nil {
		return err
	}
	d.processes = slices.DeleteFunc(d.processes, func(other *worker) bool { return other == crashed })
	return d.step(load.StartTraffic, []*worker{w})
}
