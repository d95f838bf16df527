package searchsim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/shared/clock"
)

func (s *Sim) forget(name string, unknown func(*topology.Site) bool) {
	site, fleet := s.Site(name), s.Fleet.Edited(func(site *topology.Site) bool { return !unknown(site) })
	var formers []gossip.Former
	for other := range s.Fleet.Sites() {
		if unknown(&other) {
			formers = append(formers, gossip.Former{Name: other.Name, Region: other.Region})
		}
	}
	s.step(site, func(now clock.Time) {
		site.kestrel().SetFormers(formers, now)
		site.Node.SetTopology(fleet, now)
	})
}

func TestANodeThatLacksARegionFlagsItsAnswers(t *testing.T) {
	s := warm(3, 3, 90, 0)
	s.forget("r0-s1", func(site *topology.Site) bool { return site.Region == "r2" })
	s.Run(3 * time.Second)
	for _, query := range []string{"", "region not in (r0, r1)"} {
		require.Contains(t, missing(s.await(t, "r0-s1", &kestrelv1.SearchRequest{Query: query})), "/ OTHER_SITES", query)
	}
}

func TestARelayThatLacksASiteFlagsItsAnswers(t *testing.T) {
	s := warm(2, 6, 120, 0)
	relays := groups.NewLayout(s.Fleet, "r0-s0").Relays
	for _, relay := range relays {
		s.forget(relay, func(site *topology.Site) bool { return site.Name == "r1-s5" })
	}
	for _, site := range s.Sites[:6] {
		// The API refuses a site that the asked node does not know.
		if slices.Contains(relays, site.Name) {
			continue
		}
		require.NotEmpty(t, s.await(t, site.Name, &kestrelv1.SearchRequest{Sites: []string{"r1-s5"}}).Missing, site.Name)
	}
}

func TestASecondMachineOfASiteHidesNoHost(t *testing.T) {
	s := warm(1, 6, 60, 50)
	site := s.Sites[3]
	twin := &Site{Site: site.Site, server: s.newProcess(), wakeAt: clock.Forever}
	twin.Node = s.Start(Boot{
		FirstRun: true, Fleet: s.Fleet, Self: site.Name, Random: rand.New(rand.NewPCG(7, 7)), Now: s.read(&twin.server),
		Send: func(to string, payload []byte) { s.send(twin, to, payload) },
	})
	s.step(twin, func(clock.Time) {})
	// Answers reach whichever machine connected last.
	for range 20 {
		for _, reached := range []*Site{twin, site} {
			s.byName[site.Name] = reached
			s.Run(time.Second)
		}
	}
	require.Empty(t, s.Check(0, 0).Examples)
}

func TestTheHostsOfARetiredSiteAreAwaitedUntilTheyAreHeard(t *testing.T) {
	for victim := 1; victim < 6; victim++ {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 6)})
		other, retired := s.Sites[0], s.Sites[victim]
		r := s.newRack("host", 5, retired)
		s.Run(10 * time.Second)
		retired.Side = 1
		for _, site := range s.Sites {
			if site != retired {
				s.forget(site.Name, func(site *topology.Site) bool { return site.Name == retired.Name })
			}
		}
		for range 60 {
			s.Run(time.Second)
			require.NotEmpty(t, s.await(t, other.Name, &kestrelv1.SearchRequest{}).Missing)
		}
		r.at = other
		s.Run(10 * time.Second)
		require.Empty(t, missing(s.await(t, other.Name, &kestrelv1.SearchRequest{})))
	}
}

func TestHostsAreAwaitedThoughEveryMemberIsRetiredToo(t *testing.T) {
	for _, together := range []bool{false, true} {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 6)})
		shard := groups.NewLayout(s.Fleet, "r0-s0").Own
		lost := slices.Concat(shard.Groups[0].Usual(), shard.Porters.Usual())
		s.newRack("host", 5, s.Site(lost[0]))
		s.Run(20 * time.Second)
		for _, name := range lost {
			s.Site(name).Side = 1
		}
		for i := range lost {
			if together && i < len(lost)-1 {
				continue
			}
			for _, site := range s.Sites {
				if site.Side == 0 {
					s.forget(site.Name, func(site *topology.Site) bool { return slices.Contains(lost[:i+1], site.Name) })
				}
			}
			s.Run(time.Second)
		}
		for range 300 {
			s.Run(100 * time.Millisecond)
			require.NotEmpty(t, s.await(t, "r1-s0", &kestrelv1.SearchRequest{}).Missing)
		}
		for _, site := range s.Sites {
			s.forgetSilent(site)
		}
		s.Run(5 * time.Second)
		require.Empty(t, missing(s.await(t, "r1-s0", &kestrelv1.SearchRequest{})))
	}
}

