package searchsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/lab/demand"
)

func apart(int, int) time.Duration { return 200 * time.Millisecond }

// timed asks a node, and says how long that took.
func (s *Sim) timed(t *testing.T, site *Site, request *kestrelv1.SearchRequest) (answer Answer, took time.Duration) {
	began := s.now
	s.Ask(site, request, func(a Answer) { answer, took = a, s.now-began })
	for took == 0 {
		require.Less(t, s.now-began, 12*time.Second)
		s.Run(5 * time.Millisecond)
	}
	return answer, took
}

func TestARegionsQueriesShareTheirWitnesses(t *testing.T) {
	const regions, sites, span = 15, 20, 4 * time.Second
	for rate, most := range map[float64]float64{30: 26, 340: 8, 3300: 4} {
		s := New(Config{Seed: 1, Fleet: topologytest.Fleet(slices.Repeat([]int{sites}, regions), apart), Hosts: 1500})
		s.Run(warmUp)
		_, idle := s.traffic(span)
		asked := 0
		for at := time.Duration(0); at < span-time.Second/2; at += demand.Gap(s.random, rate) {
			s.after(at, nil, func() {
				s.Ask(s.Sites[s.random.IntN(sites)], &kestrelv1.SearchRequest{Limit: 1}, func(answer Answer) {
					require.Empty(t, answer.Missing)
					asked++
				})
			})
		}
		_, busy := s.traffic(span)
		each := float64(busy-idle) / float64(asked)
		t.Logf("%.0f queries a second in a region: %.1f messages each", rate, each)
		require.Less(t, each, most)
	}
}

// Two regions of three freeze, so only the third can tell. The timekeepers are of no use for that, each in another way.
func TestATimekeeperCannotHideAWitness(t *testing.T) {
	const sites, freeze = 6, 14 * time.Second
	for name, fault := range map[string]func(s *Sim, keepers []string){
		"dead": func(s *Sim, keepers []string) { s.Kill(s.Site(keepers[0])) },
		"cut from the third region": func(s *Sim, keepers []string) {
			s.sever(keepers[0], func(other *Site) bool { return other.Region == "r2" })
		},
		"sound": func(*Sim, []string) {},
	} {
		for asked := range sites {
			s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, sites)})
			keepers := groups.NewLayout(s.Fleet, "r0-s0").Timekeepers
			if s.Sites[asked].Name == keepers[0] {
				continue
			}
			frozen, r := s.Sites[:2*sites], s.newRack("host", 5, s.Sites[asked])
			s.Run(20 * time.Second)
			r.at = nil
			split(1, frozen)
			for _, site := range frozen {
				s.Freeze(site, freeze, true)
			}
			s.Run(freeze)
			fault(s, keepers)
			split(0, frozen)
			answer, took := s.askRegion(t, frozen[asked])
			require.Empty(t, answer.Rows, "%s, asked at %d", name, asked)
			require.Less(t, took, 2*time.Second)
		}
	}
}

func TestADeadTimekeeperDelaysOneQueryOfEachNode(t *testing.T) {
	s := warm(3, 12, 360, 0)
	keepers := groups.NewLayout(s.Fleet, "r0-s0").Timekeepers
	request := &kestrelv1.SearchRequest{Limit: 1}
	for round, longest := range []time.Duration{300 * time.Millisecond, time.Second, 300 * time.Millisecond} {
		for _, site := range s.Sites[:12] {
			if site.Node != nil {
				answer, took := s.timed(t, site, request)
				require.Empty(t, answer.Missing)
				require.Less(t, took, longest, "%s, round %d", site.Name, round)
			}
		}
		s.Kill(s.Site(keepers[0]))
		s.Run(20 * time.Second)
	}
}

func TestANearAnswerNeedsNoOtherRegion(t *testing.T) {
	for _, inTopology := range []bool{false, true} {
		fleet := topologytest.Reference(3, 6)
		fleet.Search.TrustNearClocks = inTopology
		s := New(Config{Seed: 1, Fleet: fleet, Hosts: 180})
		s.Run(warmUp)
		for _, cut := range [][]*Site{nil, s.Sites[12:], s.Sites[6:]} {
			split(1, cut)
			for range 8 {
				for _, site := range s.Sites[:6] {
					answer, took := s.timed(t, site, &kestrelv1.SearchRequest{Limit: 5, TrustNearClocks: !inTopology})
					require.Len(t, answer.Rows, 5)
					require.Empty(t, answer.Missing)
					require.Less(t, took, 10*time.Millisecond)
				}
				s.Run(time.Second)
			}
		}
	}
}

