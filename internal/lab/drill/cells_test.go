package drill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// The survivors have room for the lost region's records and a quarter more. Divided in advance, that leaves every cell short.
// Surveys come once a second, so the fault is tried at three moments of that.
func TestTheWriteGapDoesNotGrowWithTheCells(t *testing.T) {
	for third := range time.Duration(3) {
		t.Run(fmt.Sprint(third*time.Second/3), func(t *testing.T) {
			t.Parallel()
			virtualtest.Test(t, func(t *testing.T) {
				scenario := regionScenarios[0]
				o := testOptions(t, scenario)
				o.Regions, o.Sites, o.Settings.SitesPerCell, o.RoundTrip = 3, []int{4}, 1, 80*time.Millisecond
				o.Workload.Records, o.Workload.Capacity = 600, 32
				o.Calm += third * time.Second / 3
				result := playVirtually(t, scenario, o)
				requirePassed(t, result)
				require.Less(t, result.WriteGap.P50, millis(2150*time.Millisecond))
			})
		})
	}
}
