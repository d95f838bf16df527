package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Followers that are at rest do not hear each other. When their leader's region goes dark they are out of touch for
// a moment, which must not pass for an outage of the backbone.
func TestALeadersDarkRegionFailsOverQuicklyAtAnyMoment(t *testing.T) {
	for seed := range uint64(40) {
		fleet := plainShape()
		fleet.regions, fleet.sitesPerRegion = 3, 2
		scriptIn(t, fleet, seed, func(s scene) {
			s.owner("A2", 0)
			waiter := s.waiter("B2")
			s.runFor(s.between(6*time.Second, 9*time.Second))
			s.network.split(s.region(0), s.except(s.region(0)...))
			s.await(3*time.Second, "the waiter's turn", func() bool { return waiter.holds(key) })
		})
	}
}

// The owner is in region B. The cell has a voter in each of A, B and C, and two more in A and B.
func TestFailoversWithPermits(t *testing.T) {
	const quick, ttl = 2100 * time.Millisecond, limits.DefaultTTL
	for name, test := range map[string]struct {
		ttl, within time.Duration
		fault       func(s scene, owner *controller)
	}{
		"the controller dies": {ttl, quick, func(_ scene, owner *controller) { owner.die() }},
		"with a short TTL":    {800 * time.Millisecond, 1200 * time.Millisecond, func(_ scene, owner *controller) { owner.die() }},
		"its region is dark":  {ttl, quick, func(s scene, _ *controller) { s.network.split(s.region(1), s.except(s.region(1)...)) }},
		"its region is deaf":  {ttl, 7 * time.Second, func(s scene, _ *controller) { s.network.cut(s.except(s.region(1)...), s.region(1)) }},
		"its home moves as it dies": {limits.MaximumTTL, 13500 * time.Millisecond, func(s scene, owner *controller) {
			owner.die()
			s.after(5*time.Second, func() { s.operator.freeze(homeOf(key)) })
		}},
		"the leader restarts meanwhile": {limits.MaximumTTL, 13 * time.Second, func(s scene, owner *controller) {
			owner.die()
			s.after(5*time.Second, s.byName["A1"].crash)
			s.after(5100*time.Millisecond, s.byName["A1"].start)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := plainShape()
			fleet.regions, fleet.sitesPerRegion = 3, 2
			scriptIn(t, fleet, 1, func(s scene) {
				owner, _ := s.owner("B2", test.ttl)
				waiter := s.waiter("C2")
				s.runFor(12 * time.Second)
				test.fault(s, owner)
				t.Log(s.await(test.within, "the waiter's turn", func() bool { return waiter.holds(key) }))
			})
		})
	}
}

// pauseStarvedOwner has an owner with the longest TTL begin just after its site's long outage, on a processor
// that is overloaded or nearly so. It pauses the owner, and returns when the heir came, from the acquire and from the pause.
func pauseStarvedOwner(t *testing.T, seed uint64, planted bug) (sinceAcquire, sincePause time.Duration, err error) {
	w := newWorld(seed, story(t))
	w.shape, w.quiet, w.bug = threeRegions(), true, planted
	err = w.play(func() {
		w.found()
		s := scene{w, t, w.ledgers[0], w.addOperator(w.sites[0])}
		s.await(5*time.Second, "the cells to start", func() bool { return w.unsettled() == "" })
		// Such loss excuses an expiry itself, which leaves the owner's belief to be checked.
		s.loss = 2 * mildLoss
		site := s.byName["C2"]
		s.addController(site, &wire.Controller{Name: "standby", Pool: "other"}, 1)
		cpu := s.shareProcessor(1, s.sites...)
		s.runFor(3 * time.Second)
		calm := cpu.used.Seconds() / 3
		s.after(11*time.Second, s.network.split(s.at("C2"), s.sites))
		s.runFor(s.between(11*time.Second, 12*time.Second))

		began := s.now
		owner := s.addController(site, &wire.Controller{Name: "owner", TtlMs: uint32(limits.MaximumTTL.Milliseconds())}, 0)
		owner.acquire(key, true, "")
		s.await(time.Minute, "the grant", func() bool { return owner.holding(key) != nil })
		cpu.speed = calm * pick(w, 0.5, 0.8, 1.2)
		works := s.between(0, 10*time.Second)
		s.clog(site, pick(w, s.spell(), works+s.spell(), time.Minute))
		s.pauseSite(s.victim(), s.spell())
		s.pauseSite(site, s.spell())
		s.runFor(works)

		paused := s.now
		owner.pause(time.Hour)
		s.after(s.spell(), func() { cpu.speed = 1 })
		heir := s.addController(s.byName["B2"], &wire.Controller{Name: "heir"}, 0)
		s.await(time.Minute, "the heir's turn", func() bool {
			heir.acquire(key, true, "")
			return heir.holds(key)
		})
		sinceAcquire, sincePause = s.now-began, s.now-paused
	}).Err
	return sinceAcquire, sincePause, err
}

