package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestShrinkingToThreeVotersPutsOffNoExpiry(t *testing.T) {
	scriptIn(t, resizable(), 1, func(s scene) {
		owner, _ := s.owner("B2", 3*time.Second)
		waiter := s.waiter("C2")
		owner.die()
		s.runFor(time.Second)
		s.operator.desire(0, []string{"A1", "B1", "C1"})
		s.await(3*time.Second, "the waiter's turn", func() bool { return waiter.holds(key) })
		s.healAll()
	})
}

// The new voter is ready just as the owner is first missed, or a little later. Two others are away, so its vote is needed.
func TestANewVoterPutsOffNoExpiryOfTheLongestTTL(t *testing.T) {
	for lead := time.Duration(0); lead <= 2*time.Second; lead += 200 * time.Millisecond {
		script(t, func(s scene) {
			owner, _ := s.owner("B2", limits.MaximumTTL)
			waiter := s.waiter("A2")
			s.network.split(s.at("C1", "D1"), s.sites)
			s.runFor(2 * time.Second)
			s.after(lead, func() { s.operator.desire(0, []string{"A1", "B1", "C1", "D1", "E2"}) })
			s.runFor(time.Second)
			owner.die()
			s.await(grantWithin, "the waiter's turn", func() bool { return waiter.holds(key) })
		})
	}
}

func TestChangeOfVotersWaitsForNoExpiry(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", limits.MaximumTTL)
		other := s.addController(s.byName["C2"], &wire.Controller{Name: "other", TtlMs: owner.spec.TtlMs}, 0)
		other.acquire("a/2", true, "")
		owner.die()
		s.after(6*time.Second, other.die)
		s.runFor(time.Second)
		s.operator.desire(0, []string{"A1", "B1", "C1", "D1", "E2"})
		s.await(5*time.Second, "the new voter", func() bool { return slices.Contains(s.cell.voters(), s.byName["E2"]) })
		require.True(t, s.model.records["a/2"].owned)
	})
}

// Only C1 hears both others, and its log lags. Its recovery elections would raise terms and win nothing.
func TestNoRecoveryElectionIsHeldThatABetterLogWouldRefuse(t *testing.T) {
	scriptIn(t, threeVoters(), 1, func(s scene) {
		owner, h := s.owner("A2", 0)
		s.network.split(s.at("C1"), s.sites)
		s.write(owner, h)
		s.network.heal()
		s.network.split(s.at("A1"), s.at("B1"))
		term := s.byName["A1"].members[0].core.Term()
		s.powerCut(s.at("A1", "B1", "C1")...)
		s.runFor(10 * time.Second)
		require.Equal(t, term, s.byName["C1"].members[0].core.Term())
		s.healAll()
	})
}

func TestAbandonedMoveDoesNotPutOffAnExpiry(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 3*time.Second)
		waiter := s.waiter("C2")
		owner.die()
		var steps wire.Command
		for _, step := range []wire.MoveStep_Step{wire.MoveStep_FREEZE, wire.MoveStep_THAW} {
			move := &wire.MoveStep{Step: step, Home: homeOf(key), Epoch: 1, Target: uint64(cellID(1))}
			steps.Operations = append(steps.Operations, &wire.Operation{Id: s.random.Uint64(), Kind: &wire.Operation_Move{Move: move}})
		}
		s.runFor(time.Second)
		s.operator.request(0, &wire.Request{Command: wire.Encode(&steps)}, func(*wire.Reply) {})
		s.await(3*time.Second, "the waiter's turn", func() bool { return waiter.holds(key) })
		require.EqualValues(t, 1, s.cell.stats().Homes[0].Epoch)
	})
}

// The waiter inherits the record when the owner expires, and must not have been given grace by then.
func TestArrivingHomeGivesAWaiterNoGrace(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 3*time.Second)
		waiter := s.addController(s.byName["C2"], &wire.Controller{Name: "waiter", TtlMs: 3000}, 0)
		waiter.acquire(key, true, "")
		waiter.acquire("n/1", false, "")
		s.await(5*time.Second, "its other lease", func() bool { return waiter.holds("n/1") && waiter.claim(key).queued })
		next := s.waiter("D2")
		s.operator.freeze("n")
		owner.die()
		waiter.die()
		s.await(2500*time.Millisecond, "the move", func() bool { return s.counts.Moves > 0 })
		s.await(4500*time.Millisecond, "the next waiter's turn", func() bool { return next.holds(key) })
	})
}

// The old cell's leader has not heard the owner for long, but its other voters confirm it right up to the freeze.
// The owner never learns of the move, so it believes for a whole TTL from then, however the new cell pauses.
func TestAMovedOwnerThatOnlyItsLeaderMissedKeepsItsWholeTTL(t *testing.T) {
	for seed := range uint64(24) {
		scriptIn(t, plainShape(), seed, func(s scene) {
			s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
			s.runFor(15 * time.Second)
			far := s.byName["D2"]
			owner, _ := s.owner(far.name, 10*time.Second)
			waiter := s.addController(s.operator.site, &wire.Controller{Name: "waiter", TtlMs: 10000}, 0)
			waiter.acquire(key, true, "")
			s.await(5*time.Second, "a place in the queue", func() bool { return waiter.claim(key).queued })
			s.network.split(s.region(far.region), s.region(s.cell.leader().region))
			s.runFor(6 * time.Second)
			require.True(t, owner.holds(key))

			s.operator.freeze(homeOf(key))
			s.awaitMoment(5*time.Second, "the freeze", func() bool { _, served := s.model.servedBy[homeOf(key)]; return !served })
			s.network.split([]*site{far}, s.except(far))
			for _, voter := range s.ledgers[1].voters() {
				if voter != s.operator.site {
					s.pauseSite(voter, time.Duration(seed%8)*time.Second)
				}
			}
			s.await(30*time.Second, "the waiter's turn", func() bool { return waiter.holds(key) })
			require.False(t, owner.holds(key))
		})
	}
}
