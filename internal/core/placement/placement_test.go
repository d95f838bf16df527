package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
)

func regionsOf(fleet *topology.Topology, voters []string) []string {
	var regions []string
	for _, site := range voters {
		regions = append(regions, fleet.RegionOf(site))
	}
	return regions
}

func drawFleet(t *rapid.T) *topology.Topology {
	sizes := rapid.SliceOfN(rapid.IntRange(1, 12), 1, 7).Draw(t, "sizes")
	trips := rapid.SliceOfN(rapid.IntRange(1, 300), 49, 49).Draw(t, "trips")
	fleet := topologytest.Fleet(sizes, func(a, b int) time.Duration { return time.Duration(trips[7*a+b]) * time.Millisecond })
	fleet.Settings.SitesPerCell = rapid.IntRange(1, 10).Draw(t, "sites per cell")
	fleet.Settings.VoterSpread = rapid.SampledFrom([]string{"2-2-1", "1-2-2", "1-1-1-1-1", "2-1-1-1"}).Draw(t, "spread")
	return fleet
}

func checkRules(t *rapid.T, fleet *topology.Topology, voters []string) {
	if len(voters)%2 == 0 || len(slices.Compact(slices.Sorted(slices.Values(voters)))) != len(voters) {
		t.Fatalf("voters %v are not an odd number of different sites", voters)
	}
	counts := map[string]int{}
	for _, region := range regionsOf(fleet, voters) {
		counts[region]++
		if len(fleet.Regions) >= 3 && 2*counts[region] > len(voters) {
			t.Fatalf("losing %s costs %v their majority", region, voters)
		}
	}
}

func TestGenesisSurvivesAnyRegion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := drawFleet(t)
		homes := map[string]int{}
		planner := placement.NewPlanner(fleet, placement.FoundingVoters(fleet))
		groups := placement.Genesis(fleet)
		for _, g := range groups {
			planner.Add(g.ID, g.Voters)
		}
		for _, g := range groups {
			checkRules(t, fleet, g.Voters)
			if evened := planner.Evened(g.ID, g.Voters, func(string) bool { return true }); !slices.Equal(evened, g.Voters) {
				t.Fatalf("%v would be evened from %v to %v", g.ID, g.Voters, evened)
			}
			if fleet.RegionOf(g.Voters[0]) != g.Region {
				t.Fatalf("%v of %s is led by %s", g.ID, g.Region, g.Voters[0])
			}
			if again := planner.Voters(g.ID, g.Region, g.Voters, func(string) bool { return true }); !slices.Equal(again, g.Voters) {
				t.Fatalf("a healthy %v would go from %v to %v", g.ID, g.Voters, again)
			}
			for _, home := range g.Homes {
				homes[home]++
			}
		}
		for site := range fleet.Sites() {
			if homes[site.Name] != 1 {
				t.Fatalf("home %s is in %d cells", site.Name, homes[site.Name])
			}
		}
	})
}

func TestRepairKeepsTheRulesAndReturns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := drawFleet(t)
		g := rapid.SampledFrom(placement.Genesis(fleet)).Draw(t, "group")
		planner, voters := placement.NewPlanner(fleet, placement.FoundingVoters(fleet)), g.Voters
		for range 3 {
			down := map[string]bool{}
			for site := range fleet.Sites() {
				down[site.Name] = rapid.Bool().Draw(t, "down")
			}
			usable := func(site string) bool { return !down[site] }
			next := planner.Voters(g.ID, g.Region, voters, usable)
			checkRules(t, fleet, next)
			up := func(sites []string) int {
				return len(slices.DeleteFunc(slices.Clone(sites), func(s string) bool { return down[s] }))
			}
			if len(next) != len(voters) || up(next) < up(voters) {
				t.Fatalf("%v became %v with %v down", voters, next, down)
			}
			for _, site := range next {
				if down[site] && !slices.Contains(voters, site) {
					t.Fatalf("%s was added while down", site)
				}
			}
			if again := planner.Voters(g.ID, g.Region, next, usable); !slices.Equal(again, next) {
				t.Fatalf("the repair does not settle: %v, then %v", next, again)
			}
			voters = next
		}
		back := planner.Voters(g.ID, g.Region, voters, func(string) bool { return true })
		if !slices.Equal(regionsOf(fleet, back), regionsOf(fleet, g.Voters)) {
			t.Fatalf("%v returned to %v", g.Voters, back)
		}
	})
}

func TestAGroupKeepsItsSizeInAnyOtherFleet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		founded, later := drawFleet(t), drawFleet(t)
		g := placement.Genesis(founded)[0]
		planner := placement.NewPlanner(later, len(g.Voters))
		next := planner.Voters(g.ID, "r0", g.Voters, func(string) bool { return true })
		require.Len(t, next, len(g.Voters))
		require.Equal(t, later.SiteCount() >= len(next), planner.HasSites())
		if len(next) == 1 {
			require.Equal(t, g.Voters, planner.Voters(g.ID, "r0", g.Voters, func(site string) bool { return site != g.Voters[0] }))
			return
		}
		for _, site := range next {
			require.True(t, !planner.HasSites() || later.RegionOf(site) != "", "%s has left the fleet", site)
		}
		if planner.OutlivesRegions() {
			checkRules(t, later, next)
		}
	})
}

