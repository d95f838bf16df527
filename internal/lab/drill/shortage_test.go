package drill

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// countShared is how many of some nodes say that their neighbours are as short of time as they are.
func (d *Drill) countShared(set sites) (count int) {
	for _, site := range set {
		metrics, err := get(d.ctx, d.cluster, d.cluster.Sites[site].HTTP+"/metrics?name[]=kestrel_shortage_shared")
		d.must(err)
		count += strings.Count(string(metrics), "\nkestrel_shortage_shared 1")
	}
	return count
}

// No machine is full here, so a node can learn of a shared shortage only from its neighbours.
func TestVirtualNodesTellAQuotaOfAllFromTheirOwn(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		const quota, spell = 0.01, 15 * time.Second
		scenario := Scenario{Name: "quotas", Tune: withEveryRole, Play: func(d *Drill) {
			sharedUnder := func(cores float64, set sites) int {
				for _, site := range set {
					d.must(d.machine(site).SetCPU(cores))
				}
				d.sleep(spell)
				return d.countShared(set)
			}
			starving := d.begin(check.Fault{Name: "nodes have a quota"})
			assert.Zero(t, sharedUnder(quota, lastSite(d.layout)), "alone")
			// The quota is enough for a node with little to do, and its neighbours then share no shortage.
			assert.Greater(t, sharedUnder(quota, d.all()), len(d.all())/3, "together")
			sharedUnder(0, d.all())
			assert.Zero(t, sharedUnder(0, d.all()), "afterwards")
			starving.end()
		}}
		playVirtually(t, scenario, testOptions(t, scenario))
	})
}
