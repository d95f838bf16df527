package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/wire"
)

func TestTheSitesOfASealedMapAreOffDuty(t *testing.T) {
	sealed := &wire.Map{Sealed: true, Sites: []*wire.SiteEntry{{Name: "told"}, {Name: "missed"}}}
	drains := missedDrains(sealed, &wire.Stats{OffDuty: []string{"told"}})
	require.Len(t, drains, 1)
	require.Equal(t, []string{"missed"}, drains[0].Sites)
	require.False(t, drains[0].Undo)
}

func TestASiteHoldsTheRecordsOfAHomeThatIsMoving(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := frozenHome(t)
		held := func() map[string]uint64 {
			held, err := s.heldIn(t.Context(), []group.ID{firstCell}, []string{"r0-s0", "r1-s0"})
			require.NoError(t, err)
			return held
		}
		require.Equal(t, map[string]uint64{"r0-s0": movedRecords, "r1-s0": 0}, held())
		finish := &wire.MoveStep{Step: wire.MoveStep_FINISH, Home: "home", Epoch: 1, Target: uint64(firstCell + 1)}
		_, err := s.Caller.Do(t.Context(), firstCell, &wire.Operation{Kind: &wire.Operation_Move{Move: finish}})
		require.NoError(t, err)
		require.NotZero(t, held()["r0-s0"], "no cell has counted the home")
	})
}

func TestACellHearsThatADrainedSiteIsRetiring(t *testing.T) {
	m := &wire.Map{Sites: []*wire.SiteEntry{{Name: "a", State: wire.SiteEntry_RETIRING}}}
	a := []string{"a"}
	drains := missedDrains(m, &wire.Stats{OffDuty: a, OnlyDrained: a})
	require.Len(t, drains, 1)
	require.True(t, drains[0].Retiring)
	require.Empty(t, missedDrains(m, &wire.Stats{OffDuty: a, Retiring: a}))
	require.Empty(t, missedDrains(m, &wire.Stats{OffDuty: a}), "before format 7 a cell would never take it in")
}
