package chaos

import (
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"example.com/kestrel/internal/lab/launch"
)

// slowDisks makes each synced write of most nodes take longer, and each node's by its own time.
// Cells then propose expiries ahead of the owners' deadlines, and must hold back every answer that shows one.
func (o *round) slowDisks() {
	const calls = "pwrite64,fsync,fdatasync"
	o.lossy, o.slowCommits = true, true
	delays := map[*launch.Site]time.Duration{}
	for _, site := range o.cluster.Sites {
		if o.random.IntN(4) > 0 {
			delays[site] = 100*time.Millisecond + o.upTo(time.Second)
		}
	}
	var tracers []*exec.Cmd
	o.steps = append(o.steps, step{what: fmt.Sprint("slow disks at ", len(delays), " sites"), begins: true, do: func() {
		for site, delay := range delays {
			tracer := exec.CommandContext(o.ctx, "strace", "-qq", "-f", "-o", "/dev/null", "-e", "trace="+calls,
				"-e", fmt.Sprintf("inject=%s:delay_exit=%d", calls, delay.Microseconds()), "-p", strconv.Itoa(site.PID()))
			if o.check(tracer.Start()); tracer.Process != nil {
				tracers = append(tracers, tracer)
			}
		}
	}}, step{at: o.stop, what: "undo slow disks", ends: true, do: func() {
		for _, tracer := range tracers {
			_ = tracer.Process.Signal(syscall.SIGTERM)
			if err := tracer.Wait(); tracer.ProcessState.ExitCode() > 0 {
				o.check(fmt.Errorf("strace: %w", err))
			}
		}
	}})
}
