package searchsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
)

func TestHeldReportsHideNoHost(t *testing.T) {
	for _, hosts := range []int{3, 60} {
		// The first case holds all but each host's first report.
		for _, heard := range []time.Duration{1100 * time.Millisecond, 8 * time.Second} {
			t.Run(fmt.Sprint(hosts, " hosts heard for ", heard), func(t *testing.T) {
				s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 3), Hosts: hosts, Queries: 100})
				s.Run(heard)
				s.HoldReports(s.Sites[1], 12*time.Second)
				s.Run(18 * time.Second)
				healed := s.Now()
				s.Run(2 * time.Second)
				summary := s.Check(healed, s.Now())
				require.Empty(t, summary.Examples)
				require.Positive(t, summary.CheckedComplete)
				require.Zero(t, summary.Calm.Incomplete)
			})
		}
	}
}

func TestAPausedNodeDoesNotGiveUpOnItsHosts(t *testing.T) {
	s := warm(1, 3, 60, 100)
	s.Pause(s.Sites[1], 20*time.Second)
	s.HoldReports(s.Sites[1], 30*time.Second)
	s.Run(35 * time.Second)
	require.Empty(t, s.Check(0, 0).Examples)
}

func TestARestartedNodeWaitsForTheHostsThatItHad(t *testing.T) {
	for victim := range 5 {
		s := warm(1, 5, 60, 100)
		s.Kill(s.Sites[victim])
		s.Run(20 * time.Second)
		s.HoldReports(s.Sites[victim], 10*time.Second)
		s.Restart(s.Sites[victim])
		s.Run(16 * time.Second)
		healed := s.Now()
		s.Run(time.Second)
		summary := s.Check(healed, s.Now())
		require.Empty(t, summary.Examples)
		require.Zero(t, summary.Calm.Incomplete)
	}
}

func TestARestartedNodeThatNobodyRemembersWaitsForItsHosts(t *testing.T) {
	s := warm(1, 3, 60, 100)
	s.HoldReports(s.Sites[1], 10*time.Second)
	for _, site := range s.Sites {
		s.Restart(site)
	}
	s.Run(17 * time.Second)
	healed := s.Now()
	s.Run(time.Second)
	summary := s.Check(healed, s.Now())
	require.Empty(t, summary.Examples)
	require.Zero(t, summary.Calm.Incomplete)
}
