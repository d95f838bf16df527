package sim

import (
	"testing"
	"time"

	"example.com/kestrel/internal/shared/limits"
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
