package search

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
)

func TestAPunctualNodeShedsSearchOnlyForALeaderThatMayShareItsFullMachine(t *testing.T) {
	behind := false
	s := &Service{Behind: func() bool { return behind }}
	require.Zero(t, s.strainedCost(strain.Reading{Full: true}))
	require.Positive(t, s.strainedCost(strain.Reading{Starved: true, Longest: time.Second}))
	behind = true
	require.Zero(t, s.strainedCost(strain.Reading{}))
	require.Equal(t, mostRations, s.strainedCost(strain.Reading{Full: true}))
}
