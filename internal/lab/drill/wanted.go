package drill

import (
	"syscall"
	"time"

	"example.com/kestrel/internal/lab/load"
)

const (
	// wantedAfter is how long after a fault some of its records are asked for.
	wantedAfter = time.Second
	// wantedSignal tells a load process of a fleet to ask for those of the first region.
	wantedSignal = syscall.SIGUSR2
)

// startWanting follows the run's first fault, if it silences controllers, with requests for their records.
func (o outage) startWanting(lost sites) {
	if o.Workload.Wanted == 0 || o.index > 0 || len(lost) == 0 {
		return
	}
	o.helpers.Go(func() {
		if !o.sleep(wantedAfter) {
			return
		}
		for _, w := range o.survivors {
			_ = w.send(load.Order{Want: lost}) // The end of a load process aborts the drill.
		}
	})
}

func (a Assignment) firstRegion() (found sites) {
	for number, site := range a.Fleet {
		if site.Region == a.Fleet[0].Region {
			found = append(found, int32(number))
		}
	}
	return found
}
