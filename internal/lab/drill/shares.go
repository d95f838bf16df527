package drill

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"syscall"
)

// A busy machine gives each process the same share, but a cell's voter does the work of ten other
// nodes and a load process stands for dozens of controllers. In a fleet each has a machine to fit.
const (
	workerNiceness, smallNodeNiceness = -10, 7
	// crowded is how many nodes to a core make shares matter.
	crowded = 4
	relays  = 2
)

// shareMachine lowers the priority of the nodes that neither vote in a cell nor relay renewals.
func (d *Drill) shareMachine() {
	// Search gives heavy roles to any node, so then none is small.
	if len(d.fleet) <= crowded*runtime.NumCPU() || d.Workload.Searches() {
		return
	}
	var busy sites
	for _, cell := range d.cells {
		busy = append(busy, d.voters(cell)...)
	}
	for region := range d.topology.Regions {
		members := d.region(region)
		busy = append(busy, members[max(0, len(members)-relays):]...)
	}
	for _, site := range d.all() {
		if !slices.Contains(busy, site) {
			setNiceness(d.cluster.Site(d.fleet[site].Name).PID(), smallNodeNiceness)
		}
	}
}

// setNiceness does what it can: raising a priority needs a privilege, and Linux keeps one for each thread.
func setNiceness(pid, niceness int) {
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, pid, niceness)
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness)
		}
	}
}
