package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The writers are in the drained region at first, where they would keep the leadership.
func TestADrainedRegionIsSwitchedOffWithoutAnElection(t *testing.T) {
	for seed := range uint64(20) {
		fleet := plainShape()
		fleet.regions = 3
		scriptIn(t, fleet, seed, func(s scene) {
			s.runFor(10 * time.Second)
			region := s.region(s.random.IntN(3))
			leaving, h := s.owner(pick(s.world, region...).name, 0)
			for _, site := range region {
				site.drained = true
			}
			for range 120 {
				leaving.write(false, h)
				s.runFor(100 * time.Millisecond)
			}
			leader, elections := s.cell.leader(), s.counts.Elections
			require.False(t, leader.drained, "seed %d", seed)
			for _, site := range region {
				site.reboot()
			}
			s.runFor(3 * time.Second)
			require.Equal(t, elections, s.counts.Elections, "seed %d", seed)
		})
	}
}
