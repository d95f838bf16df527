package drill

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/launch"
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
		fault := d.begin(check.Fault{Name: "the controllers of " + d.siteName(victim) + " crash", Silenced: victim, Crashed: true})
		d.crash(doomed)
		fault.awaitFailover()
		d.must(d.restartWorkers(doomed))
		fault.silenced = d.workersOf(victim)
		fault.end()
	},
}, {
	Name:    "blackout",
	Summary: "Nodes and controllers all lose power and return together: each record moves once, to a new controller",
	Play: func(d *Drill) {
		doomed := slices.Clone(d.workers)
		d.must(d.step(load.Doom, doomed))
		fault := d.begin(check.Fault{Name: "every node and controller stops", Excused: d.all()})
		d.eachNode(d.all(), (*launch.Site).Reboot)
		d.crash(doomed...)
		fault.last(shortFault)
		for _, w := range doomed {
			select {
			case <-w.exited:
			case <-d.ctx.Done():
			}
		}
		fault.fault().Restarted = history.Now()
		d.startNodes(d.all())
		d.must(d.restartWorkers(doomed...))
		d.expect(d.awaitReady(d.all()))
		fault.end()
		d.settle()
		d.sleep(d.Calm)
	},
}}

func (l *layout) lastOfFirstRegion() sites {
	local := l.region(0)
	return local[len(local)-1:]
}

// restartWorkers replaces load processes that have crashed, all at once.
func (d *Drill) restartWorkers(crashed ...*worker) error {
	var restarts errgroup.Group
	for _, old := range crashed {
		w, err := d.startWorker(d.nodes(old.Sites)[0].RegionIndex, "restarted-"+d.siteName(old.Sites), old.Config)
		if err != nil {
			return err
		}
		d.crashedHistories = append(d.crashedHistories, old.History)
		d.workersMutex.Lock()
		d.workers[slices.Index(d.workers, old)] = w
		d.workersMutex.Unlock()
		restarts.Go(func() error {
			if err := d.order(load.Order{After: old.History}, []*worker{w}); err != nil {
				return err
			}
			return d.step(load.StartTraffic, []*worker{w})
		})
	}
	if err := restarts.Wait(); err != nil {
		return err
	}
	d.processes = slices.DeleteFunc(d.processes, func(w *worker) bool { return slices.Contains(crashed, w) })
	return nil
}

// crash has doomed load processes kill themselves.
func (d *Drill) crash(doomed ...*worker) {
	for _, w := range doomed {
		w.crashes.Store(true)
		d.must(w.send(load.Order{Step: load.Crash}))
	}
}
