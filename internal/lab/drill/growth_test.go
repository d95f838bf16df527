package drill

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// plainNode has the figures of the first region's median node. A few of its nodes survey and canvass all cells, and cost more.
type plainNode map[string]float64

// playPlainNode gives a far region so many sites. The first region keeps its load and its replicas.
func playPlainNode(t *testing.T, farSites int) plainNode {
	const spell = 5 * time.Second
	each := map[string][]float64{}
	scenario := Scenario{Name: "growth", Play: func(d *Drill) {
		d.sleep(2 * spell)
		for site, c := range d.costOf(d.region(0), func() { d.sleep(spell) }) {
			each["messages sent"] = append(each["messages sent"], c.Sent[""].Messages/spell.Seconds())
			each["messages received"] = append(each["messages received"], c.Received[""].Messages/spell.Seconds())
			metrics, err := get(d.ctx, d.cluster, d.cluster.Sites[site].HTTP+"/metrics")
			d.must(err)
			// Each key for datagrams comes from a handshake.
			for _, name := range []string{"connections", "handshakes_total"} {
				value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^kestrel_transport_` + name + ` (\S+)$`).FindSubmatch(metrics)[1]), 64)
				d.must(err)
				each[name] = append(each[name], value)
			}
		}
	}}
	o := testOptions(t, scenario)
	o.Regions, o.Sites, o.Settings.SitesPerCell = 5, []int{16, 4, 4, 4, farSites}, 2
	sites := 28 + farSites
	// Reads and searches go wherever their records are, so they are left out.
	o.Workload.Records, o.Workload.Writes, o.Workload.Hosts = 10*sites, float64(2*sites), 5*sites
	o.Workload.Reads, o.Workload.Creates, o.Workload.Deletes = 0, 0, 0
	requirePassed(t, playVirtually(t, scenario, o))
	median := plainNode{}
	for name, figures := range each {
		slices.Sort(figures)
		median[name] = figures[len(figures)/2]
	}
	return median
}

func TestVirtualPlainNodeCostsNoMoreInAFleetOfTwiceTheCells(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		small, large := playPlainNode(t, 20), playPlainNode(t, 68)
		for _, name := range slices.Sorted(maps.Keys(small)) {
			figures := fmt.Sprintf("%s: %.0f with 24 cells, and %.0f with 48", name, small[name], large[name])
			t.Log(figures)
			assert.Less(t, large[name], 1.25*small[name], figures)
		}
	})
}
