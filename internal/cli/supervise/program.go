// Package supervise runs a program only while a lease is held: paused in doubt, asked to stop on a
// recall, and killed on a loss. The signals go to the program's whole process group.
package supervise

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/client"
)

// StopTime is how long a program has between SIGTERM and SIGKILL.
const StopTime = 4 * time.Second

// Program is a command that runs at most once.
type Program struct {
	command *exec.Cmd
	exited  chan error

	mu                         sync.Mutex
	started, running, stopping bool
	paused                     bool
}

// New prepares a command with this process's standard streams and environment, and the added settings.
func New(argv []string, environment ...string) (*Program, error) {
	if _, err := exec.LookPath(argv[0]); err != nil {
		return nil, err
	}
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.Env = append(os.Environ(), environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	dieWithParent(command.SysProcAttr)
	return &Program{command: command, exited: make(chan error, 1)}, nil
}

// Exited delivers the result of the program's run.
func (p *Program) Exited() <-chan error { return p.exited }

// Run starts the program if the lease is held now, and returns when nothing is left of it.
func (p *Program) Run(lease *client.Lease) {
	// The kernel sends the parent's death signal when the starting thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if !p.start(lease) {
		return
	}
	err := p.command.Wait()
	p.mu.Lock()
	p.signal(syscall.SIGKILL)
	p.running = false
	p.mu.Unlock()
	p.exited <- err
}

func (p *Program) start(lease *client.Lease) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.started || lease.Err() != nil {
		return false
	}
	p.started = true
	p.command.Env = append(p.command.Env, "KESTREL_RECORD="+lease.Key(), fmt.Sprint("KESTREL_FENCE=", lease.Fence()))
	if err := p.command.Start(); err != nil {
		p.exited <- err
		return false
	}
	p.running = true
	return true
}

// Follow brings the program in line with the lease's present state. Call it on each event.
func (p *Program) Follow(lease *client.Lease) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.running {
		return
	}
	state := lease.Err()
	switch {
	case errors.Is(state, client.ErrLost), errors.Is(state, client.ErrReleased):
		p.signal(syscall.SIGKILL)
		return
	case errors.Is(state, client.ErrDoubt):
		p.paused = true
		p.signal(syscall.SIGSTOP)
		return
	case p.paused:
		p.paused = false
		p.signal(syscall.SIGCONT)
	}
	if errors.Is(state, client.ErrRecalled) && !p.stopping {
		p.stopping = true
		p.signal(syscall.SIGTERM)
		time.AfterFunc(StopTime, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.signal(syscall.SIGKILL)
		})
	}
}

func (p *Program) signal(signal syscall.Signal) {
	if p.running {
		// It fails only if the group is gone already.
		_ = syscall.Kill(-p.command.Process.Pid, signal)
	}
}
