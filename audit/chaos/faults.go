package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
)

// errandLimit is how long one call of an operator may take.
const errandLimit = 8 * time.Second

// Names lists the faults.
func Names() []string { return slices.Sorted(maps.Keys(faults)) }

var faults = map[string]struct {
	// A fault without weight is drawn only when it is named.
	weight int
	// links says that the fault needs the test network.
	links bool
	plan  func(*round)
}{
	"kill":            {3, false, func(o *round) { o.stopNodes("kill", o.site()) }},
	"pause":           {3, false, func(o *round) { o.stopNodes("pause", o.site()) }},
	"restart":         {2, false, func(o *round) { o.stopNodes("stop", o.site()) }},
	"reboot":          {2, false, func(o *round) { o.stopNodes("reboot", o.site()) }},
	"empty-disk":      {2, false, func(o *round) { o.loseDisk(false) }},
	"old-disk":        {3, false, func(o *round) { o.loseDisk(true) }},
	"region":          {2, false, func(o *round) { o.stopNodes(o.manner(), o.region(o.site().RegionIndex)...) }},
	"power-cut":       {1, false, func(o *round) { o.stopAll("reboot") }},
	"all":             {1, false, func(o *round) { o.stopAll(choose(o.run, []string{"kill", "pause"})) }},
	"majority":        {1, false, func(o *round) { o.stopMajority(choose(o.run, o.status.Groups)) }},
	"parents":         {1, false, (*round).stopParents},
	"controller":      {5, false, func(o *round) { o.stopActor(choose(o.run, o.actors)) }},
	"move-home":       {5, false, (*round).moveHomes},
	"drain":           {1, false, (*round).drainController},
	"drain-site":      {1, false, (*round).drainSite},
	"drain-region":    {0, false, (*round).drainRegion},
	"retire-pool":     {0, false, (*round).retirePool},
	"roll":            {0, false, (*round).roll},
	"stutter":         {0, false, (*round).stutter},
	"neighbour":       {0, true, (*round).stopNeighbour},
	"follower-link":   {0, true, func(o *round) { o.cutOneLink(o.inLine(o.cell())[1:]) }},
	"leader-link":     {0, true, func(o *round) { o.cutOneLink(o.inLine(o.cell())) }},
	"region-link":     {0, true, (*round).cutRegionLink},
	"reboot-at-four":  {0, false, (*round).rebootAtFour},
	"failover-link":   {0, true, (*round).cutSurvivors},
	"reboot-and-kill": {0, false, (*round).rebootAndKill},
	"bystanders":      {0, false, (*round).stopBystanders},
	"bystander-links": {0, true, (*round).splitBystanders},
	"tcp-cut":         {0, true, func(o *round) { o.filter("meta l4proto tcp") }},
	"udp-cut":         {0, true, func(o *round) { o.filter("meta l4proto udp") }},
	"large-packets":   {0, true, (*round).dropLargePackets},
	"heavy-loss":      {0, true, (*round).loseMost},
	"long-delay":      {0, true, (*round).delay},
	"disorder":        {0, true, (*round).disorder},
	"hiccups":         {0, false, (*round).hiccups},
	"blips":           {0, true, (*round).blips},
	"deaf-pair":       {0, true, (*round).deafenPair},
	"renumber":        {0, true, (*round).renumber},
	"foreign-disk":    {0, false, (*round).swapDisk},
	"greedy":          {0, false, (*round).flood},
	"starve":          {0, false, (*round).starve},
	"slow-disks":      {0, false, (*round).slowDisks},
	"python":          {0, false, (*round).stopPython},
	"member":          {0, false, (*round).stopMember},
	"sidecar":         {0, false, func(o *round) { o.stopSidecar(o.signal()) }},
	"sidecar-kill":    {0, false, func(o *round) { o.stopSidecar(syscall.SIGKILL) }},
	"jvm-pause":       {0, false, (*round).pauseJVM},
	"hold":            {0, false, (*round).stopHold},
	"isolate-site":    {2, true, func(o *round) { o.isolate("isolate", o.site()) }},
	"dark-region":     {3, true, func(o *round) { o.isolate("isolate", o.region(o.site().RegionIndex)...) }},
	"one-way-site":    {2, true, func(o *round) { o.isolate(choose(o.run, []string{"deafen", "mute"}), o.site()) }},
	"one-way-region": {2, true, func(o *round) {
		o.isolate(choose(o.run, []string{"deafen", "mute"}), o.region(o.site().RegionIndex)...)
	}},
	"cut-regions": {2, true, func(o *round) { o.sever("isolate", o.region(o.site().RegionIndex), o.region(o.site().RegionIndex)) }},
	"cut-sites":   {1, true, func(o *round) { o.sever("isolate", []*launch.Site{o.site()}, []*launch.Site{o.site(), o.site()}) }},
	"flap":        {2, true, (*round).flap},
	"loss":        {2, true, (*round).loss},
}