func TestSpreadOnTheReferenceMap(t *testing.T) {
	for _, test := range []struct {
		regions            int
		spread, dark, want string
	}{
		{5, "2-2-1", "", "[r0 r0 r1 r1 r2]"},
		{5, "1-2-2", "", "[r0 r1 r1 r2 r2]"},
		{5, "1-1-1-1-1", "", "[r0 r1 r2 r3 r4]"},
		{5, "2-2-1", "r0", "[r1 r1 r2 r2 r3]"},
		{5, "2-2-1", "r1", "[r0 r0 r2 r2 r3]"},
		{3, "2-2-1", "r0", "[r1 r1 r2 r2 r0]"},
		{3, "1-1-1-1-1", "", "[r0 r0 r1 r1 r2]"},
		{2, "2-2-1", "", "[r0 r0 r0 r1 r1]"},
		{1, "2-2-1", "", "[r0 r0 r0 r0 r0]"},
		{5, "2-2-2", "", "[r0 r0 r1 r1 r2 r2]"},
		{5, "2-2-2", "r0", "[r1 r1 r2 r3 r3 r2]"},
		{3, "2-2-2", "r0", "[r1 r1 r2 r0 r0 r2]"},
		{2, "2-2-2", "", "[r0 r0 r0 r1 r1]"},
	} {
		fleet := topologytest.Reference(test.regions, 10)
		fleet.Settings.VoterSpread = test.spread
		cell := placement.Genesis(fleet)[2]
		voters := placement.NewPlanner(fleet, placement.FoundingVoters(fleet)).Voters(cell.ID, "r0", cell.Voters, func(site string) bool { return fleet.RegionOf(site) != test.dark })
		if got := fmt.Sprint(regionsOf(fleet, voters)); got != test.want {
			t.Errorf("%+v: got %s", test, got)
		}
	}
}

func TestARegionsCellsShareOutTheirSuccessorsByRoom(t *testing.T) {
	for _, test := range []struct {
		sites []int
		want  map[string]int
	}{
		{[]int{60, 60, 60}, map[string]int{"r1": 6, "r2": 6}},
		{[]int{60, 61, 59}, map[string]int{"r1": 6, "r2": 6}},
		{[]int{60, 40, 80}, map[string]int{"r1": 4, "r2": 8}},
		{[]int{60, 2, 60}, map[string]int{"r2": 12}},
		{[]int{60, 60, 60, 60, 60}, map[string]int{"r1": 6, "r2": 6}},
	} {
		reference := topologytest.Reference(len(test.sites), 1)
		fleet := topologytest.Fleet(test.sites, func(a, b int) time.Duration {
			return reference.RoundTrip(reference.Regions[a].Name, reference.Regions[b].Name)
		})
		fleet.Settings.SitesPerCell = 5
		got := map[string]int{}
		for _, g := range placement.Genesis(fleet) {
			if leads, succeeds := placement.Succession(fleet, g.Voters); g.ID.IsCell() && leads == "r0" {
				got[succeeds]++
				require.Contains(t, regionsOf(fleet, g.Voters), "r1", "a write would wait for a farther region")
			}
		}
		require.Equal(t, test.want, got, test.sites)
	}
}

func TestARegionsCellsShareOutTheirThirdVotersWhereThatSlowsNoWrite(t *testing.T) {
	fleet := topologytest.Fleet([]int{45, 45, 45, 45}, func(int, int) time.Duration { return 80 * time.Millisecond })
	fleet.Settings.SitesPerCell = 5
	got := map[string]int{}
	for _, g := range placement.Genesis(fleet) {
		if g.ID.IsCell() && g.Region == "r0" {
			got[fleet.RegionOf(g.Voters[4])]++
		}
	}
	require.Len(t, got, 3)
	for _, region := range []string{"r1", "r2", "r3"} {
		require.InDelta(t, 3, got[region], 1, region)
	}
}

func TestCellsThatFailOverTogetherShareNoSite(t *testing.T) {
	for _, sites := range []int{20, 60, 200} {
		fleet := topologytest.Reference(5, sites)
		for i := range fleet.Regions[1].Sites {
			fleet.Regions[1].Sites[i].Weight = uint32(1 + i%8)
		}
		taken := map[string]bool{}
		for _, g := range placement.Genesis(fleet) {
			if g.ID.IsCell() {
				for _, site := range g.Voters {
					require.False(t, taken[g.Region+site], "%s has two cells of %s", site, g.Region)
					taken[g.Region+site] = true
				}
			}
		}
	}
}

func TestACellsSuccessorLeadsNoOtherCell(t *testing.T) {
	for _, sites := range []int{20, 80, 200} {
		fleet := topologytest.Reference(3, sites)
		fleet.Settings.SitesPerCell = 5
		taken := map[string]bool{}
		for _, g := range placement.Genesis(fleet) {
			if g.ID.IsCell() {
				for _, site := range []string{g.Voters[0], g.Voters[2]} {
					require.False(t, taken[site], "%s of %d sites", site, sites)
					taken[site] = true
				}
			}
		}
	}
}

