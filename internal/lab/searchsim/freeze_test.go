package searchsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/searchcheck"
)

// firstNews is how long after a thaw a frozen site has surely read a message that waited for it.
// Until then nothing tells its own askers that time has passed.
const firstNews = 3 * time.Millisecond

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
				s.History.Answers = slices.DeleteFunc(s.History.Answers, func(a *searchcheck.Answer) bool {
					return a.Site < c.frozen && a.At > frozen && a.Due < thawed.Add(firstNews)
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
	s.Run(26*time.Second + firstNews)
	for range 200 {
		for _, site := range s.Sites[:8] {
			s.askMix(site, 0)
		}
		s.Run(10 * time.Millisecond)
	}
	require.Empty(t, s.Check(0, 0).Examples)
}