// A TTL counts from the last renewal that was confirmed, or from the acquire if none was, and not from a pause.
func TestAStarvedOwnerIsReplacedEarlyOnlyOnceItsBeliefHasEnded(t *testing.T) {
	early, caught := 0, false
	for seed := range *seedCount / 10 {
		sinceAcquire, sincePause, err := pauseStarvedOwner(t, *firstSeed+seed, "")
		require.NoError(t, err, "seed %d", *firstSeed+seed)
		require.Greater(t, sinceAcquire, limits.MaximumTTL)
		if sincePause < 9*time.Second {
			t.Logf("seed %d: the heir came %v after the pause, and %v after the acquire", *firstSeed+seed, sincePause, sinceAcquire)
			early++
		}
	}
	for seed := uint64(1); seed <= 300 && !caught; seed++ {
		_, _, err := pauseStarvedOwner(t, seed, shortensPermits)
		broken, _ := errors.AsType[violation](err)
		caught = broken.rule == oneBeliever
	}
	require.Positive(t, early)
	require.True(t, caught, "a planted bug makes two believers")
}

// A known issue, if no touch with supports has reached the cell. The owner's sponsors are in regions A, B and C,
// and cell 1 needs others. If its first permit waited for those, 23 of these 30 deaths would be late.
func TestAnOwnerThatDiesAsItJoinsACellIsStillMissedLate(t *testing.T) {
	late := 0
	for seed := range uint64(3) {
		for life := 50 * time.Millisecond; life <= 500*time.Millisecond; life += 50 * time.Millisecond {
			scriptIn(t, plainShape(), seed, func(s scene) {
				s.operator.desire(1, []string{"C1", "C2", "D1", "D2", "E1"})
				s.runFor(15 * time.Second)
				owner, _ := s.owner("A2", 0)
				s.runFor(time.Duration(seed) * 70 * time.Millisecond)
				owner.acquire("b/1", true, "")
				s.runFor(life)
				owner.die()
				owner.site.crash()
				ended := func() bool { return s.counts.Expiries == 2 }
				if !s.runUntil(2*time.Second, ended) && s.runUntil(13*time.Second, ended) {
					late++
				}
			})
		}
	}
	require.Positive(t, late, "the known issue is gone")
	require.Less(t, late, 15)
}

// The node reaches every voter that runs, and its touch waits for a leader.
func TestANewLeaderKeepsAnOwnerThatLostItsSponsorsMeanwhile(t *testing.T) {
	for crashAfter := time.Duration(0); crashAfter <= 1200*time.Millisecond; crashAfter += 200 * time.Millisecond {
		script(t, func(s scene) {
			owner, held := s.owner("D2", 0)
			s.runFor(15 * time.Second)
			owner.site.sponsorless = true
			s.runFor(crashAfter)
			s.cell.leader().crash()
			s.runFor(5 * time.Second)
			s.keeps(owner, held)
		})
	}
}

func TestAnOwnerThatLosesItsLeaderAndSponsorsAtOnceKeepsItsRecord(t *testing.T) {
	for cutAfter := time.Duration(0); cutAfter <= 800*time.Millisecond; cutAfter += 200 * time.Millisecond {
		script(t, func(s scene) {
			owner, held := s.owner("D2", 0)
			s.runFor(15 * time.Second)
			owner.site.sponsorless = true
			s.runFor(cutAfter)
			s.network.split([]*site{owner.site}, []*site{s.cell.leader()})
			s.runFor(15 * time.Second)
			s.keeps(owner, held)
		})
	}
}

// In each, the leader hears three voters of five, but one of them has lost its vote.
func TestASplitThatLeavesNoMajorityEvictsNobody(t *testing.T) {
	for _, seed := range []uint64{1075, 3941} {
		require.NoError(t, Run(seed, nil).Err, "seed %d", seed)
	}
}
