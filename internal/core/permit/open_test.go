package permit

import (
	"strings"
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

// Two sponsors hear the session throughout.
func TestTwoSilencesStillAddUpIfTheRetractionIsLost(t *testing.T) {
	s := newStage(t)
	for _, command := range []string{
		"start 1.7s", "run 3.4s", "cut node cell,b", "run 1.8s", "heal", "cut node,b cell", "run 0.4s", "cut node c", "run 1.9s",
	} {
		s.play(strings.Fields(command))
	}
	require.True(t, s.ended, "the known issue is gone")
}

// That is right for one whose touches only wait, and nothing tells the two apart.
func TestASwampedCellStillWaitsForAnOwnerThatNobodyMisses(t *testing.T) {
	require.Equal(t, lastTouch+touchEvery+longestExcuse, strainedCell{swamped: true, late: 8}.endsFirstAt(t))
}
