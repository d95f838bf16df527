package supervise

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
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
