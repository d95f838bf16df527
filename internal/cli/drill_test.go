package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/drill"
)

func TestADrillsFlagsKeepItsOwnShareOfTheProcessor(t *testing.T) {
	for _, scenario := range drill.Scenarios() {
		share, err := scenarioCommand(scenario).Flags().GetFloat64("site-cpu")
		require.NoError(t, err)
		require.InDelta(t, scenario.Defaults().SiteLimits.CPU, share, 0, scenario.Name)
	}
}
