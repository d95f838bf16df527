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
	"example.com/kestrel/internal/lab/searchcheck"
)

const (
	idleSmall, idleLarge = "cpu <50%, ram_free <16GiB", "cpu <50%, ram_free >=16GiB"
	busySmall, busyLarge = "cpu >=50%, ram_free <16GiB", "cpu >=50%, ram_free >=16GiB"
)

func inFourGroups(regions, hosts int, queries float64, tamper Tamper) *Sim {
	fleet := topologytest.Reference(regions, 24)
	fleet.Search.Groups = 4
	s := New(Config{Seed: 1, Fleet: fleet, Hosts: hosts, Queries: queries, Start: Kestrel(tamper)})
	s.Run(warmUp)
	return s
}

func (site *Site) kestrel() *gossip.Node { return site.Node.(*KestrelNode).Node }

// pulled does something, and returns by the nodes' own counters who served each region's groups meanwhile.
func (s *Sim) pulled(do func()) map[string][]string {
	for _, site := range s.Sites {
		clear(site.kestrel().Counters.PullsServed)
	}
	do()
	served := map[string][]string{}
	for _, site := range s.Sites {
		for group := range site.kestrel().Counters.PullsServed {
			served[site.Region+" "+group] = append(served[site.Region+" "+group], site.Name)
		}
	}
	return served
}

func TestEachGroupHasItsOwnMembersWhichHoldOnlyItsHosts(t *testing.T) {
	const hosts = 2000
	s := inFourGroups(1, hosts, 0, nil)
	want := map[string]map[string]int{}
	for _, group := range groups.NewLayout(s.Fleet, "r0-s0").Own.Groups {
		// A host is held from its report in the range until a few seconds after it has left.
		inRange := map[int]bool{}
		for _, round := range s.History.Rounds {
			for host := round.Site; host < hosts; host += len(s.Sites) {
				r := s.World.Report(host, round)
				busy, large := r.CPU >= 50, r.RAMFree >= 16*searchcheck.GiB
				if group.Name == map[[2]bool]string{{false, false}: idleSmall, {false, true}: idleLarge, {true, false}: busySmall, {true, true}: busyLarge}[[2]bool{busy, large}] {
					inRange[host] = true
				}
			}
		}
		for _, member := range group.Usual() {
			require.NotContains(t, want, member)
			want[member] = map[string]int{group.Name: len(inRange)}
		}
	}
	require.Len(t, want, 12)
	for _, site := range s.Sites {
		held := site.kestrel().Held()
		require.Len(t, held, len(want[site.Name]), site.Name)
		for group, most := range want[site.Name] {
			require.LessOrEqual(t, held[group], most, group)
			require.Greater(t, held[group], most*9/10, group)
		}
	}
}

func TestAQueryReachesOneMemberOfEachMatchingGroupAndNoOther(t *testing.T) {
	s := inFourGroups(2, 2000, 0, nil)
	for _, c := range []struct {
		request *kestrelv1.SearchRequest
		want    []string
	}{
		{&kestrelv1.SearchRequest{Query: "cpu > 80 and ram_free < 2GiB"}, []string{"r0 " + busySmall, "r1 " + busySmall}},
		{&kestrelv1.SearchRequest{Query: "cpu < 20 and ram_free >= 64GiB", Limit: 5}, []string{"r0 " + idleLarge}},
		{&kestrelv1.SearchRequest{Query: "not cpu >= 50 and region = r1"}, []string{"r1 " + idleSmall, "r1 " + idleLarge}},
		{&kestrelv1.SearchRequest{Query: "not exists cpu and ram_free = 1", Sites: []string{"r0-s3"}}, []string{"r0 " + idleSmall}},
		{&kestrelv1.SearchRequest{Query: "arch = arm64 and region = r0"}, []string{"r0 " + idleSmall, "r0 " + idleLarge, "r0 " + busySmall, "r0 " + busyLarge}},
		{&kestrelv1.SearchRequest{Query: "cpu < 10 and cpu > 90"}, nil},
	} {
		c.request.Explain = true
		var answer Answer
		served := s.pulled(func() { answer = s.await(t, "r0-s0", c.request) })
		require.Empty(t, answer.Missing)
		require.Len(t, served, len(c.want), c.request)
		require.Len(t, answer.Pulls, len(c.want), c.request)
		for _, pull := range answer.Pulls {
			require.Contains(t, c.want, pull.Region+" "+pull.Group)
			require.Equal(t, []string{pull.Member}, served[pull.Region+" "+pull.Group])
		}
	}
}

func TestHostsThatCrossAnEdgeWouldHideIfTheyDidNotLinger(t *testing.T) {
	hidden := func(tamper Tamper) int64 {
		s := inFourGroups(1, 1000, 200, tamper)
		for _, site := range s.Sites {
			site.Mood = searchcheck.Flapping
		}
		// Losses leave groups with batches of different ages.
		s.Lost = .1
		s.Run(12 * time.Second)
		return s.Check(0, 0).Violations[searchcheck.Hidden]
	}
	require.Zero(t, hidden(nil))
	require.Positive(t, hidden(dropHosts(lingering)))
}

func TestABusyGroupAloneGainsMembersAndLosesThemAfter(t *testing.T) {
	s := inFourGroups(1, 4000, 0, nil)
	serving := func(queries int) map[string][]string {
		return s.pulled(func() {
			for i := range queries {
				text := "cpu < 0.1 and ram_free < 2GiB"
				if i%50 == 0 {
					text = "cpu > 99 and ram_free < 2GiB"
				}
				s.Ask(s.Sites[s.random.IntN(len(s.Sites))], &kestrelv1.SearchRequest{Query: text}, func(a Answer) { require.Empty(t, a.Missing) })
				s.Run(2 * gossip.Interval / time.Duration(queries))
			}
		})
	}
	served := serving(12000)
	require.Greater(t, len(served["r0 "+idleSmall]), 3)
	require.Len(t, served["r0 "+busySmall], 3)
	extra := slices.Clone(served["r0 "+idleSmall])
	s.Run(20 * time.Second)
	require.Len(t, serving(200)["r0 "+idleSmall], 3)
	require.Len(t, slices.DeleteFunc(extra, func(name string) bool { return s.Site(name).kestrel().Held()[idleSmall] == 0 }), 3)
}
