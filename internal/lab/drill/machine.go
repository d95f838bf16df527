package drill

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/topology"
)

// The files that a machine's load leaves for its checker.
const (
	historyFile  = "load.history"
	problemsFile = "load.problems"
)

const wanExternal = "external"

// Machine is one machine's part in a plan.
type Machine struct {
	*Plan
	Host string
	// Dir holds the machine's own data, logs and history.
	Dir      string
	Progress func(format string, args ...any)
}

// Validate fails unless the plan has the machine.
func (m Machine) Validate() error {
	if !slices.Contains(m.hosts(), m.Host) && !slices.Contains(m.Loaders, m.Host) {
		return fmt.Errorf("the plan has no machine %q", m.Host)
	}
	return nil
}

// RunNodes runs the machine's nodes until ctx ends. Run again, it restarts them on their data.
func (m Machine) RunNodes(ctx context.Context) (err error) {
	spec := launch.Spec{Dir: m.Dir, Only: func(site topology.Site) bool { return hostOf(site.Addr) == m.Host }}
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

// RunLoad runs the machine's controllers.
func (m Machine) RunLoad(ctx context.Context, times load.Timetable) error {
	controllers := m.loadedFrom(m.Host)
	if len(controllers) == 0 {
		return fmt.Errorf("the plan runs no load on %s", m.Host)
	}
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return err
	}
	assignment := Assignment{
		Config:  load.Config{Workload: m.Workload, Fleet: m.fleet, Controllers: controllers},
		History: filepath.Join(m.Dir, historyFile),
	}
	if _, err := os.Stat(assignment.History); err == nil {
		return fmt.Errorf("%s exists: each run needs a new cluster and new directories", assignment.History)
	}
	searched := make(chan error, 1)
	go func() { searched <- m.runSearch(ctx, controllers, times) }()
	err := assignment.run(func(l *load.Load) error {
		return l.Keep(ctx, times, func(step load.Step) { m.Progress("%s: done; %+v", step, l.Status()) })
	})
	if err = errors.Join(err, <-searched); err != nil {
		return errors.Join(err, os.WriteFile(filepath.Join(m.Dir, problemsFile), []byte(err.Error()), 0o600))
	}
	return nil
}

// Share is one machine's verdict on its share of the records.
type Share struct {
	Machine  string               `json:"machine"`
	Problems string               `json:"problems,omitempty"`
	Summary  *check.Summary       `json:"summary"`
	Search   *searchcheck.Summary `json:"search,omitempty"`
}

// Check exchanges histories with all other machines, which must be doing the same, and checks
// this machine's share of the records.
func (m Machine) Check(ctx context.Context, run check.Run) (*Share, error) {
	var peers []string
	for _, host := range m.loaders() {
		peers = append(peers, m.checkerAddr(host))
	}
	searched, rounds, err := m.readSearch()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", m.checkerAddr(m.Host))
	if err != nil {
		return nil, err
	}
	ops, err := history.Exchange(ctx, listener, peers, append(rounds, filepath.Join(m.Dir, historyFile)))
	if err != nil {
		return nil, err
	}
	ops = takeRounds(searched, ops)
	m.Progress("checking %d operations", len(ops))
	problems, err := os.ReadFile(filepath.Join(m.Dir, problemsFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	run.QuorumRoundTrips = m.quorumRoundTrips()
	share := &Share{Machine: m.Host, Problems: string(problems), Summary: check.Check(run, ops)}
	if m.Workload.Searches() {
		share.Search = m.checkSearch(searched, run, m.Workload.Hosts)
	}
	return share, nil
}

// Merge gives the verdict from the files that hold each machine's share.
func (p *Plan) Merge(paths []string) (*Result, error) {
	result := &Result{Drill: "fleet", WAN: wanExternal}
	missing := p.loaders()
	var total *check.Summary
	var searched searchcheck.Summary
	for _, path := range paths {
		var share Share
		if err := readJSON(path, &share); err != nil {
			return nil, err
		}
		place := slices.Index(missing, share.Machine)
		if place < 0 || share.Summary == nil {
			return nil, fmt.Errorf("%s is not a share of this plan, or repeats one", path)
		}
		missing = slices.Delete(missing, place, place+1)
		if total == nil {
			total = check.Check(share.Summary.Run, nil)
		}
		if fmt.Sprint(share.Summary.Run) != fmt.Sprint(total.Run) {
			return nil, fmt.Errorf("%s was checked against other times or faults than %s", path, paths[0])
		}
		total.Merge(share.Summary)
		if share.Search != nil {
			searched.Merge(share.Search)
		}
		if share.Problems != "" {
			result.Problems = append(result.Problems, share.Machine+": "+share.Problems)
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("no verdict without the shares of %v", missing)
	}
	if searched.Violations != nil {
		result.addSearch(&searched)
	}
	result.fill(total, p.layout, p.Workload)
	return result, nil
}
