package supervise

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// executable works also after an upgrade has replaced the file.
func executable() (string, error) { return "/proc/self/exe", nil }

// adoptOrphans keeps a descendant whose parent has ended from passing to init.
func adoptOrphans() { _ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// childFinder asks the kernel for each process's children if it can, which takes no longer on a
// machine with many processes. It calls meanwhile for each thread.
func childFinder(meanwhile func()) func(parent int) []int {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		return scanProcesses()
	}
	return func(parent int) (children []int) {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", parent))
		for _, thread := range threads {
			meanwhile()
			text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", parent, thread.Name()))
			for field := range strings.FieldsSeq(string(text)) {
				if pid, err := strconv.Atoi(field); err == nil {
					children = append(children, pid)
				}
			}
		}
		return children
	}
}
