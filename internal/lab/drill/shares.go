package drill

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// A busy machine gives each process the same share, but a load process stands for dozens of controllers.
const workerNiceness = -10

// memberNiceness lets a machine inject its fault and take its readings on time.
const memberNiceness = -20

// setNiceness does what it can: raising a priority needs a privilege, and Linux keeps one for each thread.
func setNiceness(pid, niceness int) {
	if pid == 0 {
		return // A virtual process has no number, and zero would mean the caller.
	}
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, pid, niceness)
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness)
		}
	}
}
