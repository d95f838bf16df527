package drill

import (
	"errors"
	"os"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/launch"
)

var diskScenarios = []Scenario{
	{
		Name:    "empty-disks",
		Summary: "A region returns with empty disks, and must then stand in for another",
		Demand:  someFailover,
		Play:    func(d *Drill) { d.loseDisks("region r0 loses its disks", (*launch.Site).Wipe) },
	},
	{
		Name:    "old-disks",
		Summary: "A region returns with disks restored from old images, and must then stand in for another",
		Demand:  someFailover,
		Play: func(d *Drill) {
			const imageAge = 3 * time.Second
			image := func(node *launch.Site) string { return node.DataDir + ".image" }
			// No node of the region runs meanwhile, so its controllers are cut off.
			copying := d.begin(check.Fault{Name: "the disks of r0 are copied", Excused: d.region(0)})
			d.killNodes(d.region(0))
			d.eachNode(d.region(0), func(node *launch.Site) error { return os.CopyFS(image(node), os.DirFS(node.DataDir)) })
			d.startNodes(d.region(0))
			d.settle()
			copying.end()
			d.sleep(imageAge)
			d.loseDisks("region r0 falls back to old disks", func(node *launch.Site) error {
				// Half of the machines also reboot, and half keep the marks of the newer disks.
				lose := node.Reboot
				if node.Index%2 == 0 {
					lose = func() error { node.Kill(); return nil }
				}
				return errors.Join(lose(), os.RemoveAll(node.DataDir), os.Rename(image(node), node.DataDir))
			})
		},
	},
	stopAll("crash-all", "Every node is killed at once and restarted", func(node *launch.Site) error { node.Kill(); return nil }),
	stopAll("power-cut", "Every node is killed and loses its proof of a current disk, as in a power cut", (*launch.Site).Reboot),
}

// loseDisks kills the first region and damages its disks.
func (d *Drill) loseDisks(name string, damage func(*launch.Site) error) {
	lost := d.region(0)
	fault := d.begin(check.Fault{Name: name, Silenced: lost})
	d.pauseControllers(lost)
	d.eachNode(lost, damage)
	fault.awaitFailover()
	d.startNodes(lost)
	d.resumeControllers(lost)
	fault.end()
	d.relyOnFirstRegion()
}

// relyOnFirstRegion darkens the second region, so that every majority needs the first one's replicas.
func (d *Drill) relyOnFirstRegion() {
	d.settle()
	fault := d.begin(check.Fault{Name: "region r1 goes dark", Silenced: d.region(1)})
	restore := d.darken(1)
	fault.awaitFailover()
	restore()
	fault.end()
}

// stopAll stops all nodes under running controllers, none of which may lose a lease.
func stopAll(name, summary string, stop func(*launch.Site) error) Scenario {
	return Scenario{
		Name: name, Summary: summary,
		Play: func(d *Drill) {
			fault := d.begin(check.Fault{Name: "every node stops", StopsWrites: true})
			d.eachNode(d.all(), stop)
			fault.last(shortFault)
			d.startNodes(d.all())
			d.settle()
			fault.end()
			d.sleep(d.Calm)
		},
	}
}
