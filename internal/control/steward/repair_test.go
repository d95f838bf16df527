package steward

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

var firstCell = group.Cell(1, 1)

func TestPausesAndRestartsChangeNothing(t *testing.T) {
	f := newFleet(t, topologytest.Reference(5, 12))
	for range 5 {
		// A group that has a voter to spare waits far longer than one that has none.
		f.stop(f.groups[firstCell].voters[0])
		f.run(18 * time.Second)
		clear(f.downSince)
		f.run(4 * time.Second)
		f.stopRegion("r0")
		f.run(lightMissedAfter - passPeriod/2)
		clear(f.downSince)
		f.run(4 * time.Second)
	}
	if f.commits != 0 {
		t.Fatalf("%d changes", f.commits)
	}
}

func TestEveryLightGroupIsSoonGivenAVoterToSpare(t *testing.T) {
	for _, regions := range []int{3, 5} {
		f := newFleet(t, topologytest.Reference(regions, 100))
		f.stopRegion("r0")
		f.run(lightMissedAfter + passPeriod)
		copies := map[string]int{}
		for id, g := range f.groups {
			newcomers := slices.DeleteFunc(slices.Clone(g.desired), func(site string) bool { return slices.Contains(g.voters, site) || !f.up(site) })
			require.Len(t, newcomers, max(4-len(f.able(id)), 0), "%v has %v", id, g.voters)
			for _, site := range newcomers {
				copies[site]++
			}
		}
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(copies))), 2)
		f.run(catchUpTime + passPeriod)
		f.requireVoters(4)
	}
}

func TestARescueIsCalledOffWhenTheVotersReturn(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 10))
	g := f.groups[firstCell]
	founders := g.voters
	f.stopRegion("r0")
	f.run(lightMissedAfter + passPeriod)
	require.NotEqual(t, founders, g.desired)
	clear(f.downSince)
	f.run(passPeriod)
	require.Equal(t, founders, g.desired)
	f.run(time.Minute)
	require.ElementsMatch(t, founders, g.voters)
}

func TestARescueWaitsForTheFailover(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 10))
	g := f.groups[firstCell]
	founders := g.voters
	g.failingOver = true
	f.stopRegion("r0")
	f.run(awayAfter)
	require.Equal(t, founders, g.desired)
	// A failover that never ends does not keep the voters from being replaced.
	f.run(awayAfter)
	f.requireVoters(4)
}

func TestARescuerThatIsDownIsSoonReplaced(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 10))
	g := f.groups[firstCell]
	f.stopRegion("r0")
	f.run(lightMissedAfter + passPeriod)
	f.stop(slices.DeleteFunc(slices.Clone(g.desired), func(site string) bool { return slices.Contains(g.voters, site) })...)
	f.run(lightMissedAfter + catchUpTime + 2*passPeriod)
	require.Len(t, f.able(firstCell), 4)
}

func TestFiveVotersSoonAfterALostRegionAndBackWhenItReturns(t *testing.T) {
	// Of the 30 cells of a region, so many may copy their state at once, when all have been rescued.
	const mostRepairs, mostImprovements = 8, 3
	base := topologytest.Reference(5, 200)
	base.Settings.SitesPerCell = 7
	f := newFleet(t, base)
	founded := map[group.ID][]string{}
	for id := range f.groups {
		founded[id] = f.regions(id)
	}
	f.records = 3250
	f.stopRegion("r0")
	f.run(awayAfter)
	f.requireVoters(4)
	f.mostChanging = 0
	f.run(time.Minute - awayAfter)
	f.requireVoters(5)
	if got := fmt.Sprint(f.regions(firstCell)); got != "[r1 r1 r2 r2 r3]" || f.mostChanging > mostRepairs {
		t.Fatalf("voters in %s; %d groups changed at once", got, f.mostChanging)
	}

	clear(f.downSince)
	f.mostChanging = 0
	f.run(steadyAfter - passPeriod)
	for id := range f.groups {
		if slices.Contains(f.regions(id), "r0") {
			t.Fatalf("%v went back to a region that had only just returned", id)
		}
	}
	f.run(4 * time.Minute)
	for id, want := range founded {
		if got := f.regions(id); !slices.Equal(got, want) {
			t.Fatalf("%v has voters in %s, not in %s", id, got, want)
		}
	}
	if f.mostChanging > mostImprovements {
		t.Fatalf("%d groups changed at once", f.mostChanging)
	}
	f.requireRest()
}

func TestTwoRegionsLeftHoldFourVoters(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 5))
	f.stopRegion("r0")
	f.run(time.Minute)
	f.requireVoters(4)
	f.requireRest()
	clear(f.downSince)
	f.run(6 * time.Minute)
	f.requireVoters(5)
	f.requireRest()
	if got := fmt.Sprint(f.regions(firstCell)); got != "[r0 r0 r1 r1 r2]" {
		t.Fatal(got)
	}
}

func TestAGroupWithoutAMajorityIsLeftAlone(t *testing.T) {
	f := newFleet(t, topologytest.Reference(5, 40))
	voters := f.groups[firstCell].voters
	f.stop(voters[:3]...)
	f.run(15 * time.Minute)
	if desired := directory.Quorum(f.atlas.Map(group.Region(1)), firstCell).Desired; !slices.Equal(desired, voters) {
		t.Fatalf("the desired voters went from %v to %v", voters, desired)
	}
	// Two voters that return a moment after the third have not stayed away from a working group.
	delete(f.downSince, voters[0])
	f.run(passPeriod)
	clear(f.downSince)
	f.run(10 * time.Second)
	if !slices.Equal(f.groups[firstCell].desired, voters) {
		t.Fatalf("the desired voters went from %v to %v", voters, f.groups[firstCell].desired)
	}
}

