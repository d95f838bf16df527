package supervise

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// executable works also after an upgrade has replaced the file.
func executable() (string, error) { return "/proc/self/exe", nil }

// adoptOrphans keeps a descendant whose parent has ended from passing to init.
func adoptOrphans() { _ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// childFinder asks the kernel for each process's children if it can, which takes no longer on a
// machine with many processes.
func childFinder() func(parent int) []int {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		return scanProcesses()
	}
	return func(parent int) (children []int) {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
		for _, list := range lists {
			text, _ := os.ReadFile(list)
			for field := range strings.FieldsSeq(string(text)) {
				if pid, err := strconv.Atoi(field); err == nil {
					children = append(children, pid)
				}
			}
		}
		return children
	}
}

// startTied starts a command whose process group the kernel kills when this process dies, which
// covers the death of the guard and the holder together. This process alone has both ends of a pipe,
// each set to raise SIGKILL in that group when the other closes, so the program can undo nothing.
func startTied(command *exec.Cmd, _ *os.File) error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	// This covers the moment before the pipe is set.
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := command.Start(); err != nil {
		return err
	}
	for _, end := range ends {
		for _, setting := range [][2]int{{unix.F_SETOWN, -command.Process.Pid}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			// It fails if the program has ended already.
			_, _ = unix.FcntlInt(uintptr(end), setting[0], setting[1])
		}
	}
	return nil
}
