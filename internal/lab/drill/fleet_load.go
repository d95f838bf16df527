package drill

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/load"
)

const (
	loadLog = "load.log"
	// shortNotice is enough for a load to read a time before it has passed.
	shortNotice = 500 * time.Millisecond
)

// loadProcess is a machine's controllers, hosts and askers. It is apart from the member so that it can be frozen.
type loadProcess struct {
	cmd   *exec.Cmd
	times io.Writer
	// asked has the moments whose times it wants, and is closed when it has ended.
	asked chan load.Moment
	log   string
}

func startLoad(m Machine, stepLimit time.Duration, start func(*exec.Cmd) error) (*loadProcess, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &loadProcess{asked: make(chan load.Moment), log: filepath.Join(m.Dir, loadLog), cmd: exec.Command(
		self, "drill", "load", m.dir, "--machine", m.Host, "--dir", m.Dir, "--ask",
		"--step-limit", stepLimit.String(), "--clock-ahead", m.ClockAhead.String(),
	)}
	log, err := os.Create(p.log)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p.cmd.Stderr, p.cmd.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
	p.cmd.Env = append([]string{"GOGC=300"}, os.Environ()...)
	in, inErr := p.cmd.StdinPipe()
	out, outErr := p.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := start(p.cmd); err != nil {
		return nil, err
	}
	setNiceness(p.cmd.Process.Pid, workerNiceness)
	p.times = in
	go func() {
		defer close(p.asked)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			p.asked <- load.Moment(lines.Text())
		}
		_ = p.cmd.Wait() // Its problems are in a file for the check, and a crash leaves its history cut short.
	}()
	return p, nil
}

// await returns when the load is ready for a moment.
func (p *loadProcess) await(ctx context.Context, moment load.Moment) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case asked := <-p.asked:
		if asked != moment {
			return fmt.Errorf("its load ended before the %s; see %s", moment, p.log)
		}
		return nil
	}
}

// tell gives the time of the moment that the load is ready for. If it has ended, await says so.
func (p *loadProcess) tell(at history.Time) { fmt.Fprintf(p.times, "%.6f\n", float64(at)/1e6) }

// finish lets the load complete its files.
func (p *loadProcess) finish(ctx context.Context) {
	p.tell(history.Now().Add(shortNotice))
	select {
	case <-p.asked:
	case <-ctx.Done():
	}
}

func (p *loadProcess) signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

func (p *loadProcess) kill() {
	p.signal(syscall.SIGKILL)
	for open := true; open; {
		_, open = <-p.asked
	}
}
