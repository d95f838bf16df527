package steward

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func TestASiteGetsNoRoleUntilItAnswers(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 4))
	f.base = topologytest.Reference(3, 8)
	change := &wire.Change{}
	for _, site := range f.base.Regions[0].Sites[4:] {
		entry := directory.SiteEntry(site)
		entry.Awaited, change.Sites = true, append(change.Sites, entry)
		f.stop(site.Name)
	}
	f.commit(group.Region(1), change)
	// Sponsors are drawn from these.
	started := func() []string {
		region, _ := f.atlas.Topology(f.base).Region("r0")
		return region.StartedNames()
	}
	f.run(time.Minute)
	require.Equal(t, []string{"r0-s0", "r0-s1", "r0-s2", "r0-s3"}, started())
	delete(f.downSince, "r0-s5")
	f.run(3 * passPeriod)
	require.Equal(t, []string{"r0-s0", "r0-s1", "r0-s2", "r0-s3", "r0-s5"}, started())
}

func TestAGroupThatCannotGrowIsStillRepaired(t *testing.T) {
	same := func(int, int) time.Duration { return time.Millisecond }
	f := newFleet(t, topologytest.Fleet([]int{3, 1, 1}, same))
	f.base = topologytest.Fleet([]int{3, 2, 1}, same)
	f.stop("r1-s1")
	f.commit(group.Region(2), &wire.Change{Sites: []*wire.SiteEntry{directory.SiteEntry(f.base.Regions[1].Sites[1])}})
	f.stop(f.groups[group.Cell(1, 1)].voters[0])
	f.run(2 * time.Minute)
	f.requireVoters(3)
}

func TestACellThatLosesItsFoundersIsReplaced(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 6))
	// The founders vote nowhere else, so the loss stops no other group.
	var founders []string
	for _, region := range f.base.Regions {
		name := region.Name + "-doomed"
		founders = append(founders, name)
		f.stop(name)
	}
	cells, doomed := len(f.atlas.Map(group.Region(1)).Quorums), group.Cell(1, 7)
	f.commit(group.Region(1), &wire.Change{
		LeastCells: uint32(cells + 1), Quorums: []*wire.Quorum{{Group: uint64(doomed), Voters: founders, Desired: founders, Creating: true}},
	})
	f.run(time.Minute)
	require.True(t, f.atlas.Retired(doomed))
	quorums := f.atlas.Map(group.Region(1)).Quorums
	require.Len(t, quorums, cells+1)
	require.False(t, slices.ContainsFunc(quorums, (*wire.Quorum).GetCreating))
}

func TestANewGroupIsNotUsedUntilItsAbsentFounderIsReplaced(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 6))
	cell, founders := group.Cell(1, 7), []string{"r0-s0", "r0-s1", "r1-s0", "r1-s1", "r2-s0"}
	f.stop("r1-s0")
	f.commit(group.Region(1), &wire.Change{Quorums: []*wire.Quorum{{Group: uint64(cell), Voters: founders, Desired: founders, Creating: true}}})
	for began := f.now; f.atlas.Quorum(cell).Creating; f.run(passPeriod) {
		require.Less(t, f.now.Sub(began), time.Minute)
	}
	require.Len(t, f.able(cell), 5)
	require.ElementsMatch(t, f.able(cell), f.atlas.Quorum(cell).Voters)
}

func TestARegionThatWasNeverFoundedIsRetired(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 2))
	f.base = topologytest.Reference(4, 2)
	f.stopRegion("r3")
	id, region := group.Region(4), f.base.Regions[3]
	entry := directory.RegionEntry(id, region)
	entry.State, entry.Successor = wire.RegionEntry_RETIRING, uint64(group.Region(1))
	f.commit(group.Root, &wire.Change{Regions: []*wire.RegionEntry{entry}, Quorums: []*wire.Quorum{{
		Group: uint64(id), Voters: region.SiteNames(), Desired: region.SiteNames(), Creating: true, Founding: directory.FirstMap(id, region),
	}}})
	f.run(3 * passPeriod)
	require.Nil(t, f.atlas.Region("r3"))
}
