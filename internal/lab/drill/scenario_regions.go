package drill

import (
	"example.com/kestrel/internal/lab/check"
)

var regionScenarios = []Scenario{
	{
		Name:    "region-dark",
		Summary: "A region goes silent, its controllers and leaders included, and later returns",
		Demand:  someFailover,
		Play: func(d *Drill) {
			fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
			restore := d.darken(0)
			fault.awaitFailover()
			if d.Repair {
				fault.awaitRepair()
			}
			restore()
			fault.end()
		},
	},
	{
		Name:    "starved-return",
		Summary: "A dark region returns while the cells' voters get 2% of a core: no other controller may lose a lease",
		Demand:  someFailover,
		Tune: func(o *Options) {
			o.Regions, o.Sites, o.Workload.Handoffs = 4, []int{10}, 5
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
