package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// openLoad is writes and reads from every site, which come whether or not the last were answered.
type openLoad struct {
	scene
	// offered and served count the calls by the second in which they were made. One is served if it is answered within 2 s.
	offered, served map[time.Duration]int
}

func (s scene) openLoad() *openLoad {
	l := &openLoad{s, map[time.Duration]int{}, map[time.Duration]int{}}
	for _, at := range s.sites {
		c := s.newCaller(at)
		var next func()
		next = func() {
			s.after(s.between(0, 200*time.Millisecond), next)
			l.call(&c)
		}
		next()
	}
	return l
}

func (l *openLoad) call(c *caller) {
	began := l.now
	l.offered[began.Truncate(time.Second)]++
	ended := func(answered bool) {
		if answered && l.now-began < 2*time.Second {
			l.served[began.Truncate(time.Second)]++
		}
	}
	if l.chance(0.5) {
		// A write that is fenced goes through the log like any other.
		op := c.put(&wire.Mutation{Key: "a/2", Fence: 1, Value: make([]byte, 1024)}, identity)
		op.done = func(_ int, result *wire.Result) { ended(result != nil) }
		return
	}
	r := c.site.router
	read := stream.Request{Group: cellID(0), Body: &wire.Request{Query: wire.Encode(&wire.Query{Kind: &wire.Query_Get{Get: key}})}}
	deadline := instant(c.site.clock() + limits.RequestTimeout)
	r.with(func() { r.core.Start(read, deadline, func(_ stream.Response, err error) { ended(err == nil) }) })
}

// share is that of the calls in some time which were served.
func (l *openLoad) share(from, length time.Duration) float64 {
	offered, served := 0, 0
	for second := from.Truncate(time.Second); second < from+length; second += time.Second {
		offered += l.offered[second]
		served += l.served[second]
	}
	return float64(served) / float64(offered)
}

// squeeze fills a processor to 85%, and takes half of it away for 15 s. It returns the share of calls that are served from 10 to 20 s after that.
func squeeze(t *testing.T, seed uint64, planted bug) (after float64) {
	fleet := plainShape()
	fleet.regions, fleet.sitesPerRegion = 3, 6
	fleet.checkpointBytes, fleet.chunkBytes = 1<<20, largeChunks
	scriptIn(t, fleet, seed, func(s scene) {
		s.bug = planted
		owner, held := s.owner("A3", 0)
		cpu := s.shareProcessor(1, s.sites...)
		load := s.openLoad()
		s.runFor(5 * time.Second)
		used := cpu.used
		s.runFor(5 * time.Second)
		cpu.speed = (cpu.used - used).Seconds() / 5 / 0.85
		s.runFor(10 * time.Second)
		require.Greater(t, load.share(s.now-10*time.Second, 7*time.Second), 0.99, "seed %d", seed)

		cpu.speed /= 2
		s.runFor(15 * time.Second)
		cpu.speed *= 2
		over := s.now
		s.runFor(23 * time.Second)
		after = load.share(over+10*time.Second, 10*time.Second)
		t.Logf("seed %d: %.0f%% served in the squeeze, and %.0f%% after it; %d elections", seed, 100*load.share(over-15*time.Second, 15*time.Second), 100*after, s.counts.Elections)
		if planted == "" {
			s.keeps(owner, held)
		}
	})
	return after
}

func TestAnOverloadEndsWithItsCause(t *testing.T) {
	for seed := range uint64(3) {
		require.GreaterOrEqual(t, squeeze(t, *firstSeed+seed, ""), 0.95)
	}
}

func TestNodesThatIgnoreTheirStrainStayCollapsed(t *testing.T) {
	for seed := range uint64(3) {
		require.Less(t, squeeze(t, *firstSeed+seed, ignoresStrain), 0.5)
	}
}
