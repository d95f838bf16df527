package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// playLargeMove gives the first cell's first home nine tenths of the records, and of the writes.
func playLargeMove(t *testing.T, records int, roundTrip time.Duration, play func(d *Drill, home, to string)) *Result {
	scenario := Scenario{Name: "large-move"}
	scenario.Prepare = func(d *Drill) error {
		d.fleet[d.number[d.cells[0].Homes[0]]].Weight = 70
		return nil
	}
	scenario.Play = func(d *Drill) { play(d, d.cells[0].Homes[0], d.cells[1].ID.String()) }
	o := testOptions(t, scenario)
	o.Regions, o.Sites, o.Settings.SitesPerCell, o.RoundTrip = 3, []int{4, 2}, 2, roundTrip
	o.Workload.Records, o.Workload.Writes, o.Workload.ValueBytes, o.Workload.Controllers = records, float64(records/40), 1200, 4
	result := playVirtually(t, scenario, o)
	requirePassed(t, result)
	return result
}

// The home is as large and as busy as the largest of a fleet of 20 million records.
func TestVirtualMoveOfALargeHomeCostsNoDoubt(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	for name, roundTrip := range map[string]time.Duration{"near": 80 * time.Millisecond, "far": 170 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtualtest.Test(t, func(t *testing.T) {
				result := playLargeMove(t, 22_000, roundTrip, func(d *Drill, home, to string) {
					change := d.begin(check.Fault{Name: "a large home moves"})
					d.expect(d.moveHome(home, to))
					t.Logf("the move took %v", change.age())
					d.sleep(3 * time.Second)
					change.end()
				})
				require.Zero(t, result.WritesFailed)
				require.Zero(t, result.Doubts)
				require.Less(t, result.Stall.Max, millis(7*roundTrip+200*time.Millisecond))
			})
		})
	}
}

// The history's check finds a value that is older than one which was acknowledged.
func TestVirtualMoveOutlivesAFaultWhileItsValuesAreOnTheirWay(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	restart := func(cell int) func(*Drill) {
		return func(d *Drill) {
			leader := sites{d.number[d.cells[cell].Voters[0]]}
			fault := d.begin(check.Fault{Name: "a leader is killed"})
			d.killNodes(leader)
			d.sleep(2 * time.Second)
			d.startNodes(leader)
			fault.end()
		}
	}
	for name, strike := range map[string]func(*Drill){"old-leader": restart(0), "new-leader": restart(1), "region": func(d *Drill) {
		fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
		restore := d.darken(0)
		fault.awaitFailover()
		restore()
		fault.end()
	}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtualtest.Test(t, func(t *testing.T) {
				playLargeMove(t, 6000, 170*time.Millisecond, func(d *Drill, home, to string) {
					first := make(chan error, 1)
					go func() { first <- d.moveHome(home, to) }()
					d.sleep(1500 * time.Millisecond)
					require.Empty(t, first, "the move is over before the fault")
					strike(d)
					t.Logf("the first call: %v", <-first)
					d.settle()
					require.True(t, d.await(time.Minute, func() bool { return d.moveHome(home, to) == nil || !d.sleep(time.Second) }), "the home never moves")
				})
			})
		})
	}
}
