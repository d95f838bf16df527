package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/load"
)

// The files that a machine's load leaves for its checker.
const (
	historyFile  = "load.history"
	problemsFile = "load.problems"
)

// Machine is one machine's part in a plan.
type Machine struct {
	*Plan
	Host string
	// Dir holds the machine's own data, logs and history.
	Dir string
	// ClockAhead is how far its clock is ahead of the one that gives the drill's times.
	ClockAhead time.Duration
	Progress   func(format string, args ...any)
}

// Validate fails unless the plan has the machine.
func (m Machine) Validate() error {
	if !slices.Contains(m.hosts(), m.Host) && !slices.Contains(m.Loaders, m.Host) {
		return fmt.Errorf("the plan has no machine %q", m.Host)
	}
	return nil
}

func (m Machine) nodesSpec(dir string) launch.Spec {
	return launch.Spec{Dir: dir, Only: func(site topology.Site) bool { return hostOf(site.Addr) == m.Host }}
}

// RunNodes runs the machine's nodes until ctx ends. Run again, it restarts them on their data.
func (m Machine) RunNodes(ctx context.Context) (err error) {
	spec := m.nodesSpec(m.Dir)
	var cluster *launch.Cluster
	if launch.Exists(m.Dir) {
		cluster, err = launch.Open(spec)
	} else {
		cluster, err = launch.Join(spec, m.dir)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if err := cluster.Start(); err != nil {
		return err
	}
	m.Progress("started %d nodes", len(cluster.Sites))
	if err := cluster.WaitReady(ctx); err != nil && ctx.Err() == nil {
		return err
	} else if err == nil {
		m.Progress("ready")
	}
	<-ctx.Done()
	return nil
}

// RunLoad runs the machine's controllers. The arguments are those of a [load.Timetable].
func (m Machine) RunLoad(ctx context.Context, when func(context.Context, load.Moment) (time.Time, error), stepLimit time.Duration) error {
	controllers := m.loadedFrom(m.Host)
	if len(controllers) == 0 {
		return fmt.Errorf("the plan runs no load on %s", m.Host)
	}
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return err
	}
	assignment := Assignment{
		Config:  m.loadAt(controllers, m.Workload),
		History: filepath.Join(m.Dir, historyFile),
	}
	assignment.Cores = runtime.GOMAXPROCS(0)
	if _, err := os.Stat(assignment.History); err == nil {
		return fmt.Errorf("%s exists: each run needs a new cluster and new directories", assignment.History)
	}
	var searching errgroup.Group
	searchCtx, stopSearch := context.WithCancel(ctx)
	defer stopSearch()
	times := load.Timetable{StepLimit: stepLimit, When: func(ctx context.Context, moment load.Moment) (time.Time, error) {
		at, err := when(ctx, moment)
		switch moment {
		case load.MomentStart:
			searching.Go(func() error { return m.runSearch(searchCtx, controllers, at) })
		case load.MomentStop:
			time.AfterFunc(time.Until(at), stopSearch)
		default:
		}
		return at, err
	}}
	err := assignment.run(catchSignals(), func(l *load.Load) error {
		times.Done = func(step load.Step, err error) {
			if err != nil {
				m.Progress("problem: %v", err)
			}
			m.Progress("%s: done; %+v", step, l.Status())
		}
		return l.Keep(ctx, times)
	})
	if err = errors.Join(err, searching.Wait()); err != nil {
		return errors.Join(err, os.WriteFile(filepath.Join(m.Dir, problemsFile), []byte(err.Error()), 0o600))
	}
	return nil
}
