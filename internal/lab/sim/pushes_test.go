package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// C2 waits for its grant at C1, the only voter of its region, until that is gone.
func TestAGrantIsPromptAfterItsReplicaHasGone(t *testing.T) {
	for name, remove := range map[string]func(s scene){
		"drained": func(s scene) {
			s.operator.desire(0, []string{"A1", "B1", "D1", "E1", "B2"})
			s.await(time.Minute, "C1 to be dismissed", func() bool { return s.byName["C1"].members[0] == nil })
			voters, _ := s.cell.leader().members[0].core.Voters()
			require.False(s.t, slices.Contains(voters, "C1"))
		},
		"dead": func(s scene) {
			s.byName["C1"].crash()
			s.runFor(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				scriptIn(t, plainShape(), seed, func(s scene) {
					owner, h := s.owner("A2", 0)
					waiter := s.waiter("C2")
					remove(s)
					owner.release(h, &wire.Release{})
					s.await(1500*time.Millisecond, "the grant", func() bool { return waiter.holds(key) })
				})
			}
		})
	}
}
