package drill

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

func (d *Drill) grantsPushed(site int32) (grants int) {
	const name = "kestrel_grants_pushed_total"
	metrics, err := get(d.ctx, d.cluster, d.cluster.Sites[site].HTTP+"/metrics?name[]="+name)
	d.must(err)
	_, count, _ := strings.Cut(string(metrics), "\n"+name+" ")
	grants, err = strconv.Atoi(strings.TrimSpace(count))
	d.must(err)
	return grants
}

// One cell's 32 MB go to six heirs, one of which has a link of 16 Mbit/s.
func TestVirtualASlowHeirGetsLess(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		const evenShare = 2000 / 6
		scenario := Scenario{Name: "narrow-heir", Demand: someFailover, NeedsItsLoad: true, Play: func(d *Drill) {
			d.sleep(4 * time.Second)
			slow := d.plainest(without(d.region(1), d.voters(d.cells[0])))
			d.must(d.network.ImpairSite(d.address(slow[0]), testnet.Impairment{Bandwidth: 16 * testnet.Mbit}))
			fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
			restore := d.darken(0)
			fault.awaitFailover()
			d.heal()
			got := d.grantsPushed(slow[0])
			t.Logf("the slow heir got %d records", got)
			assert.Less(t, got, evenShare*2/3)
			restore()
			fault.end()
		}}
		o := testOptions(t, scenario)
		o.Sites, o.RoundTrip, o.FaultFor = []int{8, 8, 2}, 80*time.Millisecond, 3*time.Second
		o.Workload.Records, o.Workload.Writes, o.Workload.ValueBytes = 4500, 20, 16<<10
		o.Settings.SitesPerCell = 8
		requirePassed(t, playVirtually(t, scenario, o))
	})
}
