package drill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// Each controller has room for a fifth more than its own records. Divided in advance, that leaves small cells short.
func TestTheWriteGapDoesNotGrowWithTheCells(t *testing.T) {
	for _, sitesPerCell := range []int{4, 1} {
		t.Run(fmt.Sprint(sitesPerCell, " sites a cell"), func(t *testing.T) {
			t.Parallel()
			virtualtest.Test(t, func(t *testing.T) {
				scenario := regionScenarios[0]
				o := testOptions(t, scenario)
				o.Regions, o.Sites, o.Settings.SitesPerCell = 3, []int{4}, sitesPerCell
				o.Workload.Records, o.Workload.Capacity = 600, 60
				result := playVirtually(t, scenario, o)
				requirePassed(t, result)
				require.Less(t, result.WriteGap.Max, millis(2200*time.Millisecond))
			})
		})
	}
}
