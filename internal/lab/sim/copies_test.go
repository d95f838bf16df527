package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// inherited has an heir at B3 that has just been granted the record of a lost region. B1 leads, with B2 and C1.
func inherited(t *testing.T, seed uint64, act func(s scene, heir *controller)) {
	fleet := threeRegions()
	fleet.sitesPerRegion, fleet.chunkBytes = 3, 2<<10
	scriptIn(t, fleet, seed, func(s scene) {
		s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
		owner, _ := s.owner("A3", 0)
		s.hoard(owner, 50)
		heir := s.waiter("B3")
		s.runFor(3 * time.Second)
		s.network.split(s.region(0), s.sites)
		s.awaitMoment(3*time.Second, "the grant", func() bool { return heir.holding(key) != nil })
		act(s, heir)
	})
}

func (s scene) writesOnceWithin(limit time.Duration, heir *controller) {
	s.t.Helper()
	op := heir.write(false, heir.holding(key))
	s.awaitMoment(limit, "the write", func() bool { return op.result != nil })
	require.Equal(s.t, wire.Code_OK, op.result.Code)
}

func TestAnHeirSendsItsFirstWriteToEverySurvivor(t *testing.T) {
	for seed := range uint64(8) {
		inherited(t, seed, func(s scene, heir *controller) {
			limit := s.network.RoundTrip("B", "C") + 40*time.Millisecond
			s.writesOnceWithin(limit, heir)
			s.writesOnceWithin(limit, heir)
			require.Equal(t, 2, s.counts.Abridged, "only the first, for two followers")
			require.Zero(t, s.counts.Supplied)
		})
	}
}

func TestTheLeaderSuppliesWhatAnHeirCouldNotSend(t *testing.T) {
	for _, follower := range []string{"B2", "C1"} {
		for seed := range uint64(4) {
			inherited(t, seed, func(s scene, heir *controller) {
				s.network.split(s.at("B3"), s.at(follower))
				s.writesOnceWithin(3*s.network.RoundTrip("B", "C")+100*time.Millisecond, heir)
				require.Equal(t, 1, s.counts.Supplied)
			})
		}
	}
}

func TestPromisesHoldThroughAFaultAmongCopies(t *testing.T) {
	abridged := 0
	for seed := range uint64(60) {
		inherited(t, seed, func(s scene, heir *controller) {
			heir.write(false, heir.holding(key))
			s.runFor(s.between(0, 150*time.Millisecond))
			victims := shuffled(s.world, s.at("B1", "B2", "B3", "C1"))
			s.doOneOf([]weighted{
				{1, victims[0].crash},
				{1, func() { s.network.breakStreams(victims[0]) }},
				{1, func() { s.pauseSite(victims[0], s.between(0, 5*time.Second)) }},
				{1, func() { s.network.cut(victims[:1], victims[1:3]) }},
			})
			s.runFor(s.between(0, 5*time.Second))
			s.healAll()
			abridged += s.counts.Abridged
		})
	}
	assert.Greater(t, abridged, 60)
}

// Of two heirs, each near voter has one.
func TestAnIdleVoterTakesTheHeirsOfOneThatIsBehind(t *testing.T) {
	fleet := threeRegions()
	fleet.sitesPerRegion, fleet.chunkBytes = 4, 2<<10
	for _, behind := range []string{"B1", "B2"} {
		for _, at := range []string{"B3", "B4"} {
			scriptIn(t, fleet, 1, func(s scene) {
				s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
				owner, _ := s.owner("A3", 0)
				s.hoard(owner, 50)
				heir := s.waiter(at)
				s.runFor(3 * time.Second)
				s.byName[behind].pagesBackUp = true
				s.network.split(s.region(0), s.sites)
				s.awaitMoment(3*time.Second, "the expiry", func() bool { return s.counts.Expiries > 0 })
				s.awaitMoment(400*time.Millisecond, "the grant", func() bool { return heir.holding(key) != nil })
				s.byName[behind].pagesBackUp = false
			})
		}
	}
}
