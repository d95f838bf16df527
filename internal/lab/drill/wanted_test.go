package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

func TestWantedRecordsHaveAGapOfTheirOwn(t *testing.T) {
	virtualtest.Test(t, func(t *testing.T) {
		o := testOptions(t, regionScenarios[0])
		o.Workload.Wanted = 0.25
		result := playVirtually(t, regionScenarios[0], o)
		requirePassed(t, result)
		require.InDelta(t, result.RecordsAffected/4, result.WantedGap.Count, 20)
		require.Greater(t, result.WantedGap.P50, millis(wantedAfter))
		require.Less(t, result.WantedGap.Max, millis(15*time.Second))
	})
}
