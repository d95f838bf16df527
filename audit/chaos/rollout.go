package chaos

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/lab/launch"
)

// roll restarts a site or a region on the release that it does not run, or on the next once there is no way back.
func (o *round) roll() {
	site := o.site()
	sites := choose(o.run, [][]*launch.Site{{site}, o.region(site.RegionIndex), o.region(site.RegionIndex)})
	binary := o.Next
	if site.Argv[0] == o.Next && !o.upgraded {
		binary = o.Binary
	}
	// A site that another fault stops takes it up at its next start.
	for _, site := range sites {
		site.Argv[0] = binary
	}
	o.say("install %s at %v", binary, names(sites))
	o.stopNodes(choose(o.run, []string{"stop", "kill", "reboot"}), sites...)
}

// rollOut brings every site to the next release, one at a time. That must cost nobody a lease.
func (r *run) rollOut() {
	for _, site := range r.cluster.Sites {
		status := r.awaitHealth()
		if status == nil {
			return
		}
		site.Argv[0] = r.Next
		o := r.newRound(status)
		o.stopNodes("stop", site)
		o.play(1)
	}
	r.upgraded = true
}

// finishUpgrade turns the next format on in the midst of a round's faults, or else after them.
func (o *round) finishUpgrade() {
	finish := func(ctx context.Context) error {
		if _, err := o.admin.FinishUpgrade(ctx, &kestrelv1.FinishUpgradeRequest{Force: true}); err != nil {
			return err
		}
		if status, err := o.admin.Status(ctx, &kestrelv1.StatusRequest{}); status.GetFormat() <= o.status.Format {
			return errors.Join(err, fmt.Errorf("the format is %d", status.GetFormat()))
		}
		return nil
	}
	o.steps = append(o.steps, step{at: (o.start + o.stop) / 2, what: "finish the upgrade", do: func() { o.errand("finish the upgrade", finish) }})
	o.undoLast("the wait for the next format", finish)
}
