package searchsim

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

var (
	wholeFleet   = flag.Bool("fleet", false, "simulate 3,000 sites on machines that lose time to a hypervisor")
	usualPause   = flag.Duration("pause", 20*time.Millisecond, "the median pause of those machines")
	longestPause = flag.Duration("longest", 1500*time.Millisecond, "the longest pause of those machines")
	onlyHosts    = flag.Bool("only-hosts", false, "pause the hosts and askers of those machines, and not their nodes")
	usualLag     = flag.Duration("lag", 4*time.Millisecond, "the longest wait for a processor on all machines")
	fleetHosts   = flag.Int("hosts", 15_000, "its hosts")
	shardSites   = flag.Int("shard", 0, "its sites_per_shard")
	rate         = flag.Float64("queries", 1000, "queries a second in that fleet")
	measured     = flag.Duration("for", 30*time.Second, "how long to measure it")
)

const (
	sitesPerMachine = 6
	// One machine in slowOneIn loses 30 to 60% of its time, and the others 5%.
	slowOneIn = 50
	// The lengths of pauses are log-normal. With a median of 20 ms, one in 700 is over 0.4 s.
	pauseSpread = 1.0
)

// withhold keeps pausing the nodes, hosts and askers of a machine, for a share of the time.
func (s *Sim) withhold(machine []*Site, share float64, median time.Duration, random *rand.Rand) {
	pause := min(time.Duration(float64(median)*math.Exp(pauseSpread*random.NormFloat64())), *longestPause)
	for _, site := range machine {
		if !*onlyHosts {
			s.Pause(site, pause)
		}
		s.PauseClient(site, pause)
	}
	mean := float64(median) * math.Exp(pauseSpread*pauseSpread/2)
	running := time.Duration(random.ExpFloat64() * mean * (1 - share) / share)
	s.after(pause+running, nil, func() { s.withhold(machine, share, median, random) })
}

func kindOf(m *searchwire.Message) string {
	switch {
	case m.Offer != nil:
		return "offer"
	case m.Receipt != nil:
		return "receipt"
	case m.Delivery.GetPassOn():
		return "delivery"
	case m.Delivery != nil:
		return "rumour"
	case m.Gossip != nil:
		return "digest"
	case m.Request.GetGroup() != nil:
		return "pull"
	case m.Request != nil:
		return "relay"
	case m.Answer != nil:
		return "answer " + m.Answer.Status.String()
	case m.Round != nil:
		return "timekeeper"
	case m.TimeQuestion != 0:
		return "witness"
	case m.Sizes != nil:
		return "sizes"
	case m.Heartbeat:
		return "heartbeat"
	}
	return "bare"
}

func TestAFleetOnHypervisorsFlagsFewAnswers(t *testing.T) {
	if !*wholeFleet {
		t.Skip("it takes minutes: pass -fleet")
	}
	fleet := topologytest.Fleet([]int{200, 300, 350, 400, 450, 400, 450, 450}, func(a, b int) time.Duration {
		return time.Duration(80+170*(b-a-1)/6) * time.Millisecond
	})
	fleet.Search.SitesPerShard = *shardSites
	kinds := map[string]int{}
	s := New(Config{Seed: *firstSeed, Fleet: fleet, Hosts: *fleetHosts, Start: Kestrel(func(_ *gossip.Node, m *searchwire.Message, _ clock.Time) {
		kinds[kindOf(m)]++
	})})
	s.Run(warmUp)
	s.Lag, s.Queries = *usualLag, *rate
	s.askNext()
	// The pauses are the same whatever the nodes do.
	random := rand.New(rand.NewPCG(*firstSeed, 1))
	for i, machine := range slices.Collect(slices.Chunk(s.Sites, sitesPerMachine)) {
		share, median := .05, *usualPause/4
		if i%slowOneIn == 0 {
			share, median = .3+.3*random.Float64(), *usualPause
		}
		if median > 0 {
			s.withhold(machine, share, median, rand.New(rand.NewPCG(random.Uint64(), 0)))
		}
	}
	s.Run(4 * time.Second)
	start := s.Now()
	clear(kinds)
	s.Run(*measured)
	summary := s.Check(start, s.Now())
	calm := summary.Calm.Figures()
	all := 0
	for kind, count := range kinds {
		all += count
		kinds[kind] = int(float64(count) / measured.Seconds())
	}
	t.Logf("%.0f messages a second: %v", float64(all)/measured.Seconds(), kinds)
	t.Logf("%v; ages %v; %v%% flagged: %v", calm.Latency, calm.Age, calm.IncompletePercent, calm.Reasons)
	require.Empty(t, summary.Examples)
	require.Less(t, calm.IncompletePercent, .5)
}
