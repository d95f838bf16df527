package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// The home is as large and as busy as the largest of a fleet of 20 million records.
func TestVirtualMoveOfALargeHomeCostsNoDoubt(t *testing.T) {
	needsAllTwins(t)
	for name, roundTrip := range map[string]time.Duration{"near": 80 * time.Millisecond, "far": 170 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtualtest.Test(t, func(t *testing.T) {
				scenario := Scenario{Name: "large-move", Demand: noWriteFails}
				scenario.Prepare = func(d *Drill) error {
					d.fleet[d.number[d.cells[0].Homes[0]]].Weight = 70
					return nil
				}
				scenario.Play = func(d *Drill) {
					change := d.begin(check.Fault{Name: "a large home moves"})
					d.expect(d.moveHome(d.cells[0].Homes[0], d.cells[1].ID.String()))
					t.Logf("the move took %v", change.age())
					d.sleep(3 * time.Second)
					change.end()
				}
				o := testOptions(t, scenario)
				o.Regions, o.Sites, o.Settings.SitesPerCell, o.RoundTrip = 3, []int{4, 2}, 2, roundTrip
				o.Workload.Records, o.Workload.Writes, o.Workload.ValueBytes, o.Workload.Controllers = 22_000, 550, 1200, 4
				result := playVirtually(t, scenario, o)
				requirePassed(t, result)
				t.Logf("stalls: %v", result.Stall)
				require.Zero(t, result.Doubts)
				require.Less(t, result.Stall.Max, millis(6*roundTrip+200*time.Millisecond))
			})
		})
	}
}
