package drill

import (
	"testing"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// One machine among quick ones loses half of its time in slices too short to make any renewal late, and then stands still
// for longer than a TTL. Its owners must keep their records, and must still lose them once they have really stopped.
func TestVirtualAMachineThatStuttersAndThenStallsKeepsItsOwners(t *testing.T) {
	virtualtest.Test(t, func(t *testing.T) {
		scenario := Scenario{Name: "stutter", Victims: lastSite, Demand: someFailover, Play: func(d *Drill) {
			slow := lastSite(d.layout)
			stall := func(length time.Duration) {
				d.pauseControllers(slow)
				d.pauseNodes(slow)
				d.sleep(length)
				d.resumeNodes(slow)
				d.resumeControllers(slow)
			}
			stutter := func() {
				for range 8 {
					stall(250 * time.Millisecond)
					d.sleep(250 * time.Millisecond)
				}
			}
			robbed := d.begin(check.Fault{Name: "a machine loses time to its host"})
			stutter()
			stall(2200 * time.Millisecond)
			stutter()
			robbed.end()

			death := d.begin(check.Fault{Name: "its controllers freeze", Silenced: slow})
			d.pauseControllers(slow)
			death.awaitFailover()
			d.resumeControllers(slow)
			death.end()
		}}
		requirePassed(t, playVirtually(t, scenario, testOptions(t, scenario)))
	})
}
