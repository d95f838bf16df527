package steward

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/config/topology/topologytest"
)

// BenchmarkRepair is all stewards' planning in the 20 s after a fifth of the sites went dark.
func BenchmarkRepair(b *testing.B) {
	for _, sites := range []int{300, 3000, 30000} {
		b.Run(fmt.Sprint(sites, " sites"), func(b *testing.B) {
			layout := topologytest.Reference(5, sites/5)
			layout.Settings.SitesPerCell = 5
			for b.Loop() {
				b.StopTimer()
				f := newFleet(b, layout)
				f.stopRegion("r0")
				b.StartTimer()
				f.run(20 * time.Second)
			}
		})
	}
}