func names(sites []*launch.Site) (names []string) {
	for _, site := range sites {
		names = append(names, site.Name)
	}
	return names
}

// each acts on all the sites at once.
func (r *run) each(sites []*launch.Site, act func(*launch.Site) error) func() {
	return func() {
		errs := make([]error, len(sites))
		var all sync.WaitGroup
		for i, site := range sites {
			all.Go(func() { errs[i] = act(site) })
		}
		all.Wait()
		r.check(errors.Join(errs...))
	}
}

func (o *round) manner() string { return choose(o.run, []string{"kill", "pause", "reboot"}) }

// take claims those of the nodes that no other fault of the round stops.
func (o *round) take(sites ...*launch.Site) (free []*launch.Site) {
	for _, site := range sites {
		if !o.taken[site.Name] {
			o.taken[site.Name], o.down[site.Name], o.impaired[site.Name] = true, true, true
			free = append(free, site)
		}
	}
	return free
}

func (o *round) stopNodes(manner string, sites ...*launch.Site) {
	sites = o.take(sites...)
	down := sites
	if manner == "pause" {
		down = nil
	}
	o.whileDown(down, fmt.Sprint(manner, " ", names(sites)), o.each(sites, func(site *launch.Site) error {
		if !site.Running() {
			o.fail("no-crash", "node %s exited: %s", site.Name, site.LogTail())
		}
		switch manner {
		case "kill":
			site.Kill()
		case "stop":
			site.Stop()
		case "pause":
			site.Pause()
		case "reboot":
			return site.Reboot()
		}
		return nil
	}), o.each(sites, func(site *launch.Site) error {
		if manner != "pause" {
			return site.Start()
		}
		site.Resume()
		return nil
	}))
}

func (o *round) stopAll(manner string) {
	o.together = true
	o.stopNodes(manner, o.cluster.Sites...)
}

func (o *round) stopMajority(group *kestrelv1.GroupStatus) {
	var sites []*launch.Site
	for _, i := range o.random.Perm(len(group.Voters))[:len(group.Voters)/2+1] {
		sites = append(sites, o.cluster.Site(group.Voters[i]))
	}
	o.stopNodes(o.manner(), sites...)
}

// stopParents takes the majority from the root and from the quorum of a cell's region, with as few
// of that cell's voters as it can.
func (o *round) stopParents() {
	cell, dead := o.cell(), map[string]bool{}
	var sites []*launch.Site
	for _, parent := range o.status.Groups {
		if parent.Kind == kestrelv1.GroupStatus_CELL || (parent.Kind == kestrelv1.GroupStatus_REGION && parent.Region != cell.Region) {
			continue
		}
		for _, shared := range []bool{false, true} {
			for _, voter := range parent.Voters {
				if slices.Contains(cell.Voters, voter) == shared && !dead[voter] && 2*count(parent.Voters, dead) < len(parent.Voters) {
					dead[voter], sites = true, append(sites, o.cluster.Site(voter))
				}
			}
		}
	}
	o.say("the parents of %s are to go down", cell.Name)
	o.stopNodes("kill", sites...)
	o.stopActor(o.actors[slices.Index(o.names, o.used(cell)[0])])
}

// copyDisk saves an image such as a snapshot of the volume would give.
func (r *run) copyDisk(site *launch.Site) {
	if site.Running() {
		site.Pause()
		defer site.Resume()
		r.sleep(20 * time.Millisecond)
	}
	image := filepath.Join(r.Dir, "images", r.log.Unique())
	if err := os.CopyFS(image, os.DirFS(site.DataDir)); err == nil {
		r.images[site] = append(r.images[site], image)
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.check(err)
	}
}

