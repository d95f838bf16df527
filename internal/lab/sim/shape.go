package sim

import (
	"cmp"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
)

const (
	cellCount = 2
	// saneDrift keeps any two clocks within the 1% of each other that the client allows for.
	saneDrift = 5_000
	wildDrift = 300_000
	// Up to this much loss excuses no expiry.
	mildLoss = 0.01
	// Only chunks this large carry a cell's full table of receipts in good time.
	largeChunks = 1 << 20
	shortTTL    = 800 * time.Millisecond
)

// Home i starts in cell i%2. The first two never move.
var (
	homes = []string{"a", "b", "m", "n"}
	keys  = []string{"a/1", "a/2", "b/1", "b/2", "m/1", "m/2", "m/3", "n/1"}
)

func cellID(cell int) group.ID { return group.Cell(1, cell+1) }

func cellOf(id uint64) int { return group.ID(id).Serial() - 1 }

func homeOf(key string) string { return key[:1] }

// shape is what stays the same throughout a run.
type shape struct {
	regions, sitesPerRegion, voters int
	// directories makes both groups directories, not cells.
	directories bool
	// resizes lets operators change the number of voters between three and five.
	resizes     bool
	controllerN int
	// thinkTime is the mean pause between two actions of a controller.
	thinkTime time.Duration

	loss, duplication, stragglers float64
	jitter                        time.Duration
	// lag is how long a replica may take to look at its inbox, and syncTime a disk to sync.
	lag, syncTime                             time.Duration
	maxDrift                                  int64
	checkpointBytes, chunkBytes, keptLogBytes int
	ttls                                      []time.Duration
	// compareEvery, if set, has the groups compare their replicas' states.
	compareEvery time.Duration
	// copiedChunks, if set, slows a snapshot down, so that a scene has time to act during one.
	copiedChunks int
	// steadySyncs makes every sync take the whole syncTime.
	steadySyncs bool
	// near puts the regions 10 to 50 ms apart. fleetTTL is the topology's setting.
	near     bool
	fleetTTL time.Duration
}

// plainShape is a healthy fleet, for scripted scenarios.
func plainShape() shape {
	return shape{
		regions: 5, sitesPerRegion: 2, voters: 5, thinkTime: 300 * time.Millisecond,
		jitter: 2 * time.Millisecond, syncTime: 2 * time.Millisecond, maxDrift: saneDrift,
		checkpointBytes: 4 << 10, chunkBytes: 512, copiedChunks: 1, ttls: []time.Duration{limits.DefaultTTL},
	}
}

func (w *world) drawShape() shape {
	const ms = time.Millisecond
	return shape{
		regions: pick(w, 3, 3, 4), sitesPerRegion: 2, voters: pick(w, 3, 5, 5), resizes: w.chance(0.15),
		controllerN: pick(w, 2, 3, 4), thinkTime: pick(w, 100*ms, 300*ms, 1000*ms),
		loss: pick(w, 0, 0, mildLoss, mildLoss, 0.1), duplication: pick(w, 0, 0.02), stragglers: pick(w, 0, 0.005),
		jitter: pick(w, ms, 10*ms, 40*ms), lag: pick(w, 0, ms, 20*ms), syncTime: pick(w, ms, 5*ms, 50*ms),
		maxDrift:        pick[int64](w, 0, saneDrift, saneDrift, saneDrift, wildDrift),
		checkpointBytes: pick(w, 300, 2<<10, 16<<10), chunkBytes: pick(w, 300, 2<<10, largeChunks),
		ttls: []time.Duration{limits.DefaultTTL, limits.DefaultTTL, pick(w, limits.MinimumTTL, limits.DefaultTTL, 3*time.Second)},
	}
}

// chooseSpeed makes it a fleet with near regions and a short TTL.
func (s *shape) chooseSpeed() {
	s.near = true
	s.fleetTTL = shortTTL
	s.ttls[0] = shortTTL
}

func (s *shape) sessionTTL() time.Duration { return cmp.Or(s.fleetTTL, limits.DefaultTTL) }

func (s shape) saneClocks() bool { return s.maxDrift <= saneDrift }

// fewestVoters is the smallest that a cell ever gets.
func (s shape) fewestVoters() int {
	if s.resizes {
		return 3
	}
	return s.voters
}
