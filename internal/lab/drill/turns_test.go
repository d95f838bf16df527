package drill

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// A drill uses far fewer cores than it is given here. The rest keep its threads from waiting
	// behind those of other drills, which its nodes would rightly take for an overload.
	lightCores, heavyCores = 3, 7
	// A light drill has at most so many nodes, and neither searches nor floods.
	lightNodes = 10

	samplePeriod = 2 * time.Second
	// leastShare bounds how long all the drills can take.
	leastShare = 0.5
)

// machine is what the drills of one run share.
var machine = struct {
	// queue is held by the drill that starts next.
	queue sync.Mutex
	// share is how much of the processor time that the machine has lately asked for its hypervisor has given.
	share float64
	taken atomic.Int64
}{share: leastShare}

// runInTurn plays a scenario as soon as the machine has room for it.
func runInTurn(t *testing.T, scenario Scenario, o Options) (*Result, error) {
	nodes, cores := 0, int64(lightCores)
	for _, count := range o.siteCounts() {
		nodes += count
	}
	if nodes > lightNodes || o.Workload.Hosts > 0 || scenario.HasTargets || scenario.NeedsItsLoad {
		cores = heavyCores
	}
	awaitCores(t, cores)
	o.SharesMachine = true
	return Run(t.Context(), scenario, o)
}

// awaitCores waits until so many cores are free, or all are, and keeps them until the test ends.
func awaitCores(t *testing.T, cores int64) {
	if !*all {
		return
	}
	machine.queue.Lock()
	defer machine.queue.Unlock()
	for {
		machine.share += (sampleShare() - machine.share) / 4
		room := int64(max(machine.share, leastShare) * float64(runtime.NumCPU()))
		if taken := machine.taken.Load(); taken == 0 || taken+cores <= room {
			break
		}
	}
	machine.taken.Add(cores)
	t.Cleanup(func() { machine.taken.Add(-cores) })
}

// sampleShare watches for one period. A system that does not count stolen time seems to be given all.
func sampleShare() float64 {
	read := func() (used procfs.CPUStat) {
		if system, err := procfs.NewDefaultFS(); err == nil {
			stat, _ := system.Stat()
			used = stat.CPUTotal
		}
		return used
	}
	worked := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	before := read()
	time.Sleep(samplePeriod)
	after := read()
	if stolen := after.Steal - before.Steal; stolen > 0 {
		return 1 - stolen/(stolen+worked(after)-worked(before))
	}
	return 1
}
