package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
)

func TestBriefPausesOfAMachineFlagNothing(t *testing.T) {
	s := warm(2, 4, 80, 0)
	c := s.countAll(s.Hosts, 50*time.Millisecond)
	site := s.Site("r1-s3")
	for range 10 {
		s.Pause(site, 900*time.Millisecond)
		s.PauseClient(site, 900*time.Millisecond)
		s.Run(3300 * time.Millisecond)
	}
	require.Positive(t, site.kestrel().Counters.Pauses)
	require.Zero(t, c.flagged+c.tooFew)
	require.Greater(t, c.whole, 600)
}

// The node runs for only a moment between its pauses, and reads nothing from its hosts then.
func TestANewHostIsNotHiddenBehindARunOfBriefPauses(t *testing.T) {
	s := warm(2, 4, 0, 0)
	site, began := s.Site("r1-s3"), s.now
	s.HoldReports(site, 9*time.Second)
	s.roam("new", 7, []string{site.Name}, 0)
	judged := 0
	for s.now < began+8*time.Second {
		s.Pause(site, 1300*time.Millisecond)
		for range 14 {
			s.Ask(s.Site("r0-s0"), &kestrelv1.SearchRequest{}, func(a Answer) {
				if s.now > began+5*time.Second {
					judged++
					require.True(t, a.Count == 1 || len(a.Missing) > 0, "%v after the host began", s.now-began)
				}
			})
			s.Run(100 * time.Millisecond)
		}
	}
	require.Greater(t, judged, 20)
}

func TestReportsThatAreTwoSecondsLateFlagNothing(t *testing.T) {
	s := warm(2, 4, 80, 0)
	c := s.countAll(s.Hosts, 50*time.Millisecond)
	site := s.Site("r1-s3")
	for range 10 {
		s.HoldReports(site, 2*time.Second)
		s.Run(6300 * time.Millisecond)
	}
	require.Zero(t, c.flagged+c.tooFew)
	require.Greater(t, c.whole, 1200)
}

func TestNoLengthOfDelayHidesAHost(t *testing.T) {
	s := warm(2, 4, 80, 0)
	c := s.countAll(s.Hosts, 50*time.Millisecond)
	site := s.Site("r1-s3")
	for delay := 1500 * time.Millisecond; delay < 7*time.Second; delay += 230 * time.Millisecond {
		s.HoldReports(site, delay)
		s.Run(delay + 4*time.Second)
		s.Pause(site, delay)
		s.Run(delay + 4*time.Second)
	}
	require.Zero(t, c.tooFew)
	require.Positive(t, c.flagged)
	require.Empty(t, site.kestrel().Partial())
}
