package overview

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire"
)

// BenchmarkStatus describes fleets whose sites have ten controllers in five pools. With own certificates, each site's names its home too.
func BenchmarkStatus(b *testing.B) {
	for _, sites := range []int{300, 3000} {
		for _, ownCertificates := range []bool{false, true} {
			b.Run(fmt.Sprintf("%d sites, own certificates %v", sites, ownCertificates), func(b *testing.B) {
				s, session := surveyOf(topologytest.Reference(5, sites/5)), uint64(0)
				for _, g := range slices.DeleteFunc(slices.Clone(s.groups), func(g surveyed) bool { return !g.ID.IsCell() }) {
					g.stats.HoldingsComplete = true
					for _, home := range slices.Repeat(g.stats.Homes, 10) {
						session++
						controller := &wire.Controller{Site: home.Name, Pool: fmt.Sprint(len(g.stats.Controllers) / len(g.stats.Homes) % 5)}
						if ownCertificates {
							controller.Prefixes = []string{home.Name + "/", "*/shared/"}
						}
						g.stats.Controllers = append(g.stats.Controllers, &wire.Stats_Attached{Session: session, Controller: controller, Held: 667, TotalCapacity: 6670})
					}
					for pool := range 5 {
						site := g.stats.Homes[0].Name
						lots := alike(uint32(2*667*len(g.stats.Homes)), 1, site+"/shared/1")
						g.stats.Holdings = append(g.stats.Holdings, &wire.Stats_Holdings{Site: site, Pool: fmt.Sprint(pool), Lots: []*wire.Stats_Lots{lots}})
					}
				}
				for b.Loop() {
					require.Equal(b, kestrelv1.RegionStatus_DELAYED, describe(s).Regions[0].Heirs)
				}
			})
		}
	}
}
