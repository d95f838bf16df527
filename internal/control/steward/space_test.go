package steward

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// tellOfRoom has the stewards hear the same of the disk of each site that does not vote in the first cell.
func (f *fleet) tellOfRoom(room *wire.Echo_Room, except string) {
	for _, region := range f.base.Regions {
		for _, site := range region.Sites {
			for _, r := range f.repairers {
				if site.Name != except && !slices.Contains(f.groups[firstCell].voters, site.Name) {
					r.scout.diskSpace[site.Name] = room
				}
			}
		}
	}
}

func TestRepairPassesOverSitesThatLackRoom(t *testing.T) {
	short, tiny := &wire.Echo_Room{Free: 40 << 20, Reserve: 32 << 20}, &wire.Echo_Room{Free: 9 << 20, Reserve: 32 << 20}
	lose := func(room *wire.Echo_Room, pick int) (roomy string, able []string) {
		f := newFleet(t, topologytest.Reference(3, 5))
		f.records = (10 << 20) / recordBurst
		voters := f.groups[firstCell].voters
		if home, _ := f.base.Region("r0"); pick >= 0 {
			for _, site := range home.Sites {
				if !slices.Contains(voters, site.Name) {
					if pick--; pick == -1 {
						roomy = site.Name
					}
				}
			}
		}
		f.tellOfRoom(room, roomy)
		f.stop(voters[0])
		f.run(2 * time.Minute)
		return roomy, f.able(firstCell)
	}
	for pick := range 3 {
		roomy, able := lose(short, pick)
		require.Contains(t, able, roomy)
	}
	_, able := lose(short, -1)
	require.Len(t, able, 5, "a short disk is better than none")
	_, able = lose(tiny, -1)
	require.Len(t, able, 4)
}

func TestAVoterWhoseDiskIsUsedUpIsReplaced(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 5))
	g := f.groups[firstCell]
	full := g.voters[1]
	f.full = map[string]bool{full: true}
	f.run(fullAfter - passPeriod)
	require.Contains(t, g.desired, full)
	f.run(catchUpTime + 4*passPeriod)
	require.NotContains(t, g.voters, full)
}

func TestANewcomerThatRefusesItsCopyIsReplacedAtOnce(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 8))
	g := f.groups[firstCell]
	dead := g.voters[1]
	f.stop(dead)
	for slices.Contains(g.desired, dead) {
		f.run(passPeriod)
	}
	newcomer := g.desired[slices.IndexFunc(g.desired, func(site string) bool { return !slices.Contains(g.voters, site) })]
	f.full = map[string]bool{newcomer: true}
	f.run(2 * passPeriod)
	require.NotContains(t, g.desired, newcomer)
	f.run(catchUpTime + passPeriod)
	require.Len(t, f.able(firstCell), 5)
}

func TestTheReserveHoldsTheSecondCopyOfASmallerReplica(t *testing.T) {
	s := newScout()
	s.diskSpace["used"] = &wire.Echo_Room{Free: 100, Reserve: 60, Largest: 30}
	s.diskSpace["empty"] = &wire.Echo_Room{Free: 70, Reserve: 30}
	require.True(t, s.hasSpace("used", 35))
	require.False(t, s.hasSpace("used", 36))
	require.True(t, s.hasSpace("empty", 20))
	require.False(t, s.hasSpace("empty", 21))
}

func TestANewCellKeepsOffShortDisks(t *testing.T) {
	short := &wire.Echo_Room{Free: 9 << 20, Reserve: 32 << 20}
	for _, roomy := range [][]string{{"r0-s1", "r0-s4", "r1-s0", "r1-s3", "r2-s4"}, {"r0-s4", "r1-s3", "r2-s4"}, nil} {
		f := newFleet(t, topologytest.Reference(3, 5))
		for site := range f.base.Sites() {
			if !slices.Contains(roomy, site.Name) {
				f.repairers[group.Region(1)].scout.diskSpace[site.Name] = short
			}
		}
		cells := len(f.atlas.Map(group.Region(1)).Quorums)
		f.commit(group.Region(1), &wire.Change{LeastCells: uint32(cells + 1)})
		f.run(4 * passPeriod)
		added := f.groups[group.Cell(1, cells+1)]
		require.Len(t, added.voters, 5)
		require.Subset(t, added.voters, roomy)
	}
}

func TestANewHomeKeepsOffACellThatRefusesGrowth(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 5))
	cells := len(f.atlas.Map(group.Region(1)).Quorums)
	f.commit(group.Region(1), &wire.Change{LeastCells: uint32(cells + 1)})
	f.run(5 * passPeriod)
	empty := group.Cell(1, cells+1)
	f.short = map[group.ID]*wire.Shortage{empty: {}}
	f.commit(group.Root, &wire.Change{Homes: []*wire.HomeEntry{{Name: "new", Group: uint64(group.Region(1)), Epoch: directory.FirstEpoch}}})
	f.run(2 * passPeriod)
	require.NotEqual(t, uint64(empty), directory.Home(f.atlas.Map(group.Region(1)), "new").Group)
}

func TestAVoterThatLagsForAWhileKeepsItsSeat(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 5))
	f.records = (10 << 20) / recordBurst
	voters := f.groups[firstCell].voters
	f.lagging = map[string]bool{voters[3]: true, voters[4]: true}
	f.run(stuckAfter / 2)
	require.Equal(t, voters, f.groups[firstCell].desired)

	// Nor does its lag send a drain to a disk that it would otherwise wait out.
	f.tellOfRoom(&wire.Echo_Room{Free: 40 << 20, Reserve: 32 << 20}, "")
	entry, region := f.atlas.Site(voters[4])
	drained := proto.CloneOf(entry)
	drained.State = wire.SiteEntry_RETIRING
	f.commit(group.ID(region.Group), &wire.Change{Sites: []*wire.SiteEntry{drained}})
	f.run(time.Minute)
	require.ElementsMatch(t, voters, f.groups[firstCell].desired)
}
