package threads

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// SetNiceness sets a process's priority as far as it may: raising one needs a privilege.
func SetNiceness(pid, niceness int) {
	_ = unix.Setpriority(unix.PRIO_PROCESS, pid, niceness)
	// Linux keeps one for each thread.
	threads, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, niceness)
		}
	}
}
