package launch

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology"
)

// stopTimeout is how long a node has to shut down before it is killed.
const stopTimeout = 5 * time.Second

// Site is one node of a cluster. Its methods are safe for concurrent use.
type Site struct {
	topology.Site
	RegionIndex, Index int
	// HTTP is the base URL of the node's HTTP port.
	HTTP             string
	DataDir, MarkDir string
	// Argv starts the node.
	Argv    []string
	LogFile string

	cluster *Cluster
	mu      sync.Mutex
	current *process
	// unused is set from the cluster's creation until the site's first start.
	unused bool
}

// Process is a program that has been started.
type Process interface {
	Signal(os.Signal) error
	Wait() error
	PID() int
}

// Command is the Process of the operating system.
type Command struct{ *exec.Cmd }

// Signal fails for a process that has ended.
func (c Command) Signal(signal os.Signal) error { return c.Process.Signal(signal) }

// PID is the process's number.
func (c Command) PID() int { return c.Process.Pid }

type process struct {
	Process
	exited chan struct{}
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (s *Site) process() *process {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

// Running reports whether the node's process exists, paused or not.
func (s *Site) Running() bool { return s.process().running() }

// PID is the node's latest process, or zero if it was never started.
func (s *Site) PID() int {
	if p := s.process(); p != nil {
		return p.PID()
	}
	return 0
}

// Start starts the node and does not wait for it to be ready.
func (s *Site) Start() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current.running() {
		return fmt.Errorf("node %s is already running", s.Name)
	}
	log, err := os.OpenFile(s.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(s.Argv[0], s.Argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = slices.Clone(s.cluster.env), log, log
	if s.unused {
		s.unused, cmd.Env = false, append(cmd.Env, config.NewSiteVariable+"=1")
	}
	// In a group of its own, a node does not see the terminal's Ctrl-C before its launcher does.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	s.cluster.tether.Attach(cmd)
	started := &process{Command{cmd}, make(chan struct{})}
	switch spec := s.cluster.spec; {
	case spec.Spawn != nil:
		started.Process, err = spec.Spawn(s, cmd)
	case spec.Start != nil:
		err = spec.Start(s, cmd)
	default:
		err = cmd.Start()
	}
	if err != nil {
		return fmt.Errorf("start node %s: %w", s.Name, err)
	}
	go func() {
		_ = started.Wait() // The node's log says why it ended.
		close(started.exited)
	}()
	s.current = started
	return nil
}

// Stop shuts the node down in order, or kills it if that takes too long.
func (s *Site) Stop() {
	p := s.process()
	if p == nil {
		return
	}
	p.signal(syscall.SIGTERM)
	p.signal(syscall.SIGCONT)
	overdue := time.AfterFunc(stopTimeout, func() { p.signal(syscall.SIGKILL) })
	defer overdue.Stop()
	<-p.exited
}

// Kill crashes the node and waits until it is gone. Its marks survive, as they do a real crash.
func (s *Site) Kill() {
	if p := s.process(); p != nil {
		p.signal(syscall.SIGKILL)
		<-p.exited
	}
}

// Pause freezes the node.
func (s *Site) Pause() { s.process().signal(syscall.SIGSTOP) }

// Resume wakes a paused node.
func (s *Site) Resume() { s.process().signal(syscall.SIGCONT) }

// Restart crashes the node, if it runs, and starts it again.
func (s *Site) Restart() error {
	s.Kill()
	return s.Start()
}

// Reboot crashes the node and loses what its machine held in memory. The node stays down until Start.
func (s *Site) Reboot() error {
	s.Kill()
	// Only a virtual process can lose what it has not synced.
	if p := s.process(); p != nil {
		if virtual, can := p.Process.(interface{ CutPower(dir string) error }); can {
			if err := virtual.CutPower(s.DataDir); err != nil {
				return err
			}
		}
	}
	return os.RemoveAll(s.MarkDir)
}

// Wipe is Reboot with the loss of the disk too.
func (s *Site) Wipe() error {
	if err := s.Reboot(); err != nil {
		return err
	}
	return os.RemoveAll(s.DataDir)
}

// signal does nothing to a process that has ended.
func (p *process) signal(signal syscall.Signal) {
	if p != nil {
		_ = p.Signal(signal)
	}
}
