package drill

import (
	"cmp"
	"time"

	"example.com/kestrel/internal/lab/check"
)

// With round trips of queuedRoundTrip no answer is in time for queuedTTL, and the voters still keep their leaders.
const queuedRoundTrip, queuedTTL = time.Second, 1200 * time.Millisecond

// secondRegionAfter is how long repair has before the next region is lost.
const secondRegionAfter = 30 * time.Second

// queueEverywhere makes every session late although no voter is, as a full machine does. A delay stands for
// their queues, since it is the same on any machine. It grows by steps, so that nothing falls silent.
func (d *Drill) queueEverywhere() {
	const steps = 10
	fault := d.begin(check.Fault{Name: "every answer is too late"})
	for step := range time.Duration(steps) {
		trips := d.roundTrips()
		for from := range trips {
			for to := range trips[from] {
				if from != to {
					trips[from][to] += (queuedRoundTrip - trips[from][to]) * (step + 1) / steps
				}
			}
		}
		d.must(d.network.SetRoundTrips(trips))
		d.sleep(queuedRoundTrip / 4)
	}
	d.sleep(check.Deadline)
	d.must(d.network.SetRoundTrips(d.roundTrips()))
	fault.end()
}

var regionScenarios = []Scenario{
	{
		Name:    "region-dark",
		Summary: "A region goes silent, its controllers and leaders included, and later returns",
		Demand:  someFailover,
		Play: func(d *Drill) {
			quicken := d.slowSurvivor()
			fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
			restore := d.darken(0)
			fault.awaitFailover()
			quicken()
			if d.Repair {
				fault.awaitRepair(d.region(0))
			}
			restore()
			fault.end()
		},
	},
	confined(Scenario{
		Name:    "slow-heir",
		Summary: "A region goes dark while one heir's node has a tenth of its processor time",
		Demand:  someFailover,
		Tune:    func(o *Options) { o.Sites = []int{3, 6, 3} },
		Play: func(d *Drill) {
			slow := d.plainest(without(d.region(1), d.voters(d.cells[0])))
			d.setCPU(slow, cmp.Or(d.SiteLimits.CPU, 1)/10)
			d.sleep(slowGrace)
			fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0), Excused: slow})
			restore := d.darken(0)
			fault.awaitFailover()
			d.setCPU(slow, d.SiteLimits.CPU)
			restore()
			fault.end()
		},
	}),
	{
		Name:         "starved-return",
		Summary:      "A dark region returns while the cells' voters get 2% of a core, and later every answer is too late: no other controller may lose a lease",
		Sheds:        true,
		NeedsNetwork: true,
		Demand:       someFailover,
		Tune: func(o *Options) {
			o.Regions, o.Sites, o.Workload.Handoffs = 4, []int{10}, 5
			o.Workload.TTL = queuedTTL
		},
		Prepare: (*Drill).confineNodes,
		Play: func(d *Drill) {
			fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
			restore := d.darken(0)
			fault.awaitFailover()
			var voters sites
			for _, cell := range d.cells {
				voters = append(voters, d.voters(cell)...)
			}
			d.setCPU(voters, starvedCPU)
			restore()
			fault.end()
			d.sleep(2 * check.Deadline)
			d.setCPU(voters, d.SiteLimits.CPU)
			d.settle()
			d.queueEverywhere()
		},
	},
	{
		Name:    "second-region",
		Summary: "A region goes dark, and 30 s later another: every cell must have been repaired in time to fail over again",
		Tune:    fiveRegions,
		Demand:  someFailover,
		Play: func(d *Drill) {
			first := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
			restoreFirst := d.darken(0)
			first.awaitFailover()
			d.sleep(secondRegionAfter - first.age())
			second := d.begin(check.Fault{Name: "region r1 goes dark too", Silenced: d.region(0, 1)})
			restoreSecond := d.darken(1)
			second.awaitFailover()
			// The first region's records count once, from the first fault.
			second.fault().Silenced = d.region(1)
			restoreSecond()
			restoreFirst()
			second.end()
			first.end()
		},
	},
	{
		Name:    "two-regions-down",
		Summary: "Two regions go dark: cells with a majority fail over, and the rest wait",
		Tune:    fiveRegions,
		Play: func(d *Drill) {
			other := d.Regions - 2
			dark := d.region(0, other)
			fault := d.begin(check.Fault{
				Name: "regions r0 and " + d.regionName(other) + " go dark", Silenced: d.outvoted(dark, without(d.all(), dark)), Excused: dark,
			})
			restore := d.darken(0, other)
			fault.awaitFailover()
			restore()
			fault.end()
		},
	},
}
