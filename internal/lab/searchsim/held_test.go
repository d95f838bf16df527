package searchsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/lab/searchcheck"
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

func TestALongCutOfHostsIsFlaggedThroughoutAndAcrossARestart(t *testing.T) {
	s := warm(1, 5, 60, 20)
	s.HoldReports(s.Sites[1], 80*time.Second)
	s.Run(40 * time.Second)
	s.Restart(s.Sites[1])
	s.Run(50 * time.Second)
	healed := s.Now()
	s.Run(2 * time.Second)
	summary := s.Check(healed, s.Now())
	require.Empty(t, summary.Examples)
	require.Zero(t, summary.Calm.Incomplete)
}

func TestARestartedNodeWaitsForHostsThatNoMemberKnew(t *testing.T) {
	for victim := range 5 {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 5), Hosts: 60, Queries: 20})
		site := s.Sites[victim]
		s.HoldReports(site, 6*time.Second)
		s.Run(5 * time.Second)
		// The members have heard of an empty site, and hear no more.
		site.Side = 1
		s.Run(10 * time.Second)
		s.HoldReports(site, 10*time.Second)
		s.Restart(site)
		site.Side = 0
		s.Run(12 * time.Second)
		s.History.Answers = slices.DeleteFunc(s.History.Answers, func(a *searchcheck.Answer) bool { return a.At < s.Now().Add(-12*time.Second) })
		require.Empty(t, s.Check(0, 0).Examples)
	}
}