func TestAReplacementThatDiesIsReplaced(t *testing.T) {
	f := newFleet(t, topologytest.Reference(5, 40))
	g := f.groups[firstCell]
	f.stop(g.voters[0])
	for sameSites(g.desired, g.voters) {
		f.run(passPeriod)
	}
	f.stop(slices.DeleteFunc(slices.Clone(g.desired), func(site string) bool { return slices.Contains(g.voters, site) })...)
	f.run(time.Minute)
	f.requireVoters(5)
}

func TestRepairFindsTheFewLiveSitesOfARegion(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 60))
	f.stopRegion("r0")
	delete(f.downSince, "r0-s58")
	f.run(90 * time.Second)
	f.requireVoters(5)
}

func TestARetiredSiteLeavesOnlyOnceItHoldsNothing(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 5))
	site, _ := f.atlas.Site("r0-s0")
	site = proto.CloneOf(site)
	site.State = wire.SiteEntry_RETIRING
	f.commit(group.Region(1), &wire.Change{Sites: []*wire.SiteEntry{site}})
	for range 30 {
		f.run(passPeriod)
		for id, g := range f.groups {
			if listed, _ := f.atlas.Site(site.Name); listed == nil && slices.Contains(g.voters, site.Name) {
				t.Fatalf("the site left while it votes in %v", id)
			}
		}
	}
	if listed, _ := f.atlas.Site(site.Name); listed != nil || f.atlas.Homes()[site.Name] == nil {
		t.Fatal("the site should be gone, and its home should stay")
	}
	f.requireVoters(5)
}

func TestARetiredRegionsCellsAndHomesPassToItsSuccessor(t *testing.T) {
	for _, dark := range []bool{false, true} {
		f := newFleet(t, topologytest.Reference(4, 12))
		if dark {
			f.stopRegion("r0")
		}
		region := proto.CloneOf(f.atlas.Region("r0"))
		region.State, region.Successor = wire.RegionEntry_RETIRING, uint64(group.Region(3))
		late := &wire.HomeEntry{Name: "late", Group: region.Group}
		f.commit(group.Root, &wire.Change{Regions: []*wire.RegionEntry{region}, Homes: []*wire.HomeEntry{late}})
		before := f.atlas.Homes()
		f.run(3 * time.Minute)

		if f.atlas.Region("r0") != nil || f.regions(firstCell)[0] != "r2" {
			t.Fatalf("r0 is %v, and its cell has voters in %v", f.atlas.Region("r0"), f.regions(firstCell))
		}
		after := f.atlas.Homes()
		for name, home := range before {
			if !proto.Equal(home, after[name]) {
				t.Fatalf("home %v became %v", home, after[name])
			}
		}
		if after["late"] == nil || directory.Home(f.atlas.Root(), "r0-s0").Group != region.Successor {
			t.Fatal("the successor lacks a home")
		}
		f.requireVoters(5)
		f.requireRest()
	}
}

func TestNewCellsGetNewHomes(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 5))
	f.commit(group.Region(1), &wire.Change{LeastCells: 3})
	f.run(10 * time.Second)
	f.commit(group.Root, &wire.Change{Homes: []*wire.HomeEntry{
		{Name: "a", Group: uint64(group.Region(1))}, {Name: "b", Group: uint64(group.Region(1))},
	}})
	f.run(passPeriod)
	homes := f.atlas.Homes()
	if got := fmt.Sprint(group.ID(homes["a"].GetGroup()), group.ID(homes["b"].GetGroup())); got != "cell-1-2 cell-1-3" {
		t.Fatal(got)
	}
}

func TestAnUpgradedFleetGetsTheLayoutOfANewOne(t *testing.T) {
	base := topologytest.Reference(3, 20)
	base.Settings.SitesPerCell = formerSitesPerCell
	f := newFleet(t, base)
	f.requireRest()

	f.stop(f.groups[group.Root].voters[4])
	f.commit(group.Root, &wire.Change{Settings: &wire.PlacementSettings{SitesPerCell: formerSitesPerCell, VoterSpread: "2-2-1"}})
	f.run(awayAfter)
	require.False(t, f.atlas.Root().Settings.Revised, "a site has yet to be upgraded")
	clear(f.downSince)
	f.run(5 * time.Minute)
	f.requireVoters(5)
	f.requireRest()

	successors, replicas := map[string]int{}, map[string]int{}
	for _, quorum := range f.atlas.Map(group.Region(1)).Quorums {
		_, successor := placement.Succession(base, quorum.Desired)
		successors[successor]++
		for _, site := range quorum.Desired {
			replicas[site]++
		}
	}
	require.Equal(t, map[string]int{"r1": 2, "r2": 2}, successors)
	require.Len(t, replicas, 20, "replicas that fail over together")
}

func TestALightGroupThatHasBenchedAVoterOutwaitsAShortOutage(t *testing.T) {
	now, s := time.Now(), seat{firstCell, "r0-s0"}
	for _, benched := range []bool{false, true} {
		all := absences{s: {since: now.Add(-5 * time.Second), silence: 5800 * time.Millisecond, light: true, benched: benched}}
		require.Equal(t, !benched, all.missed(now, s))
	}
}
