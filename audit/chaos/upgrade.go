package chaos

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
)

// install gives the site the earlier release, and a disk that it formatted.
func (r *run) install(site *launch.Site) error {
	site.Argv[0] = r.From
	return errors.Join(site.Backdate(), os.RemoveAll(site.DataDir), r.command(r.From, append([]string{"format"}, site.Argv[2:]...)...))
}

// upgrade lets the earlier release fill its disks first. Old and new nodes refuse each
// other, so the first region to be upgraded is as if cut off, and the others are owed all that they would be
// then. They follow one by one, with no wait for health.
func (r *run) upgrade() {
	const filling, split, settling = 24 * time.Second, 18 * time.Second, 3 * time.Second
	r.log.End(r.log.Begin(record.Entry{Kind: record.Earlier}), nil)
	if r.ExcuseSilentHosts {
		defer r.log.End(r.log.Begin(record.Entry{Kind: record.Upgrade}), nil)
	}
	r.sleep(filling)
	status := r.awaitHealth()
	if status == nil {
		return
	}
	for _, site := range r.cluster.Sites {
		r.copyDisk(site)
	}
	o := r.newRound(status)
	o.cut, o.start, o.stop = true, 0, split
	o.staysSplit = true
	o.stopActor(choose(r, r.actors))
	o.upgradeRegion(0)
	o.steps = append(o.steps, step{at: split, what: "the fleet has been split for long enough", do: func() {}, ends: true})
	o.play(2)
	r.sleep(settling)

	o = r.newRound(status)
	o.unsteady = true
	for region := 1; region < len(r.cluster.Topology.Regions); region++ {
		o.upgradeRegion(region)
		o.start += o.upTo(4 * time.Second)
	}
	o.play(1)
	r.awaitHealth()
	r.forgetSilent(r.cluster.Sites)
	r.earlierImages = map[*launch.Site]int{}
	for site, images := range r.images {
		r.earlierImages[site] = len(images)
	}
	for i, p := range r.actors {
		if p.argv != nil && i%2 == 0 {
			p.end(syscall.SIGTERM)
			p.argv = nil
			r.startActor(p)
		}
	}
}

// forgetSilent is the last step of an upgrade from a release that saved no hosts.
func (r *run) forgetSilent(sites []*launch.Site) {
	if !r.SavedNoHosts || len(sites) == 0 {
		return
	}
	var names []string
	for _, site := range sites {
		names = append(names, site.Name)
	}
	defer r.log.End(r.log.Begin(record.Entry{Kind: record.Forget, Detail: strings.Join(names, " ")}), nil)
	for _, site := range sites {
		local, err := client.Dial([]string{site.Addr}, client.WithDialer(r.dial))
		if r.check(err); err != nil {
			continue
		}
		// A node refuses until it has read its list.
		began := time.Now()
		for err = local.ForgetSilent(r.ctx); err != nil && time.Since(began) < flagLimit; err = local.ForgetSilent(r.ctx) {
			r.sleep(200 * time.Millisecond)
		}
		r.check(errors.Join(err, local.Close()))
	}
}

// upgradeRegion restarts one region on the new build, in order or by a crash that leaves its logs unfinished.
func (o *round) upgradeRegion(region int) {
	sites := o.region(region)
	for _, site := range sites {
		site.Argv[0] = o.Binary
	}
	o.stop = o.start + o.upTo(time.Second)
	o.stopNodes([]string{"stop", "kill", "reboot"}[(int(o.Seed)+region)%3], sites...)
	restart := &o.steps[len(o.steps)-1]
	restart.what, restart.ends = "start "+sites[0].Region+" on the new build", false
	for _, site := range sites {
		delete(o.down, site.Name)
	}
}
