package supervise

import (
	"os"
	"slices"
	"syscall"

	"github.com/shirou/gopsutil/v4/process"
)

// resumeSignal tells a guard that the guard of an outer hold has paused its program, and left it so.
const resumeSignal = syscall.SIGUSR1

// resumption is the family without the programs of other guards, whose leases may be over.
type resumption struct {
	// members has parents first. Those with children are in parents or in guards too.
	members, parents, guards []int
}

func (f *family) resumable() (r resumption) {
	self, find := os.Getpid(), childFinder(f.meanwhile)
	r.members = slices.Collect(descendants(self, f.spared, func(parent int) []int {
		children := find(parent)
		switch {
		case parent == self || len(children) == 0:
		case isGuard(parent):
			r.guards = append(r.guards, parent)
			return nil
		default:
			r.parents = append(r.parents, parent)
		}
		return children
	}))
	return r
}

// resume undoes pause, and returns the members that have children. Those come after their children, because a wrapper
// such as su stops itself when it finds its child stopped.
func (g *guard) resume() (parents []int) {
	r := g.resumable()
	for _, pid := range slices.Backward(r.members) {
		g.wake(pid, syscall.SIGCONT)
	}
	if !g.paused {
		g.signalGroup(syscall.SIGCONT)
	}
	for _, pid := range r.guards {
		g.wake(pid, resumeSignal)
	}
	return r.parents
}

// wake sends a signal that lets a process run, unless the time has run out since the resume began.
func (g *guard) wake(pid int, signal syscall.Signal) {
	if g.keepTime(); !g.paused {
		_ = syscall.Kill(pid, signal)
	}
}

// resumeAgain continues those of resume's parents that have stopped since, and returns those that are still there.
// A wrapper that saw its child stop in the moment before it was paused itself acts on that only afterwards.
func (g *guard) resumeAgain(parents []int) (left []int) {
	for _, pid := range parents {
		g.keepTime()
		status, err := (&process.Process{Pid: int32(pid)}).Status()
		if err != nil {
			continue
		}
		left = append(left, pid)
		if slices.Contains(status, process.Stop) {
			g.wake(pid, syscall.SIGCONT)
		}
	}
	return left
}

func isGuard(pid int) bool {
	argv, _ := (&process.Process{Pid: int32(pid)}).CmdlineSlice()
	return len(argv) > 1 && argv[0] == guardName && argv[1] == GuardCommand
}
