package permit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each test here passes while a known issue shows.

func TestAFifthOfPacketsLostStillEndsManyOwners(t *testing.T) {
	evictions := 0
	for seed := range uint64(50) {
		if _, ended := endure(t, seed, weather{loss: 0.2}); ended {
			evictions++
		}
	}
	require.Greater(t, evictions, 5, "the known issue is gone")
}

// That is right for one whose touches only wait, and nothing tells the two apart.
func TestASwampedCellStillWaitsForAnOwnerThatNobodyMisses(t *testing.T) {
	require.Equal(t, lastTouch+touchEvery+longestExcuse, strainedCell{swamped: true, late: 8}.endsFirstAt(t))
	require.Equal(t, lastTouch+touchEvery+longestExcuse, strainedCell{swamped: true, starvedNodes: 10, late: 4}.endsFirstAt(t))
}
