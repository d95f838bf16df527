package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node stays up until all its replicas have resigned, so none of them may wait for another
// stopping node to go away: that one may be waiting too, for the sake of another group.
func TestSitesThatStopTogetherDoNotWaitForEachOther(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, names := range []string{"A1 B1", "B1 A1", "A1 B1 C1", "A1 B1 C1 D1 E1"} {
			for _, apart := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond} {
				t.Run(fmt.Sprintf("%d voters, %s, %v apart", voters, names, apart), func(t *testing.T) {
					fleet := plainShape()
					fleet.voters = voters
					scriptIn(t, fleet, 1, func(s scene) {
						sites := s.at(strings.Fields(names)...)
						for _, site := range sites {
							s.runFor(apart)
							site.resign()
						}
						s.await(time.Second, "the sites to resign", func() bool { return !slices.ContainsFunc(sites, (*site).needed) })
					})
				})
			}
		}
	}
}

// A site that has resigned may stop at any moment, and would take the leadership with it.
func TestAResignedSiteRefusesTheLeadership(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(2 * time.Second)
		sites := s.at("A1", "B1")
		for _, site := range sites {
			site.resign()
		}
		s.await(time.Second, "the leader to resign", func() bool {
			require.False(t, sites[1].members[0].core.Leading())
			return !sites[0].needed()
		})
	})
}

func TestALeaderPassesOverASiteThatStopsJustAfterIt(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(2 * time.Second)
		sites := s.at("A1", "B1")
		term := s.status("A1").Term
		for _, site := range sites {
			for _, m := range site.members {
				if m != nil {
					m.do(m.core.StandDown)
				}
			}
			s.runFor(100 * time.Millisecond)
		}
		s.await(2*time.Second, "the sites to resign", func() bool { return !slices.ContainsFunc(sites, (*site).needed) })
		s.runFor(2 * time.Second)
		require.False(t, s.leads(sites)())
		require.Equal(t, term+1, s.status("C1").Term, "one election must do")
	})
}

func (s *site) needed() bool {
	return slices.ContainsFunc(s.members[:], func(m *member) bool { return m != nil && !m.core.Resigned() })
}
