package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func TestACellOfAnEarlierReleaseIsTracedOnceItsHomesAreSeenAtRest(t *testing.T) {
	cell := group.Cell(1, 1)
	in := func(phase wire.HomeState_Phase) *wire.Stats {
		return &wire.Stats{Homes: []*wire.HomeState{{Name: "home", Phase: phase}}}
	}
	for stats, traced := range map[*wire.Stats]bool{
		nil: false, in(wire.HomeState_INSTALLING): false, in(wire.HomeState_FROZEN): false, in(wire.HomeState_SERVING): true,
	} {
		change := &wire.Change{}
		traceCells(&view{own: &wire.Map{Quorums: []*wire.Quorum{{Group: uint64(cell)}}}, stats: map[group.ID]*wire.Stats{cell: stats}}, change)
		require.Equal(t, traced, len(change.Quorums) == 1 && change.Quorums[0].Traced, stats)
	}
}

func TestACellStaysTracedThroughItsRepair(t *testing.T) {
	f := newFleet(t, topologytest.Reference(3, 4))
	f.stop(f.atlas.Cells()[0].Voters[0])
	f.run(4 * awayAfter)
	f.requireVoters(5)
	for _, cell := range f.atlas.Cells() {
		require.True(t, cell.Traced, cell.ID)
	}
}
