package drill

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/firewall"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/lab/meter"
	"example.com/kestrel/internal/shared/sleep"
)

// From the fault on, a machine is read this often, and for this long at most.
const readingPeriod, readFor = 400 * time.Millisecond, 30 * time.Second

// countLead is how long before each end of the calm the nodes are asked for their counters. A frozen one cannot answer.
const countLead = 500 * time.Millisecond

func sleepUntil(ctx context.Context, t history.Time) bool {
	return sleep.Until(ctx, t.Instant())
}

func (m *member) victim() bool { return slices.Contains(m.machine.Machines[0], m.Host) }

func (m *member) prepareWall() (err error) {
	if !m.victim() || m.Fault == Frozen {
		return nil
	}
	first, last := m.machine.sitePorts()
	cut := firewall.Cut{Self: m.addrs[m.Host], Far: m.addrs[m.conductorHost()], FirstPort: first, LastPort: last}
	if m.Fault == CutOff {
		for _, host := range m.machine.Machines[0] {
			cut.Near = append(cut.Near, m.addrs[host])
		}
	}
	m.wall, err = firewall.New(cut)
	return err
}

func (m *member) startTraffic(_ context.Context, at history.Time) (none, error) {
	if m.load == nil {
		return none{}, errNotStarted
	}
	m.load.tell(at)
	return none{}, nil
}

// awaitRest asks the machine's last node.
func (m *member) awaitRest(ctx context.Context, began history.Time) (*Rest, error) {
	if m.cluster == nil {
		return nil, errNotStarted
	}
	operator, err := client.Dial([]string{m.cluster.Sites[len(m.cluster.Sites)-1].Addr}, client.WithTLS(m.cluster.TLS))
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	return awaitRest(ctx, operator, began.Instant(), m.RestLimit, m.Progress), nil
}

// play measures the traffic and runs the fault by the clock, and returns when the load is ready to read back.
func (m *member) play(ctx context.Context, p programme) (report played, err error) {
	if m.load == nil {
		return report, errNotStarted
	}
	if err := m.load.await(ctx, load.MomentStop); err != nil {
		return report, err
	}
	m.load.tell(p.Stop)
	var helpers sync.WaitGroup
	helpers.Go(func() { report.Readings, report.Nodes = m.measure(ctx, p) })
	if m.Profile && !m.victim() {
		for _, node := range m.cluster.Sites {
			helpers.Go(func() {
				sleepUntil(ctx, p.Calm)
				if err := profileNode(ctx, m.cluster, node, m.Dir, m.Calm); err != nil {
					m.Progress("no profile of %s: %v", node.Name, err)
				}
			})
		}
	}
	if !m.victim() && m.machine.Workload.Wanted > 0 && sleepUntil(ctx, p.Fault.Add(wantedAfter)) {
		m.load.signal(wantedSignal)
	}
	if !m.victim() && m.machine.Workload.Storm > 0 && sleepUntil(ctx, p.Fault.Add(stormAfter)) {
		m.load.signal(stormSignal)
	}
	suffer := func(from, until history.Time, strike, heal func() error) {
		if !sleepUntil(ctx, from) {
			return
		}
		report.Began = history.Now()
		err = strike()
		report.Struck = history.Now()
		sleepUntil(ctx, until)
		report.Healed = history.Now()
		err = errors.Join(err, heal())
	}
	switch {
	case m.victim():
		suffer(p.Fault, p.Heal, m.strike, m.heal)
	case slices.Contains(m.paused(), m.Host):
		suffer(p.Pause, p.Pause.Add(longPause), m.pauseOwners, m.heal)
	}
	helpers.Wait()
	err = errors.Join(err, m.load.await(ctx, load.MomentReadBack))
	if stat, err := meter.Process(m.load.cmd.Process.Pid); err == nil {
		report.LoadResidentMB = float64(stat.ResidentMemory()) / 1e6
	}
	return report, err
}

func (m *member) pauseOwners() error { return m.load.cmd.Process.Signal(syscall.SIGSTOP) }

func (m *member) strike() error {
	if m.Fault != CutOff {
		for _, node := range m.cluster.Sites {
			node.Pause()
		}
		m.load.signal(syscall.SIGSTOP)
	}
	if m.wall == nil {
		return nil
	}
	return m.wall.Raise()
}

func (m *member) heal() (err error) {
	if m.wall != nil {
		err = m.wall.Lower()
	}
	for _, node := range m.cluster.Sites {
		node.Resume()
	}
	m.load.signal(syscall.SIGCONT)
	return err
}

// measure reads the machine at each end of the calm, and often in the fault. Without /proc it finds nothing.
func (m *member) measure(ctx context.Context, p programme) (readings meter.Readings, nodes map[string]nodeUsage) {
	gauge := meter.Meter{Addr: m.addrs[m.Host], Dir: m.Dir, Load: []int{m.load.cmd.Process.Pid}}
	for _, node := range m.cluster.Sites {
		gauge.Nodes = append(gauge.Nodes, node.PID())
	}
	read := func(at history.Time) {
		sleepUntil(ctx, at)
		if reading, err := gauge.Read(); err == nil {
			readings = append(readings, reading)
		}
	}
	sleepUntil(ctx, p.Calm.Add(-countLead))
	messagesBefore, _ := countMessages(ctx, m.cluster)
	read(p.Calm)
	before, _ := readNodes(m.cluster.Sites, nil)
	sleepUntil(ctx, p.Fault.Add(-countLead))
	counting, cancel := context.WithDeadline(ctx, p.Fault.Instant())
	defer cancel()
	messages, _ := countMessages(counting, m.cluster)
	read(p.Fault)
	nodes, _ = readNodes(m.cluster.Sites, before)
	addMessages(nodes, messagesBefore, messages)
	for at := p.Fault.Add(readingPeriod); at < min(p.Stop, p.Fault.Add(readFor)); at = at.Add(readingPeriod) {
		read(at)
	}
	return readings, nodes
}
