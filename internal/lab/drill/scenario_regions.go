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
