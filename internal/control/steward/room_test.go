package steward

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire"
)

// tellOfRoom has the stewards hear the same of the disk of each site that does not vote in the first cell.
func (f *fleet) tellOfRoom(room *wire.Echo_Room, except string) {
	for _, region := range f.base.Regions {
		for _, site := range region.Sites {
			for _, r := range f.repairers {
				if site.Name != except && !slices.Contains(f.groups[firstCell].voters, site.Name) {
					r.scout.rooms[site.Name] = room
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

func TestTheReserveHoldsTheSecondCopyOfASmallerReplica(t *testing.T) {
	s := newScout()
	s.rooms["used"] = &wire.Echo_Room{Free: 100, Reserve: 60, Largest: 30}
	s.rooms["empty"] = &wire.Echo_Room{Free: 70, Reserve: 30}
	require.True(t, s.roomy("used", 35))
	require.False(t, s.roomy("used", 36))
	require.True(t, s.roomy("empty", 20))
	require.False(t, s.roomy("empty", 21))
}