func TestBackupsAreNearEachOther(t *testing.T) {
	// r1 and r2 are the nearest to r0 but lie on opposite sides of it; r3 is next to r1.
	trips := map[[2]int]int{{0, 1}: 60, {0, 2}: 70, {0, 3}: 80, {1, 2}: 130, {1, 3}: 20, {2, 3}: 150}
	fleet := topologytest.Fleet([]int{2, 2, 2, 2}, func(a, b int) time.Duration { return time.Duration(trips[[2]int{a, b}]) })
	if got := fmt.Sprint(placement.Rank(fleet, "r0")); got != "[r0 r1 r3 r2]" {
		t.Fatal(got)
	}
}

func TestNoSiteOfALargeRegionHasTwoHeavyRoles(t *testing.T) {
	for _, sites := range []int{30, 100, 101, 200, 450, 2000} {
		fleet := topologytest.Reference(5, sites)
		// With smaller cells there are more roles than sites.
		fleet.Settings.SitesPerCell = 40
		duties := map[string]int{}
		for _, g := range placement.Genesis(fleet) {
			for _, voter := range g.Voters {
				duties[voter]++
			}
		}
		for _, region := range fleet.Regions {
			roles := placement.RolesOf(fleet, region.Name)
			for _, site := range roles.All() {
				require.Zero(t, duties[site], "%s of %d sites", site, sites)
				duties[site]++
			}
		}
		if sites >= 100 {
			require.Equal(t, 1, slices.Max(slices.Collect(maps.Values(duties))), "%d sites", sites)
		}
	}
}

func TestAVoterLeavesASiteThatHasAnotherRole(t *testing.T) {
	fleet := topologytest.Reference(3, 200)
	cell := placement.Genesis(fleet)[2]
	for _, site := range placement.RolesOf(fleet, "r0").All() {
		voters := slices.Replace(slices.Clone(cell.Voters), 1, 2, site)
		planner := placement.NewPlanner(fleet, placement.FoundingVoters(fleet))
		planner.Add(cell.ID, voters)
		require.NotContains(t, planner.Evened(cell.ID, voters, func(string) bool { return true }), site)
	}
}

func TestNewSitesSeldomChangeRoles(t *testing.T) {
	const from, to = 201, 300
	changes, before := 0, placement.RolesOf(topologytest.Reference(3, from), "r0").All()
	for sites := from + 1; sites <= to; sites++ {
		after := placement.RolesOf(topologytest.Reference(3, sites), "r0").All()
		for _, site := range after {
			if !slices.Contains(before, site) {
				changes++
			}
		}
		before = after
	}
	require.Less(t, changes, (to-from)/2)
}

func TestHeavySitesGetLighterCompany(t *testing.T) {
	fleet := topologytest.Reference(1, 40)
	fleet.Settings.SitesPerCell = 10
	for i := range 3 {
		fleet.Regions[0].Sites[4*i].Weight = 20
	}
	loads := map[group.ID]uint32{}
	for _, g := range placement.Genesis(fleet) {
		for _, home := range g.Homes {
			site, _ := fleet.Site(home)
			loads[g.ID] += max(site.Weight, 1)
		}
	}
	if sorted := slices.Sorted(maps.Values(loads)); len(sorted) != 4 || sorted[3]-sorted[0] > 1 {
		t.Fatal(loads)
	}
}

func BenchmarkGenesis(b *testing.B) {
	fleet := topologytest.Fleet(slices.Repeat([]int{200}, 15), func(a, b int) time.Duration { return time.Duration(b - a) })
	for b.Loop() {
		placement.Genesis(fleet)
	}
}

func TestEveryRegionThatIsAsNearTakesPartInAFailover(t *testing.T) {
	// The last three regions are 80 ms from the first three, and as far as those from all others.
	five := topologytest.Reference(5, 1)
	fleet := topologytest.Fleet([]int{200, 300, 350, 400, 450, 400, 450, 450}, func(a, b int) time.Duration {
		return max(five.RoundTrip(five.Regions[a%5].Name, five.Regions[b%5].Name), 80*time.Millisecond)
	})
	successors := map[string]int{}
	for _, g := range placement.Genesis(fleet) {
		if leads, succeeds := placement.Succession(fleet, g.Voters); g.ID.IsCell() && leads == "r0" {
			successors[succeeds]++
			nearest := slices.MinFunc(regionsOf(fleet, g.Voters[2:]), func(a, b string) int { return int(fleet.RoundTrip("r0", a) - fleet.RoundTrip("r0", b)) })
			require.Equal(t, 80*time.Millisecond, fleet.RoundTrip("r0", nearest), "a calm write would be slower")
		}
	}
	require.ElementsMatch(t, []string{"r1", "r2", "r5", "r6", "r7"}, slices.Collect(maps.Keys(successors)))
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(successors))), 10, successors)
}
