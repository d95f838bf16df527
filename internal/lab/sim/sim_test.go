package sim

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 133, "how many seeds to run")
	slowGrant = flag.Duration("slow", grantWithin, "name the seeds whose grant takes longer than this")
	tracing   = flag.Bool("story", false, "print everything that happens")
)

// Fewer than maxLostShare of the runs may lose their majority to a change of voters, out of at least rateSeeds.
const (
	maxLostShare = 0.01
	rateSeeds    = 800
)

// Those runs are too rare to show a small rise, but their cause is not. Voters are changing for about 10% of the
// time, give or take 0.6 between batches.
const maxExposedShare = 0.125

func TestMain(m *testing.M) {
	// A run keeps little and throws much away.
	debug.SetGCPercent(1000)
	os.Exit(m.Run())
}

func story(t *testing.T) io.Writer {
	if !*tracing {
		return nil
	}
	out := bufio.NewWriter(os.Stdout)
	t.Cleanup(func() { require.NoError(t, out.Flush()) })
	return out
}

// eachSeed runs seeds on every processor, for as long as run returns true.
func eachSeed(first, count uint64, run func(seed uint64) bool) {
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count; n = taken.Add(1) {
				if !run(first + n - 1) {
					taken.Store(count)
				}
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T) {
	var mu sync.Mutex
	var total Counts
	trace := story(t)
	check := func(seed uint64) bool {
		outcome := Run(seed, trace)
		mu.Lock()
		defer mu.Unlock()
		total.Add(outcome.Counts)
		if outcome.SlowestGrant > *slowGrant {
			t.Logf("seed %d: the grant took %v", seed, outcome.SlowestGrant)
		}
		if outcome.Err != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./internal/lab/sim -run TestSeeds -seeds 1 -seed %d -story", seed, outcome.Err, seed)
		}
		return true
	}
	count := *seedCount
	eachSeed(*firstSeed, count, check)
	// Some runs must lose their majority, and a small batch cannot tell how many do.
	if count >= 100 && count < rateSeeds && total.MajoritiesLost > 0 {
		eachSeed(*firstSeed+count, rateSeeds-count, check)
		count = rateSeeds
	}
	t.Logf("%d seeds: %+v", count, total)
	if count >= 100 {
		require.Less(t, float64(total.MajoritiesLost), maxLostShare*float64(count))
		require.Less(t, total.Exposed.Seconds(), maxExposedShare*total.Simulated.Seconds(), "changes of voters have become longer or more frequent")
		total.MajoritiesLost = 1
		require.NotContains(t, fmt.Sprintf("%+v", total), ":0 ", "something that the runs should exercise never happened")
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(6) {
		first := Run(seed, nil)
		require.Equal(t, first, Run(seed, nil), "seed %d", seed)
		require.NotEqual(t, first.Digest, Run(seed+1, nil).Digest)
	}
	require.Equal(t, Run(1, nil), Run(1, io.Discard), "telling the story changed it")
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for planted, expected := range map[bug]rule{
		skipsFenceCheck:        oldFenceFails,
		acknowledgesBeforeSync: savedByMajority,
		trustsOldDisk:          replicasAgree,
		trustsEarlierRun:       replicasAgree,
		shortensPermits:        oneBeliever,
		dropsDrains:            movesCarry,
		dropsGrants:            movesCarry,
	} {
		t.Run(string(planted), func(t *testing.T) {
			var caught atomic.Uint64
			eachSeed(1, 1000, func(seed uint64) bool {
				var broken violation
				if errors.As(runWith(seed, nil, planted).Err, &broken) && broken.rule == expected {
					caught.CompareAndSwap(0, seed)
				}
				return caught.Load() == 0
			})
			require.NotZero(t, caught.Load())
			t.Logf("caught by seed %d", caught.Load())
		})
	}
}

// Few random runs lose a whole region among voters that are near enough to each other for this bug to show.
func TestHeirsThatDoNotWaitAreCaught(t *testing.T) {
	for planted, expected := range map[bug]rule{"": "", ignoresEmbargo: oneBeliever} {
		w := newWorld(1, story(t))
		w.shape, w.quiet, w.bug = plainShape(), true, planted
		w.regions = 3
		var broken violation
		err := w.play(func() {
			w.found()
			for _, row := range w.network.roundTrips {
				for i := range row {
					row[i] = min(row[i], 40*time.Millisecond)
				}
			}
			s := scene{w, t, w.ledgers[0], w.addOperator(w.sites[len(w.sites)-1])}
			s.await(5*time.Second, "the cells to start", func() bool { return w.unsettled() == "" })
			s.owner("C2", 0)
			heir := s.waiter("A1")
			s.network.split(s.region(2), s.except(s.region(2)...))
			s.take(heir)
		}).Err
		require.Equal(t, planted != "", errors.As(err, &broken), "%v", err)
		require.Equal(t, expected, broken.rule)
	}
}

// The sponsors miss the owner for long enough to warn of it, and then answer it again.
func TestAWithdrawalThatDoesNotLastIsCaught(t *testing.T) {
	for planted, expected := range map[bug]rule{"": "", heedsWarnings: oneBeliever} {
		w := newWorld(1, story(t))
		w.shape, w.quiet, w.bug = plainShape(), true, planted
		var broken violation
		err := w.play(func() {
			w.found()
			s := scene{w, t, w.ledgers[0], w.addOperator(w.sites[len(w.sites)-1])}
			s.await(5*time.Second, "the cells to start", func() bool { return w.unsettled() == "" })
			s.owner("E2", 0)
			s.waiter("A2")
			// Such loss excuses the expiry itself, which leaves the owner's belief to be checked.
			s.loss = 2 * mildLoss
			for range 10 {
				s.after(time.Second, s.network.cut(s.at("E2"), s.sites))
				s.runFor(10 * time.Second)
			}
		}).Err
		require.Equal(t, planted != "", errors.As(err, &broken), "%v", err)
		require.Equal(t, expected, broken.rule)
	}
}
