// Package tether ends child processes when their parent dies, however it dies. The children
// inherit one end of a pipe and the parent alone holds the other.
package tether

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

const variable = "KESTREL_LIFELINE_FD"

// firstExtraFile is the descriptor that a child's first extra file gets.
const firstExtraFile = 3

// Line is the parent's side.
type Line struct{ child, parent *os.File }

// New returns a line with no children.
func New() (*Line, error) {
	child, parent, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer child.Close()
	// All children share this end's mode. Starting one would switch a file from os.Pipe back to
	// blocking while another switches it forth, and that one's read would then fail at once.
	plain, err := unix.FcntlInt(child.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		parent.Close()
		return nil, err
	}
	return &Line{os.NewFile(uintptr(plain), "tether"), parent}, nil
}

// Attach ties a command, whose Env is already set, to the line.
func (l *Line) Attach(cmd *exec.Cmd) {
	cmd.Env = append(cmd.Env, variable+"="+strconv.Itoa(firstExtraFile+len(cmd.ExtraFiles)))
	cmd.ExtraFiles = append(cmd.ExtraFiles, l.child)
}

// Close tells the children to end.
func (l *Line) Close() {
	l.parent.Close()
	l.child.Close()
}

// Follow returns a context that also ends when the line to this process's parent does, if it has one.
func Follow(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	fd, err := strconv.Atoi(os.Getenv(variable))
	var stat unix.Stat_t
	if err != nil || unix.Fstat(fd, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFIFO {
		return ctx, cancel
	}
	go func() {
		defer cancel()
		// Unlike a read, a poll does not depend on the pipe's blocking mode, which every process
		// that shares the pipe can change.
		for {
			if _, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1); !errors.Is(err, unix.EINTR) {
				return
			}
		}
	}()
	return ctx, cancel
}
