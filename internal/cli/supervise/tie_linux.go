package supervise

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tiePeriod is how often the guard looks for process groups that its program has made.
	tiePeriod = 500 * time.Millisecond
	// Each tie takes two descriptors. Groups beyond mostTies are left to the guard's and the holder's own signals.
	mostTies = 256
)

// tie has the kernel kill a process group when this process dies, which covers the death of the guard and the holder together.
// This process alone has both ends of a pipe, each set to raise SIGKILL in that group when the other closes, so the program can undo nothing.
type tie [2]int

func (t *tie) open() error { return unix.Pipe2(t[:], unix.O_CLOEXEC) }

func (t *tie) aim(group int) {
	for _, end := range t {
		for _, setting := range [][2]int{{unix.F_SETOWN, -group}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			// It fails if the group has ended already.
			_, _ = unix.FcntlInt(uintptr(end), setting[0], setting[1])
		}
	}
}

// outlastTies takes a file over, and returns one that keeps it open. If this process dies, it closes only after the ties.
// Linux may close a dead process's files in any order, and take its time between two. But this one waits unread in a socket,
// so its turn comes only once that has closed, behind all the rest.
func outlastTies(file *os.File) *os.File {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return file
	}
	defer unix.Close(ends[0])
	carrier := os.NewFile(uintptr(ends[1]), "carrier")
	if unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0) != nil {
		_ = carrier.Close()
		return file
	}
	_ = file.Close()
	return carrier
}

// startTied starts a command that leads a process group. It ties that, and from then on the groups that its descendants make.
func startTied(command *exec.Cmd, _ *os.File, members *census) error {
	var first tie
	if err := first.open(); err != nil {
		return err
	}
	members.take()
	// This covers the moment before the pipe is set.
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := command.Start(); err != nil {
		return err
	}
	first.aim(command.Process.Pid)
	go func() {
		for ties := map[int]tie{command.Process.Pid: first}; ; time.Sleep(tiePeriod) {
			tieGroups(ties, members.take())
		}
	}()
	return nil
}

func tieGroups(ties map[int]tie, members []int) {
	for group, t := range ties {
		// The kernel knows the group by more than its number, so the signal reaches no later one.
		if errors.Is(syscall.Kill(-group, 0), syscall.ESRCH) {
			_, _ = unix.Close(t[0]), unix.Close(t[1])
			delete(ties, group)
		}
	}
	for _, pid := range members {
		t, tied := ties[pid]
		if group, _ := syscall.Getpgid(pid); group != pid || tied || len(ties) >= mostTies {
			continue
		}
		if t.open() == nil {
			t.aim(pid)
			ties[pid] = t
		}
	}
}