// Each of five nodes keeps its time, freezes or restarts.
func TestOneClockOnANearAnswersWayIsEnough(t *testing.T) {
	const freeze = 14 * time.Second
	const kept, frozen, restarted = 0, 1, 2
	var sound, others, old int
	for combination := range 243 {
		for asked := range 5 {
			s := New(Config{Seed: uint64(combination), Fleet: topologytest.Fleet([]int{4, 1}, apart)})
			r := s.newRack("host", 5, s.Sites[0])
			s.Run(16 * time.Second)
			r.at = nil
			fates, faults := map[string]int{}, 0
			for i, digits := 0, combination; i < 5; i, digits = i+1, digits/3 {
				site := s.Sites[i]
				fates[site.Name] = digits % 3
				faults += min(digits%3, 1)
				switch digits % 3 {
				case frozen:
					site.Side = 1
					s.Freeze(site, freeze, true)
				case restarted:
					s.after(s.upTo(freeze), nil, func() { s.Restart(site) })
				}
			}
			s.Run(freeze)
			split(0, s.Sites)
			for range 20 {
				request := &kestrelv1.SearchRequest{Regions: []string{"r0"}, Limit: 1, Explain: true, TrustNearClocks: true}
				s.Ask(s.Sites[asked], request, func(answer Answer) {
					pulled := slices.ContainsFunc(answer.Pulls, func(p *kestrelv1.GroupPull) bool { return fates[p.Member] == kept })
					if faults <= 1 || fates[s.Sites[asked].Name] == kept || pulled {
						sound++
						require.Empty(t, answer.Rows, "%v, asked at %d", fates, asked)
					} else {
						others++
						old += len(answer.Rows)
					}
				})
				s.Run(50 * time.Millisecond)
			}
			s.Run(7 * time.Second)
		}
	}
	require.Equal(t, 243*5*20, sound+others)
	t.Logf("%d answers passed a clock that had kept time; %d did not, of which %d had old reports", sound, others, old)
	require.Positive(t, old, "the runs cannot show an old report")
}

func TestOneFrozenMachineThatThawsCutOffGivesNoOldReport(t *testing.T) {
	const freeze = 14 * time.Second
	for _, near := range []bool{false, true} {
		for _, sites := range []int{1, 2, 8} {
			for asked := range sites {
				s := New(Config{Seed: 1, Fleet: topologytest.Reference(3, sites)})
				site := s.Sites[asked]
				r := s.newRack("host", 5, site)
				s.Run(20*time.Second + time.Second/2)
				r.at, site.Side = nil, 1
				s.Freeze(site, freeze, true)
				s.Run(freeze)
				answer, _ := s.timed(t, site, &kestrelv1.SearchRequest{Limit: 1, TrustNearClocks: near})
				require.Empty(t, answer.Rows, "%s of %d, near %v", site.Name, sites, near)
			}
		}
	}
}

func TestASiteThatIsCutOffFindsItsOwnHosts(t *testing.T) {
	for _, request := range []*kestrelv1.SearchRequest{{Limit: 5}, {Limit: 5, TrustNearClocks: true}, {}, {GroupBy: "site"}, {OrderBy: "cpu", Limit: 5}} {
		var first, later time.Duration
		for asked := range 12 {
			s := New(Config{Seed: 1, Fleet: topologytest.Fleet([]int{12, 3, 3}, apart), Hosts: 90})
			s.Run(20 * time.Second)
			site, cut, answers := s.Sites[asked], s.now, 0
			site.Side = 1
			for range 30 {
				began := s.now
				s.Ask(site, request, func(answer Answer) {
					answers++
					require.GreaterOrEqual(t, answer.Count, 5, "%v at %s, %v into the cut", request, site.Name, began-cut)
					require.NotEmpty(t, answer.Missing)
					if began-cut < 8*time.Second {
						first = max(first, s.now-began)
					} else {
						later = max(later, s.now-began)
					}
				})
				s.Run(700 * time.Millisecond)
			}
			require.Equal(t, 30, answers)
		}
		t.Logf("%v: the longest took %v at first, and then %v", request, first, later)
		require.Less(t, first, 1500*time.Millisecond, request)
		require.Less(t, later, 100*time.Millisecond, request)
	}
}

func TestARegionThatIsKnownToBeDarkDelaysNoQuery(t *testing.T) {
	const sites = 12
	for asked := range sites {
		s := warm(3, sites, 360, 0)
		s.Run(10*time.Second + time.Duration(asked)*83*time.Millisecond)
		split(1, s.Sites[2*sites:])
		s.Run(6 * time.Second)
		answer, took := s.timed(t, s.Sites[asked], &kestrelv1.SearchRequest{OrderBy: "cpu", Limit: 3})
		require.Equal(t, []string{"r2/ UNREACHABLE"}, missing(answer))
		require.Less(t, took, s.Fleet.RoundTrip("r0", "r1")+50*time.Millisecond, asked)
		require.Equal(t, gossip.Census{Expected: 360, Unreachable: 120, UnreachableSites: sites}, answer.Census)

		split(0, s.Sites)
		s.Run(3 * time.Second)
		answer, _ = s.timed(t, s.Sites[asked], &kestrelv1.SearchRequest{})
		require.Len(t, answer.Rows, 360)
	}
}

func TestTheCensusTellsDeadHostsFromADeadSite(t *testing.T) {
	s := warm(2, 6, 120, 0)
	dying := s.newRack("dying", 3, s.Site("r0-s1"))
	s.Run(3 * time.Second)
	dying.at = nil
	s.Kill(s.Site("r1-s3"))
	s.Run(4 * time.Second)
	for range 8 {
		answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{Query: "cpu < 20"})
		require.Equal(t, gossip.Census{Expected: 123, Silent: 3, Unreachable: 10, UnreachableSites: 1}, answer.Census)
		require.Len(t, answer.Missing, 2)

		answer = s.await(t, "r0-s0", &kestrelv1.SearchRequest{Limit: 5})
		require.Equal(t, gossip.Census{Expected: 63, Silent: 3}, answer.Census)
		require.Empty(t, answer.Missing)
		require.Len(t, answer.Absent, 1)

		answer = s.await(t, "r0-s0", &kestrelv1.SearchRequest{Sites: []string{"r1-s3", "r1-s4"}, GroupBy: "site"})
		require.Equal(t, gossip.Census{Expected: 20, Unreachable: 10, UnreachableSites: 1}, answer.Census)
	}
}
