package drill

import (
	"os"
	"os/signal"
	"syscall"
	"time"
)

const (
	// stormAfter is how long after a fault its victims' subscribers attach elsewhere: as the failover ends.
	stormAfter = 2 * time.Second
	// stormSignal tells a load process to begin its storm of creates.
	stormSignal = syscall.SIGUSR1
)

func catchSignals() <-chan os.Signal {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, stormSignal, wantedSignal)
	return signals
}

// startStorm follows a fault that silences controllers with the workload's storm.
func (o outage) startStorm() {
	if o.Workload.Storm == 0 || len(o.silenced) == 0 {
		return
	}
	o.helpers.Go(func() {
		if !o.sleep(stormAfter) {
			return
		}
		for _, w := range o.survivors {
			w.signal(stormSignal)
		}
	})
}
