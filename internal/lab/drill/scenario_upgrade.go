package drill

import (
	"cmp"
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/launch"
)

const (
	// stagePause parts the stages of an upgrade.
	stagePause = 2 * time.Second
	// regionDownFor outlasts the TTL, as the start of a container or of large replicas does.
	regionDownFor = 3 * time.Second
)

var upgradeScenarios = []Scenario{
	{
		Name:    "rolling-upgrade",
		Summary: "The fleet is upgraded, rolled back and upgraded for good: no write may fail and nothing may move",
		Demand:  noWriteFails,
		Play:    (*Drill).rollUpgrade,
	},
}

// rollUpgrade goes on whenever the nodes that it has restarted are ready, and asks nothing else.
func (d *Drill) rollUpgrade() {
	next := cmp.Or(d.Next, d.Binary)
	byRegion := func(binary string) {
		for region := range d.Regions {
			d.install(binary, d.region(region), cmp.Or(d.FaultFor, regionDownFor))
		}
		d.sleep(stagePause)
	}
	change := d.begin(check.Fault{Name: "a rolling upgrade"})
	for _, site := range d.all() {
		d.install(next, sites{site}, 0)
	}
	d.sleep(stagePause)
	byRegion(d.Binary)
	byRegion(next)
	d.insist(func(ctx context.Context, admin kestrelv1.AdminClient) (bool, any, error) {
		progress, err := admin.FinishUpgrade(ctx, &kestrelv1.FinishUpgradeRequest{})
		return progress.GetDone(), progress.GetDetail(), err
	})
	d.sleep(stagePause)
	// The nodes read back what they have written in the new format.
	byRegion(next)
	change.end()
}

// install restarts some nodes together on a program, and waits until they are ready.
func (d *Drill) install(binary string, set sites, downFor time.Duration) {
	if d.ctx.Err() != nil {
		return
	}
	d.Progress("restarting %d from %s on as %s", len(set), d.siteName(set), binary)
	d.eachNode(set, func(node *launch.Site) error {
		node.Stop()
		d.sleep(downFor)
		node.Argv[0] = binary
		return node.Start()
	})
	d.expect(d.awaitReady(set))
}
