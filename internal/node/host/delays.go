package host

import (
	"log/slog"
	"runtime"
	"time"

	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/process/threads"
)

// quietFor is how long delays are not logged again, unless they grow by a quarter.
const quietFor = time.Minute

// delayLog tells an operator which step of the renewals has put leases at risk.
type delayLog struct {
	longest time.Duration
	at      time.Time
}

func (l *delayLog) log(to *slog.Logger, delays permit.Delays) {
	if !delays.Risky || time.Since(l.at) < quietFor && delays.Longest() < l.longest*5/4 {
		return
	}
	l.longest, l.at = delays.Longest(), time.Now()
	short := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	node := threads.Strain()
	to.Info("renewals were late",
		"sent_apart", short(delays.Sent), "came_apart", short(delays.Came), "sponsors_took", short(delays.Answered), "touch_took", short(delays.Touched),
		"work_waited", short(node.Longest), "machine_busy_percent", int(100*node.Used), "threads", runtime.GOMAXPROCS(0))
}
