package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func quickFleet() shape {
	fleet := plainShape()
	fleet.regions = 3
	fleet.chooseSpeed()
	return fleet
}

// The usual election alone would take over 0.9 s.
func TestAShortTTLReplacesADarkLeaderInTime(t *testing.T) {
	for seed := range uint64(10) {
		scriptIn(t, quickFleet(), seed, func(s scene) {
			s.owner("A2", 0)
			waiter := s.waiter("B2")
			s.runFor(s.between(12*time.Second, 13*time.Second))
			s.network.split(s.region(0), s.except(s.region(0)...))
			t.Log(s.await(900*time.Millisecond, "the waiter's turn", func() bool { return waiter.holds(key) }))
		})
	}
}

func TestChangingTheFleetsTTLUnderLossDisturbsNobody(t *testing.T) {
	fleet := quickFleet()
	fleet.loss = mildLoss
	scriptIn(t, fleet, 1, func(s scene) {
		owner, held := s.owner("A2", 0)
		elections := s.counts.Elections
		for _, ttl := range []time.Duration{0, shortTTL, 3 * time.Second, shortTTL} {
			s.fleetTTL = ttl
			require.False(t, s.runUntil(30*time.Second, func() bool { return !owner.holds(key) }), "the owner fell into doubt")
		}
		s.keeps(owner, held)
		require.Equal(t, elections, s.counts.Elections)
	})
}
