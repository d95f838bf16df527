package reads

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlySomeHomesCatchUpAtOnceAndADeadCellHoldsUpNoOther(t *testing.T) {
	const dead, sound, homes = 1, 2, 5000
	var all turns
	for range homes {
		all.await(dead, &fedHome{})
		all.await(sound, &fedHome{})
	}
	require.Len(t, all.begin(dead), feedTurns)

	served := map[*fedHome]bool{}
	for some := all.begin(sound); len(some) > 0; some = all.begin(sound) {
		require.Len(t, some, cellTurns)
		for _, h := range some {
			served[h] = true
			require.Empty(t, all.end(sound, false))
		}
	}
	require.Len(t, served, homes)

	require.Len(t, all.end(dead, true), homes-feedTurns, "those that wait are unreachable too")
	require.Empty(t, all.end(dead, true))
	require.Len(t, all.end(dead, false), homes-feedTurns, "and no longer")
}
