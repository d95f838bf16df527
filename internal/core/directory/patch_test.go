package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire"
)

// sent is a patch as its receiver has it.
func sent(t testing.TB, patch *wire.MapPatch) *wire.MapPatch {
	received := &wire.MapPatch{}
	require.NoError(t, received.UnmarshalVT(wire.Encode(patch)))
	return received
}

func TestAPatchGivesTheLaterMapOrNothing(t *testing.T) {
	fleet := topologytest.Reference(3, 60)
	founding, random := Atlas(Founding(fleet)), rand.New(rand.NewPCG(1, 2))
	edits := []func(*wire.Map){
		func(m *wire.Map) { m.Quorums[random.IntN(len(m.Quorums))].MembersIndex++ },
		func(m *wire.Map) { m.Homes = append(m.Homes, &wire.HomeEntry{Name: "new"}) },
		func(m *wire.Map) { m.Homes = slices.Delete(m.Homes, 3, 5) },
		func(m *wire.Map) { m.Sites = append(m.Sites, &wire.SiteEntry{Name: fmt.Sprint(len(m.Sites))}) },
		func(m *wire.Map) { m.Sites = m.Sites[:len(m.Sites)/2] },
		func(m *wire.Map) { m.Charters = append(m.Charters, &wire.Charter{}) },
		func(m *wire.Map) { m.Regions = m.Regions[:len(m.Regions)*2/3] },
		func(m *wire.Map) { m.Settings = &wire.PlacementSettings{SitesPerCell: 7} },
		func(m *wire.Map) { m.FenceFloor++ },
	}
	for range 300 {
		old := founding[random.IntN(len(founding))]
		before, next := wire.Encode(old), proto.CloneOf(old)
		next.Version++
		for range random.IntN(4) {
			edits[random.IntN(len(edits))](next)
		}
		wanted := wire.Encode(next)
		patch := sent(t, Diff(old, next))
		patched, err := Patched(old, patch)
		require.NoError(t, err)
		require.Equal(t, [][]byte{wanted, wanted, before}, [][]byte{wire.Encode(patched), wire.Encode(next), wire.Encode(old)})
		if atlas, _ := founding.With(patched); atlas.SameFleet(founding) {
			require.Equal(t, founding.Topology(fleet), atlas.Topology(fleet))
		}

		other := proto.CloneOf(old)
		other.Homes[0].Epoch++
		_, err = Patched(other, patch)
		require.ErrorIs(t, err, ErrMisfit)
		patch.Homes = &wire.MapPatch_List{Length: 1, Places: []uint32{1 << 31}}
		_, err = Patched(old, patch)
		require.ErrorIs(t, err, ErrMisfit)
	}
}

// BenchmarkNewVoters is what one cell's change of voters costs each node of a fleet of eight regions.
func BenchmarkNewVoters(b *testing.B) {
	for _, sites := range []int{300, 3000, 30000} {
		fleet := topologytest.Fleet(slices.Repeat([]int{sites / 8}, 8), func(int, int) time.Duration { return 100 * time.Millisecond })
		atlas := Atlas(Founding(fleet))
		next := proto.CloneOf(atlas[1])
		next.Version++
		next.Quorums[0].MembersIndex++
		whole, patch := wire.Encode(next), Diff(atlas[1], next)
		b.Run(fmt.Sprint(sites, " sites, whole"), func(b *testing.B) {
			for b.Loop() {
				received := &wire.Map{}
				require.NoError(b, received.UnmarshalVT(whole))
				newer, _ := atlas.With(received)
				newer.Topology(fleet)
			}
			b.ReportMetric(float64(len(whole)), "B/message")
		})
		b.Run(fmt.Sprint(sites, " sites, patch"), func(b *testing.B) {
			for b.Loop() {
				received, _ := Patched(atlas[1], sent(b, patch))
				newer, _ := atlas.With(received)
				require.True(b, newer.SameFleet(atlas))
			}
			b.ReportMetric(float64(patch.SizeVT()), "B/message")
		})
	}
}
