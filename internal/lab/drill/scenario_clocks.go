package drill

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"example.com/kestrel/internal/lab/check"
)

// ErrNeedsClocks says that processes cannot be given clocks of their own.
var ErrNeedsClocks = errors.New("this drill needs time namespaces that apply at exec (Linux 6.1, root, and unshare from util-linux)")

var clockScenarios = []Scenario{{
	Name:    "clocks-apart",
	Summary: "Every process has a clock of its own, seconds from the next; nodes restart on other clocks, and a region goes dark",
	Tune:    func(o *Options) { withSearch(o); o.Sites = []int{3} },
	Prepare: (*Drill).separateClocks,
	Demand:  someFailover,
	Play: func(d *Drill) {
		change := d.begin(check.Fault{Name: "the nodes of r1 restart"})
		d.restartInTurn(d.region(1))
		change.last(shortFault)
		change.end()
		fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
		restore := d.darken(0)
		fault.awaitFailover()
		restore()
		fault.end()
	},
}}

// separateClocks makes the stage offset each process's monotonic and boot clocks.
func (d *Drill) separateClocks() error {
	d.clocksApart = true
	return d.stage.tryClocks()
}

// tryClocks fails unless offsetClocks works here.
func tryClocks() error {
	own, _ := os.Readlink("/proc/self/ns/time")
	probe := exec.Command("readlink", "/proc/self/ns/time")
	offsetClocks(probe, 1)
	if other, err := probe.Output(); err != nil || string(other) == own+"\n" {
		return ErrNeedsClocks
	}
	return nil
}

const monotonicStride, bootStride, offsetSpan = 23, 37, 61

func offsetSeconds(n, stride int64) int64 { return n * stride % offsetSpan }

// offsetClocks makes a command the nth to run on clocks of its own. The offsets rise and fall by
// seconds from one to the next, and lie within a minute.
func offsetClocks(cmd *exec.Cmd, n int64) {
	seconds := func(stride int64) string { return strconv.FormatInt(offsetSeconds(n, stride), 10) }
	cmd.Args = append([]string{"unshare", "--time", "--monotonic", seconds(monotonicStride), "--boottime", seconds(bootStride), cmd.Path}, cmd.Args[1:]...)
	var err error
	if cmd.Path, err = exec.LookPath("unshare"); err != nil {
		cmd.Err = fmt.Errorf("%w: %w", ErrNeedsClocks, err)
	}
}
