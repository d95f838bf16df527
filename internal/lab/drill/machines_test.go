package drill

import (
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/launch"
)

// virtualScenarios have faults that a drill cannot make on one real machine.
var virtualScenarios = []Scenario{
	{
		Name:    "clocks-wander",
		Summary: "The nodes' clocks drift apart and their dates leap by hours, before and while a region is dark",
		Tune:    func(o *Options) { withSearch(o); o.Sites = []int{3} },
		Demand:  someFailover,
		Play: func(d *Drill) {
			const drift = 0.004
			upset := func(round int32) {
				for _, site := range d.all() {
					way := (site+round)%3 - 1
					d.machine(site).SetClock(0, 1+float64(way)*drift)
					d.machine(site).StepDate(time.Duration(way) * time.Hour)
				}
			}
			wander := d.begin(check.Fault{Name: "the clocks wander"})
			for round := range int32(2) {
				upset(round)
				d.sleep(shortFault)
			}
			wander.end()
			fault := d.begin(check.Fault{Name: "region r0 goes dark", Silenced: d.region(0)})
			restore := d.darken(0)
			d.sleep(time.Second)
			upset(2)
			fault.awaitFailover()
			restore()
			fault.end()
		},
	},
	{
		Name:    "power-cut-in-mid-sync",
		Summary: "Syncs take 10 to 90 ms, so that a power cut finds most disks in the middle of one",
		Play: func(d *Drill) {
			for _, site := range d.all() {
				d.machine(site).Disk.SetSyncTime(time.Duration(site+1) * 10 * time.Millisecond)
			}
			d.sleep(shortFault)
			stopAll("", "", (*launch.Site).Reboot).Play(d)
		},
	},
}
