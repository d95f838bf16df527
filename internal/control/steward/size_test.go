package steward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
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

func TestAnUpgradedFleetKeepsItsLargeCellsUntilTheFormatIsOn(t *testing.T) {
	for sites, cells := range map[int][2]int{4: {1, 1}, 6: {2, 2}, 20: {2, 4}, 200: {10, 40}} {
		base := topologytest.Reference(3, sites)
		for i, format := range []replica.Format{replica.Format070, replica.Format080} {
			founding := directory.Founding(base)
			founding[0].Format = uint32(format)
			atlas, _ := directory.Atlas{}.With(founding...)
			require.Equal(t, cells[i], newView(time.Time{}, atlas, atlas.Map(group.Region(1)), base, nil).leastCells(), "%d sites", sites)
		}
	}
}
