package drill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// Clocks are read in passes. Each after the first is for those whose quickest round trip was longer by
	// more than clockSlack than the quickest to their region: it had queued, and perhaps one way only.
	clockPasses, readingsPerPass = 5, 4
	clockSlack                   = 4 * time.Millisecond
	// A pass spreads its readings at random over so much time for each machine.
	clockTimePerMachine = 2 * time.Millisecond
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
	unsure, clocks := c.hosts(), map[string]clock{}
	for range clockPasses {
		var reading sync.WaitGroup
		for _, host := range unsure {
			reading.Go(func() { c.readClock(ctx, host, time.Duration(len(unsure))*clockTimePerMachine, clocks) })
		}
		reading.Wait()
		unsure = slices.DeleteFunc(unsure, wellRead(c.plan.Machines, c.Host, clocks))
	}
	clocks[c.Host] = clock{}
	return clocks
}

func (c *conductor) readClock(ctx context.Context, host string, spread time.Duration, clocks map[string]clock) {
	for range readingsPerPass {
		sleep.For(ctx, rand.N(spread))
		asked := history.Unshifted()
		answer, err := clockStep.call(ctx, c.peers, host, none{})
		roundTrip := history.Unshifted().Sub(asked)
		c.mutex.Lock()
		if best, found := clocks[host]; err == nil && (!found || roundTrip < best.roundTrip) {
			clocks[host] = clock{answer.Out.Sub(asked) - roundTrip/2, roundTrip}
		}
		c.mutex.Unlock()
	}
}

// wellRead tells the clocks that need no more readings.
func wellRead(regions [][]string, self string, clocks map[string]clock) func(host string) bool {
	good := map[string]bool{self: true}
	for _, hosts := range regions {
		hosts = slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return host == self || clocks[host] == clock{} })
		quickest := tally.Never
		for _, host := range hosts {
			quickest = min(quickest, clocks[host].roundTrip)
		}
		for _, host := range hosts {
			good[host] = clocks[host].roundTrip-quickest <= clockSlack
		}
	}
	return func(host string) bool { return good[host] }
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
