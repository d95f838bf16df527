package searchsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/handover"
)

func TestMachinesThatFreezeWithTheirClocksMakeUpTheTime(t *testing.T) {
	const sites = 8
	for name, c := range map[string]struct {
		frozen  int
		clients bool
	}{
		"a region":             {sites, true},
		"a region's nodes":     {sites, false},
		"half a region":        {sites / 2, true},
		"two regions of three": {2 * sites, true},
	} {
		for _, duration := range []time.Duration{4 * time.Second, 26 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", duration), func(t *testing.T) {
				t.Parallel()
				s := warm(3, sites, 96, 80)
				for _, site := range s.Sites[:c.frozen] {
					s.Freeze(site, duration, c.clients)
				}
				frozen, thawed := s.Now(), s.Now().Add(duration)
				s.Run(duration + 6*time.Second)
				healed := s.Now()
				s.Run(2 * time.Second)
				// An asker that freezes inside a call can tell no more than one that freezes just after it.
				s.History.Answers = slices.DeleteFunc(s.History.Answers, func(a *searchcheck.Answer) bool {
					return a.Site < c.frozen && a.At > frozen && a.Due < thawed
				})
				summary := s.Check(healed, s.Now())
				require.Empty(t, summary.Examples)
				require.Positive(t, summary.CheckedComplete)
				require.Zero(t, summary.Calm.Incomplete)
			})
		}
	}
}

func TestARegionThatNobodyAsksLearnsOfItsFreezeToo(t *testing.T) {
	s := warm(2, 8, 160, 0)
	for _, site := range s.Sites[:8] {
		s.Freeze(site, 26*time.Second, true)
	}
	s.Run(26 * time.Second)
	for range 200 {
		for _, site := range s.Sites[:8] {
			s.askMix(site, 0)
		}
		s.Run(10 * time.Millisecond)
	}
	require.Empty(t, s.Check(0, 0).Examples)
}

// askRegion asks a node for its region's hosts, and says how long that took.
func (s *Sim) askRegion(t *testing.T, site *Site) (answer Answer, took time.Duration) {
	began, answered := s.now, false
	s.Ask(site, &kestrelv1.SearchRequest{Regions: []string{site.Region}}, func(a Answer) { answer, took, answered = a, s.now-began, true })
	for !answered {
		require.Less(t, s.now-began, 10*time.Second)
		s.Run(10 * time.Millisecond)
	}
	return answer, took
}

func TestACallerGetsNoReportFromBeforeAFreeze(t *testing.T) {
	const freeze = 14 * time.Second
	for _, healed := range []bool{true, false} {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, 3)})
		region, r := s.Sites[:3], s.newRack("host", 5, s.Sites[0])
		s.Run(10 * time.Second)
		answer, took := s.askRegion(t, region[1])
		require.Len(t, answer.Rows, r.size)
		require.Less(t, took, gossip.Deadline/2)

		r.at = nil
		for _, site := range region {
			site.Side = 1
			s.Freeze(site, freeze, true)
		}
		s.Run(freeze)
		for _, site := range region {
			if healed {
				site.Side = 0
			}
		}
		answer, _ = s.askRegion(t, region[1])
		require.Empty(t, answer.Rows)
	}
}

func TestACallerWaitsOnlyAtTheStartOfASplit(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, 3)})
	r := s.newRack("host", 5, s.Sites[0])
	ask := func(after time.Duration) time.Duration {
		s.Run(after)
		answer, took := s.askRegion(t, s.Sites[1])
		require.Len(t, answer.Rows, r.size)
		return took
	}
	cut := func(side int, sites []*Site) {
		for _, site := range sites {
			site.Side = side
		}
	}
	cut(1, s.Sites[3:6])
	require.Less(t, ask(10*time.Second), gossip.Deadline, "one region is dark")
	cut(1, s.Sites[3:])
	require.Greater(t, ask(time.Second), handover.Oldest)
	require.Less(t, ask(10*time.Second), 10*time.Millisecond)
	cut(0, s.Sites)
	s.Run(10 * time.Second)
	cut(1, s.Sites[3:])
	require.Greater(t, ask(time.Second), handover.Oldest, "the split is a new one")
}

func TestTheFirstCallerDoesNotWaitLongIntoASplit(t *testing.T) {
	const sites = 12
	for asked := range sites {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, sites)})
		s.Run(10 * time.Second)
		for _, site := range s.Sites[sites:] {
			site.Side = 1
		}
		s.Run(13 * time.Second)
		_, took := s.askRegion(t, s.Sites[asked])
		require.Less(t, took, gossip.Deadline, asked)
	}
}

func TestAnAnswerCostsARoundTripToAnotherRegionOnlyIfItMakesNone(t *testing.T) {
	s := warm(3, 3, 90, 0)
	trip := s.Fleet.RoundTrip("r0", "r1")
	for _, region := range []string{"r0", "r1"} {
		began, took := s.now, time.Duration(0)
		s.Ask(s.Sites[0], &kestrelv1.SearchRequest{Regions: []string{region}}, func(Answer) { took = s.now - began })
		s.Run(time.Second)
		require.InEpsilon(t, trip, took, .2, region)
	}
}

// This is a known issue: the side reads the same as one that has not frozen, and must go on searching.
func TestASideOfALongSplitThatFreezesWholeStillGivesOldReports(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, 3)})
	region, r := s.Sites[:3], s.newRack("host", 5, s.Sites[0])
	for _, site := range region {
		site.Side = 1
	}
	s.Run(20 * time.Second)
	r.at = nil
	for _, site := range region {
		s.Freeze(site, time.Minute, true)
	}
	s.Run(time.Minute)
	answer, _ := s.askRegion(t, region[1])
	require.Len(t, answer.Rows, r.size)
	require.NotEmpty(t, answer.Missing)
}

func TestEveryAnswerThatNoWitnessVouchesForIsFlagged(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, 3)})
	r := s.newRack("host", 5, s.Sites[0])
	s.Run(10 * time.Second)
	for _, side := range []int{1, 0} {
		for _, site := range s.Sites[:3] {
			site.Side = side
		}
		for i := range 3 {
			if s.Run(time.Duration(i) * 10 * time.Second); side == 0 && i == 0 {
				continue
			}
			answer, _ := s.askRegion(t, s.Sites[1])
			require.Len(t, answer.Rows, r.size)
			require.Equal(t, side == 1, slices.Equal(missing(answer), []string{"/ NO_WITNESS"}))
			require.Len(t, answer.Missing, side)
		}
	}
	s.Sites[1].Side = 1
	s.newRack("near", 1, s.Sites[1])
	s.Run(20 * time.Second)
	answer := s.await(t, "r0-s1", &kestrelv1.SearchRequest{Limit: 1, Sites: []string{"r0-s1"}})
	require.True(t, answer.LimitReached)
	require.NotEmpty(t, answer.Missing)
}