// loseDisk brings a node back with an empty disk or an old one, after a reboot or with its marks.
func (o *round) loseDisk(old bool) {
	site, rebooted, recent := o.site(), o.random.IntN(2) == 0, o.random.IntN(2) == 0
	age := o.random.Int()
	if o.lostDisks == o.lostDiskBudget() || len(o.take(site)) == 0 {
		return
	}
	o.lostDisks++
	if old && recent {
		o.steps = append(o.steps, step{at: o.start / 2, what: "copy the disk of " + site.Name, do: func() { o.copyDisk(site) }})
	}
	o.whileDown([]*launch.Site{site}, fmt.Sprintf("lose the disk of %s (old copy %t, recent %t, reboot %t)", site.Name, old, recent, rebooted), func() {
		if site.Kill(); rebooted {
			o.check(site.Reboot())
		}
		o.check(errors.Join(os.RemoveAll(site.DataDir), os.Mkdir(site.DataDir, 0o700)))
		if images := o.images[site]; old {
			if recent {
				age = len(images) - 1
			}
			o.say("restore image %d of %s", age%len(images), site.Name)
			if image := age % len(images); image > 0 && image < o.earlierImages[site] {
				o.wentBack = append(o.wentBack, site)
			}
			o.check(os.CopyFS(site.DataDir, os.DirFS(images[age%len(images)])))
		}
	}, func() { o.check(site.Start()) })
}

func (o *round) signal() syscall.Signal {
	return choose(o.run, []syscall.Signal{syscall.SIGSTOP, syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGTERM})
}

func (o *round) stopActor(p *process) {
	signal, name := o.signal(), p.prefix+p.site.Name
	if o.takenActors[name] {
		return
	}
	o.takenActors[name] = true
	o.interrupt(p, p, signal)
}

// interrupt signals a process, and later wakes it or starts it again. If it is frozen, so are the caller's calls.
func (o *round) interrupt(p, caller *process, signal syscall.Signal) {
	var pause *record.Entry
	o.during(fmt.Sprintf("controller %s %v", p.prefix+p.site.Name, signal), func() {
		if signal == syscall.SIGSTOP {
			pause = o.log.Begin(record.Entry{Kind: record.Pause, Detail: caller.name()})
		}
		p.signal(signal)
	}, func() {
		if signal == syscall.SIGSTOP {
			p.signal(syscall.SIGCONT)
			o.log.End(pause, nil)
		} else {
			p.end(syscall.SIGKILL)
			o.startActor(p)
		}
	})
}

// errand makes an operator's call in the background. The faults may well make it fail.
func (o *round) errand(what string, call func(context.Context) error) {
	o.errands.Go(func() {
		ctx, cancel := context.WithTimeout(o.ctx, errandLimit)
		defer cancel()
		o.say("%s: %v", what, call(ctx))
	})
}

// moveHomes moves a home at the start of the fault's time, and again at its end.
func (o *round) moveHomes() {
	home := choose(o.run, o.names)
	o.moved[home] = true
	cells := slices.DeleteFunc(slices.Clone(o.status.Groups), func(g *kestrelv1.GroupStatus) bool { return g.Kind != kestrelv1.GroupStatus_CELL })
	for _, at := range []time.Duration{o.start / 2, o.start, o.stop} {
		request := &kestrelv1.MoveHomeRequest{Home: home, To: choose(o.run, cells).Name}
		what := fmt.Sprintf("move %s to %s", home, request.To)
		o.steps = append(o.steps, step{at: at, what: what, do: func() {
			o.errand(what, func(ctx context.Context) error {
				_, err := o.admin.MoveHome(ctx, request)
				return err
			})
		}})
	}
}