func TestANodeThatWasCutOffInventsNoHostOfARetiredSite(t *testing.T) {
	for late := range 6 {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 6)})
		dead := s.Sites[(late+1)%6]
		s.Run(20 * time.Second)
		s.Kill(dead)
		s.Sites[late].Side = 1
		s.Run(30 * time.Second)
		s.Sites[late].Side = 0
		for _, site := range s.Sites {
			if site != dead {
				s.forget(site.Name, func(site *topology.Site) bool { return site.Name == dead.Name })
			}
		}
		s.Run(15 * time.Second)
		require.Empty(t, missing(s.await(t, "r1-s0", &kestrelv1.SearchRequest{})), late)
	}
}

// retire takes sites out of the fleet of those that are not cut off, and then cuts them off.
func (s *Sim) retire(names ...string) {
	for _, name := range names {
		s.Site(name).Side = 2
	}
	for _, site := range s.Sites {
		if site.Side == 0 {
			s.forget(site.Name, func(other *topology.Site) bool { return s.Site(other.Name).Side == 2 })
		}
	}
}

func TestMembersThatAreRetiredWhileUpLeaveOnlyTheirHostsAwaited(t *testing.T) {
	for _, pause := range []time.Duration{0, 500 * time.Millisecond, 1200 * time.Millisecond} {
		for _, hosted := range []bool{false, true} {
			s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 5)})
			members := groups.NewLayout(s.Fleet, "r0-s0").Own.Groups[0].Usual()
			r := s.newRack("host", 5, s.Site("r1-s1"))
			if hosted {
				r.at = s.Site(members[0])
			}
			s.Run(40 * time.Second)
			for _, name := range members {
				s.Run(50 * time.Millisecond)
				s.retire(name)
				s.Run(pause)
			}
			s.Run(20 * time.Second)
			require.Equal(t, hosted, len(s.await(t, "r1-s0", &kestrelv1.SearchRequest{}).Missing) > 0, pause)
			r.at = s.Site("r1-s1")
			s.Run(time.Minute)
			require.Empty(t, missing(s.await(t, "r1-s0", &kestrelv1.SearchRequest{})), pause)
		}
	}
}

func TestACutOffSitesHostsAreAwaitedThoughAnotherSiteWasRetiredFirst(t *testing.T) {
	for cut := range 5 {
		for retired := range 5 {
			if cut == retired {
				continue
			}
			s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 5)})
			s.newRack("host", 5, s.Sites[5+cut])
			s.Run(40 * time.Second)
			s.Sites[5+cut].Side = 1
			s.Run(5 * time.Second)
			s.Run(50 * time.Millisecond)
			s.retire(s.Sites[5+retired].Name)
			s.Run(45 * time.Second)
			s.retire(s.Sites[5+cut].Name)
			s.Run(20 * time.Second)
			require.NotEmpty(t, s.await(t, "r0-s0", &kestrelv1.SearchRequest{}).Missing, "%d cut, %d retired", cut, retired)
		}
	}
}

func TestASideOfASplitFlagsARegionThatMayHaveGainedASiteOnTheOther(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, 3)})
	added := s.Site("r0-s2")
	split(1, append([]*Site{added}, s.Sites[6:]...))
	for _, site := range s.Sites {
		if site.Side == 0 {
			s.step(site, func(now clock.Time) {
				site.Node.SetTopology(s.Fleet.Edited(func(site *topology.Site) bool { return site.Name != added.Name }), now)
			})
		}
	}
	s.newRack("host", 5, added)
	s.Site("r0-s0").kestrel().DoubtSites(true)
	s.Run(30 * time.Second)
	require.NotEmpty(t, s.await(t, "r0-s0", &kestrelv1.SearchRequest{}).Missing)
	for _, asker := range []string{"r0-s0", "r0-s1", "r1-s0"} {
		answer := s.await(t, asker, &kestrelv1.SearchRequest{Regions: []string{"r0"}})
		require.Empty(t, answer.Rows)
		require.Equal(t, []string{"r0/ OTHER_SITES"}, missing(answer))
		require.Empty(t, s.await(t, asker, &kestrelv1.SearchRequest{Sites: []string{"r0-s0"}}).Missing)
	}
}
