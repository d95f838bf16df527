package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAFoundingIsStuckOnlyOnceMostAgreedDisksAreGone(t *testing.T) {
	dir, founders, agreed := t.TempDir(), []string{"a", "b", "c"}, []uint64{1, 3, 5}
	for i, site := range founders {
		require.NoError(t, loadOffers(dir, founders).note(&wire.FounderDisk{Site: site, Id: agreed[i]}))
	}
	remembered := loadOffers(dir, founders).all()
	for disks, obstacles := range map[[2]uint64][]string{{7, 3}: nil, {7, 9}: {replacedDisk}} {
		r := callRoll(founders, []*wire.Echo{
			{Disk: disks[0], DiskUnbroken: true}, {Disk: disks[1], DiskUnbroken: true}, {Disk: 5, DiskUnbroken: true, Offered: remembered},
		})
		require.Equal(t, agreed, namedBy(incarnationOf(agreed), founders, r.offered))
		require.Equal(t, obstacles, r.obstacles(founders, true, incarnationOf(agreed)))
	}
	require.Nil(t, namedBy(incarnationOf([]uint64{1, 3, 11}), founders, remembered))
}

func TestADiskThatMayBeAnImageDoesNotLetAFoundingGoOn(t *testing.T) {
	r := callRoll([]string{"a", "b", "c"}, []*wire.Echo{{Disk: 7, DiskUnbroken: true}, {Disk: 3, DiskUnbroken: true}, {Disk: 5}})
	require.False(t, r.keepsMostOf([]uint64{1, 3, 5}))
}
