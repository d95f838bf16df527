package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestVotersThatRestartInTurnKeepADeadOwnersDates(t *testing.T) {
	for _, checkpointBytes := range []int{300, 1 << 20} {
		for from := 3 * time.Second; from <= 9*time.Second; from += time.Second {
			t.Run(fmt.Sprint(checkpointBytes, from), func(t *testing.T) {
				fleet := plainShape()
				fleet.checkpointBytes = checkpointBytes
				scriptIn(t, fleet, 1, func(s scene) {
					owner, _ := s.owner("B2", limits.MaximumTTL)
					waiter := s.waiter("C2")
					owner.die()
					died := s.now
					s.runFor(from)
					for _, sites := range [][]*site{s.at("E1", "D1"), s.at("C1", "B1"), s.at("A1")} {
						s.restart(sites...)
						s.runFor(700 * time.Millisecond)
					}
					s.await(died+grantWithin-s.now, "the waiter's turn", func() bool { return waiter.holds(key) })
					t.Log(s.now - died)
				})
			})
		}
	}
}

func TestAHomeThatMovesAfterRestartsTakesADeadOwnersDates(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", limits.MaximumTTL)
		waiter := s.waiter("C2")
		owner.die()
		died := s.now
		s.runFor(4 * time.Second)
		for _, sites := range [][]*site{s.at("A1"), s.at("E1", "D1"), s.at("C1", "B1")} {
			s.restart(sites...)
			s.runFor(700 * time.Millisecond)
		}
		s.operator.freeze(homeOf(key))
		s.await(died+grantWithin-s.now, "the waiter's turn", func() bool { return waiter.holds(key) })
	})
}

// The voter hears heartbeats throughout, and gets no entries.
func TestAVoterThatIsBehindProposesNoExpiries(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		voter := s.byName["E1"]
		voter.widest = 1
		s.runFor(20 * time.Second)
		voter.widest = 0
		s.runFor(10 * time.Second)
		s.keeps(owner, h)
		for _, p := range s.cell.pages[2:] {
			if p.entry.GetType() == raftpb.EntryNormal {
				require.Empty(t, decode[wire.Command](decode[wire.Proposal](p.entry.Data).Command).Expire)
			}
		}
	})
}
