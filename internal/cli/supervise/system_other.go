//go:build !linux

package supervise

import (
	"os"
	"os/exec"
	"syscall"
	"time"
)

func executable() (string, error) { return os.Executable() }

// adoptOrphans has no means outside Linux. There an orphan is found only by its process group.
func adoptOrphans() {}

// newAlarm has no means outside Linux. There only the holder continues a paused guard.
func newAlarm(syscall.Signal) (set func(after time.Duration)) { return func(time.Duration) {} }

// postLookouts is not needed outside Linux, where nothing kills a guard that is late.
func postLookouts(func(pins)) {}

// pins have no means outside Linux. There anyone's SIGCONT lets a paused program run until the next sweep.
type pins map[int]bool

func (pins) pin(int) {}

func (pins) unpin(func()) {}

// census is not needed outside Linux, where a search takes no longer for threads.
type census struct{}

func (*census) pause(int) {}

func childFinder(func()) func(parent int) []int { return scanProcesses() }

// outlastTies has nothing to do outside Linux, where a guard is given no file to keep.
func outlastTies(file *os.File) *os.File { return file }

// tie must stay open for as long as this process lives.
var tie *os.File

// startTied starts a command whose process group is killed when this process dies. The holder hears of
// that death, by the end of the outcomes, only afterwards.
func startTied(command *exec.Cmd, outcomes *os.File, _ *census) (err error) {
	tie, err = startWatched(command, outcomes)
	return err
}
