package drill

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	clockReadings = 8
	// Readings are spread at random over so much time for each machine, so that they seldom queue.
	clockTimePerMachine = 600 * time.Microsecond
)

// clock is a machine's clock as the conductor read it in the quickest of some round trips.
type clock struct{ ahead, roundTrip time.Duration }

// Clocks says how far the machines' clocks were apart. Histories are corrected for that.
type Clocks struct {
	// Apart is the widest difference before the drill, and Drift the most that any difference changed during it.
	Apart tally.Millis `json:"apart_ms"`
	Drift tally.Millis `json:"drift_ms"`

	drift time.Duration
}

// readClocks is called while no node runs. It leaves out machines that do not answer.
func (c *conductor) readClocks(ctx context.Context) map[string]clock {
	c.Progress("reading the clocks")
	ctx, cancel := context.WithTimeout(ctx, c.JoinLimit)
	defer cancel()
	var reading sync.WaitGroup
	hosts, clocks := c.hosts(), map[string]clock{}
	for _, host := range hosts {
		reading.Go(func() {
			for range clockReadings {
				sleep.For(ctx, rand.N(time.Duration(len(hosts))*clockTimePerMachine))
				asked := history.Unshifted()
				answer, err := clockStep.call(ctx, c.peers, host, none{})
				roundTrip := history.Unshifted().Sub(asked)
				c.mutex.Lock()
				if best, found := clocks[host]; err == nil && (!found || roundTrip < best.roundTrip) {
					clocks[host] = clock{answer.Out.Sub(asked) - roundTrip/2, roundTrip}
				}
				c.mutex.Unlock()
			}
		})
	}
	reading.Wait()
	clocks[c.Host] = clock{}
	return clocks
}

func compareClocks(before, after map[string]clock) Clocks {
	var least, most, leastDrift, mostDrift time.Duration
	for host, then := range before {
		least, most = min(least, then.ahead), max(most, then.ahead)
		if now, found := after[host]; found {
			leastDrift, mostDrift = min(leastDrift, now.ahead-then.ahead), max(mostDrift, now.ahead-then.ahead)
		}
	}
	return Clocks{millis(most - least), millis(mostDrift - leastDrift), mostDrift - leastDrift}
}

func millis(duration time.Duration) tally.Millis { return tally.ToMillis(duration.Microseconds()) }
