// Package supervise runs a program only while a lease is held: paused in doubt, asked to stop on a
// recall, and killed on a loss. Each signal goes to the program and all its descendants.
//
// The program's parent is a second process, the guard. The lease's holder tells it until when the
// program may run, so the program stops in time also if the holder is paused or killed. If the
// guard is killed, the holder kills what it leaves behind.
package supervise

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/presence"
)

const (
	// StopTime is how long a program has between SIGTERM and SIGKILL.
	StopTime = 4 * time.Second
	// GuardCommand is the argument with which this executable must call [Guard].
	GuardCommand = "guard"
	// guardName keeps the guard from being killed by name together with the holder. Its number
	// tells an outer guard that this one takes resumeSignal, which those of 0.6.0 ignore.
	guardName = "lease-guard-2"
	// The holder passes on the lease's deadline at an interval between these, sooner as it nears.
	shortestInterval, longestInterval = 10 * time.Millisecond, 200 * time.Millisecond
)

// ExitError is the end of a program that failed.
type ExitError struct{ status syscall.WaitStatus }

// Code is the program's exit code, or like a shell's 128 plus the signal that ended it.
func (e ExitError) Code() int {
	if e.status.Signaled() {
		return 128 + int(e.status.Signal())
	}
	return e.status.ExitStatus()
}

func (e ExitError) Error() string {
	if e.status.Signaled() {
		return fmt.Sprint("signal: ", e.status.Signal())
	}
	return fmt.Sprint("exit status ", e.status.ExitStatus())
}

// Program is a command that runs at most once.
type Program struct {
	argv  []string
	guard *os.Process
	// gone is closed when no process of the program is left, and err is then its result.
	gone chan struct{}
	err  error

	mu     sync.Mutex
	orders *gob.Encoder
	lease  *client.Lease
	// recalled says that the program has been told to stop for a recall.
	recalled atomic.Bool
}

// New prepares a command with this process's standard streams and environment, and the added
// settings. It starts the guard, so call [Program.Stop] even if the program never runs.
func New(argv []string, environment ...string) (*Program, error) {
	if _, err := exec.LookPath(argv[0]); err != nil {
		return nil, err
	}
	self, err := executable()
	if err != nil {
		return nil, err
	}
	theirOrders, orders, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirOrders.Close()
	outcomes, theirOutcomes, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, orders.Close())
	}
	defer theirOutcomes.Close()
	// A shell that has become this process may have left it children, such as a log's reader.
	strays := adopt()
	guard := &exec.Cmd{
		Path: self, Args: []string{guardName, GuardCommand},
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
		// In a group of its own, it gets none of a terminal's signals to the holder.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	guard.Env = append(os.Environ(), environment...)
	files := []*os.File{theirOrders, theirOutcomes}
	if _, socket := presence.Own(); socket != nil {
		// The holder's death must not pass for a crash while the program runs.
		files = append(files, socket)
	}
	if err := startGuard(guard, files...); err != nil {
		return nil, errors.Join(fmt.Errorf("start the command's guard: %w", err), orders.Close(), outcomes.Close())
	}
	p := &Program{argv: argv, guard: guard.Process, gone: make(chan struct{}), orders: gob.NewEncoder(orders)}
	go func() {
		defer close(p.gone)
		defer orders.Close()
		defer outcomes.Close()
		p.err = await(guard, outcomes, strays)
	}()
	return p, nil
}

// await returns the program's result once nothing is left of it.
func await(guard *exec.Cmd, outcomes *os.File, strays *family) error {
	var ended error
	if status := strays.reapUntil(guard.Process.Pid); status != 0 {
		ended = ExitError{status}
	}
	var result outcome
	unheard := gob.NewDecoder(outcomes).Decode(&result)
	switch {
	case unheard != nil:
		strays.killAll()
		//nolint:errorlint // The guard's exit code must not pass for the program's.
		return fmt.Errorf("the command was killed because its guard ended: %v", cmp.Or(ended, unheard))
	case result.Failure != "":
		return errors.New(result.Failure)
	case result.Status != 0:
		return ExitError{result.Status}
	}
	return nil
}

// Gone is closed when the program and its descendants have ended.
func (p *Program) Gone() <-chan struct{} { return p.gone }

// Err is the program's result, once it is gone.
func (p *Program) Err() error { return p.err }

// Run keeps the program in line with a lease, and returns when nothing is left of it. Only the
// first lease counts.
func (p *Program) Run(lease *client.Lease) {
	p.mu.Lock()
	first := p.lease == nil
	if first {
		p.lease = lease
	}
	p.mu.Unlock()
	if !first {
		return
	}
	p.send(order{Argv: p.argv, Environment: []string{"KESTREL_RECORD=" + lease.Key(), fmt.Sprint("KESTREL_FENCE=", lease.Fence())}})
	for {
		held := lease.Context()
		// The clock is read first, so that a pause between the readings makes the deadline earlier.
		began, left := now(), max(time.Until(lease.Deadline()), 0)
		state := lease.Err()
		if errors.Is(state, client.ErrRecalled) {
			p.recalled.Store(true)
		}
		p.send(order{
			Until: began + left,
			Stop:  errors.Is(state, client.ErrRecalled),
			Kill:  errors.Is(state, client.ErrLost) || errors.Is(state, client.ErrReleased),
		})
		interval := min(max(left/4, shortestInterval), longestInterval)
		if state != nil {
			held, interval = context.Background(), shortestInterval
		}
		select {
		case <-p.gone:
			return
		case <-held.Done():
		case <-time.After(interval):
		}
	}
}

// Stop gives the program SIGTERM and [StopTime], and returns when nothing is left of it.
func (p *Program) Stop() {
	p.send(order{Stop: true})
	<-p.gone
}

func (p *Program) send(o order) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A guard that someone has paused would carry out no order. Both calls fail only if it is gone.
	_ = p.guard.Signal(syscall.SIGCONT)
	_ = p.orders.Encode(o)
}

// Recalled reports whether a recall has stopped the program. The lease's own error hides that while it is in doubt.
func (p *Program) Recalled() bool { return p.recalled.Load() }
