package supervise

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/shared/clock"
)

// firstPrivateFile is above the descriptors that scripts name, which the program must get unchanged.
const firstPrivateFile = 64

// order is a message from the holder to the guard. Its zero fields change nothing.
type order struct {
	// Argv is the program, which starts as soon as it may run, and Environment its added settings.
	Argv, Environment []string
	// Until is the reading of [now] at which the lease falls into doubt.
	Until time.Duration
	// Stop ends the program with a grace, and Kill without.
	Stop, Kill bool
}

// mailbox merges the holder's orders, so that none waits behind stale ones, however slow its steps are.
type mailbox struct {
	// arrived tells of orders, and is closed when the holder has died.
	arrived  chan struct{}
	orphaned atomic.Bool
	mu       sync.Mutex
	merged   order
}

func readOrders(from io.Reader) *mailbox {
	m := &mailbox{arrived: make(chan struct{}, 1)}
	go func() {
		defer close(m.arrived)
		defer m.orphaned.Store(true)
		for decoder := gob.NewDecoder(from); ; {
			var o order
			if decoder.Decode(&o) != nil {
				return
			}
			m.put(o)
		}
	}()
	return m
}

func (m *mailbox) put(o order) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if o.Argv != nil {
		m.merged.Argv, m.merged.Environment = o.Argv, o.Environment
	}
	m.merged.Until = cmp.Or(o.Until, m.merged.Until)
	m.merged.Stop = m.merged.Stop || o.Stop
	m.merged.Kill = m.merged.Kill || o.Kill
	select {
	case m.arrived <- struct{}{}:
	default:
	}
}

// latest is the sum of all orders so far. To obey it again changes nothing.
func (m *mailbox) latest() order {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.merged
}

// outcome is the guard's last word: nothing is left of the program.
type outcome struct {
	Status syscall.WaitStatus
	// Failure says why the program could not start.
	Failure string
}

// now reads a clock that all processes share, nobody sets, and a suspend does not stop.
func now() time.Duration { return time.Duration(clock.Now()) }

// bequeath returns a private descriptor of a file, which the processes started from now on inherit.
func bequeath(file *os.File) (int, error) {
	return unix.FcntlInt(file.Fd(), unix.F_DUPFD, firstPrivateFile)
}

// startGuard gives the guard its files, and names them in its arguments.
func startGuard(guard *exec.Cmd, ends ...*os.File) error {
	for _, end := range ends {
		fd, err := bequeath(end)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		guard.Args = append(guard.Args, fmt.Sprint(fd))
	}
	return guard.Start()
}

// inherit opens a file that [startGuard] has named, and keeps it from the program.
func inherit(argument string) (*os.File, error) {
	var fd int
	var stat unix.Stat_t
	if _, err := fmt.Sscan(argument, &fd); err != nil || fd < firstPrivateFile || unix.Fstat(fd, &stat) != nil {
		return nil, errors.New("only kestrel hold can start a guard")
	}
	unix.CloseOnExec(fd)
	return os.NewFile(uintptr(fd), "holder"), nil
}