// drainController restarts the controller afterwards, and undoes the drain once the round's other faults are over.
func (o *round) drainController() {
	p := choose(o.run, o.actors)
	if o.takenActors[p.site.Name] {
		return
	}
	o.takenActors[p.site.Name] = true
	o.during("drain controller "+p.site.Name, func() {
		o.errand("drain", func(ctx context.Context) error {
			return o.reader.Client.Drain(ctx, client.Controllers{Name: p.site.Name})
		})
	}, func() {
		p.end(syscall.SIGTERM)
		o.startActor(p)
	})
	o.undoLast("drain", func(ctx context.Context) error {
		return o.reader.Client.Undrain(ctx, client.Controllers{Name: p.site.Name})
	})
}

// undoLast undoes a drain once the round's other faults are over. They explain failures for as long
// as the cluster may take to recover from them. An undo that is not done by then fails the run.
func (o *round) undoLast(what string, undo func(context.Context) error) {
	o.last = append(o.last, func() {
		for start := time.Now(); o.ctx.Err() == nil; o.sleep(time.Second) {
			ctx, cancel := context.WithTimeout(o.ctx, errandLimit)
			err := undo(ctx)
			cancel()
			if o.say("undo %s: %v", what, err); err == nil {
				return
			}
			if time.Since(start) > recoveryLimit {
				o.fail("recovers", "undo %s still fails %v after the last fault: %v", what, recoveryLimit, err)
				return
			}
		}
	})
}

// drainSite moves a site's replicas away, and lets them back once the round's other faults are over.
func (o *round) drainSite() {
	o.unsteady = true
	site := o.site().Name
	drain := func(undo bool) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := o.admin.DrainSite(ctx, &kestrelv1.DrainSiteRequest{Site: site, Undo: undo})
			return err
		}
	}
	o.steps = append(o.steps, step{at: o.start / 2, what: "drain site " + site, do: func() { o.errand("drain site", drain(false)) }})
	o.undoLast("drain site", drain(true))
}

func (o *round) isolate(manner string, sites ...*launch.Site) {
	o.sever(manner, sites, o.cluster.Sites)
}

// sever cuts the sites from the others, both ways or one.
func (o *round) sever(manner string, sites, others []*launch.Site) {
	o.impair(sites)
	o.cutLinks(manner, sites, others)
}

// cutLinks makes the cuts that remain again when it is undone, since the network can only heal as a whole.
func (o *round) cutLinks(manner string, sites, others []*launch.Site) {
	o.cut = true
	others = slices.DeleteFunc(slices.Clone(others), func(s *launch.Site) bool { return slices.Contains(sites, s) })
	cut := func() {
		for _, site := range o.addresses(sites...) {
			for _, other := range o.addresses(others...) {
				if manner != "deafen" {
					o.check(o.network.CutSitesOneWay(site, other))
				}
				if manner != "mute" {
					o.check(o.network.CutSitesOneWay(other, site))
				}
			}
		}
	}
	o.during(fmt.Sprint(manner, " ", names(sites), " from ", names(others)), func() {
		o.cuts = append(o.cuts, &cut)
		cut()
	}, func() {
		o.cuts = slices.DeleteFunc(o.cuts, func(c *func()) bool { return c == &cut })
		o.check(o.network.Heal())
		for _, remaining := range o.cuts {
			(*remaining)()
		}
	})
}

// flap cuts and heals at periods around the TTL and the election timeout.
func (o *round) flap() {
	o.unsteady = true
	site := o.site()
	sites := choose(o.run, [][]*launch.Site{{site}, o.region(site.RegionIndex)})
	for end := o.stop + 3*time.Second; o.start < end; o.start = o.stop + o.upTo(2*time.Second) {
		o.stop = o.start + 300*time.Millisecond + o.upTo(2500*time.Millisecond)
		o.isolate(choose(o.run, []string{"isolate", "isolate", "deafen", "mute"}), sites...)
	}
}

// loss of more than a few percent is a flapping cut rather than a slow link.
func (o *round) loss() {
	fraction := choose(o.run, []float64{0.01, 0.03, 0.3})
	o.lossy, o.unsteady = true, o.unsteady || fraction > 0.05
	set := func(fraction float64, jitter time.Duration) func() {
		return func() { o.check(errors.Join(o.network.SetLoss(fraction), o.network.SetJitter(jitter))) }
	}
	o.during(fmt.Sprint("loss ", fraction), set(fraction, 40*time.Millisecond), set(o.Loss, 0))
}
