package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
)

// copyingTo has E2 begin to copy a state of 1,500 records, to take the place of B1. Its neighbour E1 is a follower.
func copyingTo(t *testing.T, seed uint64, act func(s scene)) {
	scriptIn(t, plainShape(), seed, func(s scene) {
		owner, _ := s.owner("A2", 0)
		s.hoard(owner, 1500)
		s.runFor(10 * time.Second)
		clear(s.cell.keysCopied)
		s.operator.desire(0, []string{"A1", "C1", "D1", "E1", "E2"})
		s.await(10*time.Second, "a replica at E2", func() bool { return s.byName["E2"].members[0] != nil })
		act(s)
	})
}

func (s scene) seated(site string) func() bool {
	return func() bool { return s.byName[site].members[0].core.Seated() }
}

func TestACopyComesFromTheNearestVoter(t *testing.T) {
	copyingTo(t, 1, func(s scene) {
		s.await(time.Minute, "E2 to vote", s.seated("E2"))
		require.GreaterOrEqual(t, s.cell.keysCopied["E1"], 1500)
		require.Less(t, s.cell.keysCopied["A1"], 100)
	})
}

// The simulator compares each copy with the true state, so the writes in between must all be found.
func TestACopyGoesOnWhenItsSourceDies(t *testing.T) {
	for seed := range uint64(4) {
		copyingTo(t, seed, func(s scene) {
			stop := s.writeOn()
			s.awaitMoment(time.Minute, "most of the copy", func() bool { return s.staged("E2") > 1000 })
			s.byName["E1"].crash()
			s.await(30*time.Second, "E2 to vote", s.seated("E2"))
			stop()
			require.Greater(t, s.cell.keysCopied["A1"], 100)
			require.Less(t, s.cell.keysCopied["A1"], 700)
		})
	}
}

func TestACopyWaitsForAFailoverAtEitherEnd(t *testing.T) {
	for _, busy := range []string{"E1", "E2"} {
		copyingTo(t, 1, func(s scene) {
			s.awaitMoment(time.Minute, "part of the copy", func() bool { return s.staged("E2") > 100 })
			s.confine(busy, func(room *replica.Allowance) { room.Hushed = true })
			s.runFor(time.Second)
			before := s.staged("E2")
			s.runFor(10 * time.Second)
			require.Equal(t, before, s.staged("E2"), "%s is busy", busy)
			s.confine(busy, func(*replica.Allowance) {})
			s.await(30*time.Second, "E2 to vote", s.seated("E2"))
			require.Less(t, s.cell.keysCopied["E1"], 1700, "it began again")
			require.Less(t, s.cell.keysCopied["A1"], 100, "it began again at the leader")
		})
	}
}
