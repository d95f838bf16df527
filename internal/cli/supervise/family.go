package supervise

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// killInterval is how often processes that are not yet gone are killed again.
const killInterval = 2 * time.Millisecond

// family is this process's descendants, whatever groups and sessions they have made.
type family struct {
	// spared are the children that this process had before, with their descendants.
	spared []int
	// program is the child whose status is kept, and group its process group while that has members.
	program, group int
	status         *syscall.WaitStatus
}

// adopt returns the family of the children that this process starts from now on.
func adopt() *family {
	adoptOrphans()
	return &family{spared: childFinder()(os.Getpid())}
}

// members lists the family, parents first.
func (f *family) members() []int {
	children := childFinder()
	members := slices.DeleteFunc(children(os.Getpid()), func(pid int) bool { return slices.Contains(f.spared, pid) })
	for i := 0; i < len(members); i++ {
		members = append(members, children(members[i])...)
	}
	return members
}

// signal gives each member one signal. What they start in answer gets none.
func (f *family) signal(signal syscall.Signal) {
	members := f.members()
	f.signalGroup(signal)
	for _, pid := range members {
		if group, err := syscall.Getpgid(pid); err == nil && group != f.group {
			_ = syscall.Kill(pid, signal)
		}
	}
}

// halt sends SIGSTOP or SIGKILL until no new member turns up.
func (f *family) halt(signal syscall.Signal) {
	// The group at least can be paused at once. Killing it first would orphan members not yet listed.
	f.signalGroup(syscall.SIGSTOP)
	halted := map[int]bool{}
	for more := true; more; {
		more = false
		for _, pid := range f.members() {
			if !halted[pid] {
				halted[pid] = true
				more = syscall.Kill(pid, signal) == nil || more
			}
		}
	}
	f.signalGroup(signal)
}

func (f *family) signalGroup(signal syscall.Signal) {
	if f.group != 0 && errors.Is(syscall.Kill(-f.group, signal), syscall.ESRCH) {
		// The number is free for others now.
		f.group = 0
	}
}

// reap collects the children that have ended, and reports whether the family is gone.
func (f *family) reap() (empty bool) {
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
		case pid <= 0:
			f.signalGroup(0)
			return f.group == 0 && (err != nil || len(f.spared) > 0 && len(f.members()) == 0)
		case pid == f.program && f.status == nil:
			f.status = &status
		}
	}
}

// killAll returns when the family is gone. It waits for members that it has no right to kill.
func (f *family) killAll() {
	for interval := killInterval; !f.reap(); interval = min(2*interval, longestInterval) {
		f.halt(syscall.SIGKILL)
		time.Sleep(interval)
	}
}

// scanProcesses finds children by reading the parent of every process of the machine.
func scanProcesses() func(parent int) []int {
	children := map[int][]int{}
	pids, _ := process.Pids()
	for _, pid := range pids {
		if parent, err := (&process.Process{Pid: pid}).Ppid(); err == nil {
			children[int(parent)] = append(children[int(parent)], int(pid))
		}
	}
	return func(parent int) []int { return children[parent] }
}
