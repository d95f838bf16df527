package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeadershipFollowsWritersAndNotStandbys(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(10 * time.Second)
		first := s.cell.leader()
		require.Equal(t, "A1", first.name)
		standby, _ := s.owner("B2", 0)
		for range 100 {
			standby.capacity++
			standby.links[0].offered = false
			standby.standBy(0)
			s.runFor(150 * time.Millisecond)
			require.Same(t, first, s.cell.leader())
		}
		h := standby.holding(key)
		for range 150 {
			standby.write(false, h)
			s.runFor(100 * time.Millisecond)
		}
		require.Equal(t, "B1", s.cell.leader().name)
	})
}

func TestLeadershipStaysWhileDisksAreSlow(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(10 * time.Second)
		first := s.cell.leader()
		owner, h := s.owner("B2", 0)
		s.syncTime, s.steadySyncs = 1500*time.Millisecond, true
		for range 300 {
			owner.write(false, h)
			s.runFor(100 * time.Millisecond)
			require.Same(t, first, s.cell.leader())
		}
	})
}
