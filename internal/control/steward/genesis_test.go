package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
)

func TestAFounderOfAGrownFleetNeedsWitnessesOutsideItsRegion(t *testing.T) {
	near, far := []string{"r0-s1", "r0-s2", "r0-s3", "r0-s4"}, []string{"r1-s0", "r1-s1", "r2-s0", "r2-s1"}
	fleet := topologytest.Reference(3, 5)
	asked := panels(fleet, "r0-s0", append(near, far...))
	require.False(t, halfMet(asked, far))
	require.True(t, halfMet(asked, far[2:]))
	require.True(t, halfMet(panels(fleet, "r0-s0", near), near[2:]))
	require.True(t, halfMet(panels(fleet, "r0-s0", nil), nil))
}
