package chaos

// The faults in this file give the cluster reasons to wait longer. None of them excuses a late failover.

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/internal/lab/launch"
)

// A false alarm lasts from shortestAlarm to twice that, which is less than any TTL. One starts in each alarmEvery.
const shortestAlarm, alarmEvery = 450 * time.Millisecond, 2500 * time.Millisecond

// again plans false alarms from the start of the round, so that the other faults meet a cluster that has seen some.
func (o *round) again(what string, do, undo func()) {
	for at := time.Duration(0); at < o.stop+alarmEvery; at += alarmEvery {
		o.steps = append(o.steps, step{at: at, what: what, do: do, begins: at == 0},
			step{at: at + shortestAlarm + o.upTo(shortestAlarm), what: "undo " + what, do: undo, ends: at >= o.stop})
	}
}

// hiccups freezes a controller for a moment, over and over.
func (o *round) hiccups() {
	p := choose(o.run, o.actors)
	if o.takenActors[p.site.Name] {
		return
	}
	o.takenActors[p.site.Name] = true
	var pause *record.Entry
	o.again("a hiccup of controller "+p.site.Name, func() {
		pause = o.log.Begin(record.Entry{Kind: record.Pause, Detail: p.name()})
		p.signal(syscall.SIGSTOP)
	}, func() {
		p.signal(syscall.SIGCONT)
		o.log.End(pause, nil)
	})
}

// blips cuts a site or a region off for a moment, over and over. Its voters still count towards a majority.
func (o *round) blips() {
	site := o.site()
	sites := choose(o.run, [][]*launch.Site{{site}, o.region(site.RegionIndex)})
	o.lossy = true
	drop, pass := o.dropping(sites, "isolate", "")
	o.again(fmt.Sprint("a blip of ", names(sites)), drop, pass)
}

// deafenPair has sites of two regions go on renewing while they get no write through, as all do in a fleet that is too slow.
func (o *round) deafenPair() {
	first := o.site()
	others := slices.DeleteFunc(slices.Clone(o.cluster.Sites), func(s *launch.Site) bool { return s.RegionIndex == first.RegionIndex })
	sites, match := []*launch.Site{first, choose(o.run, others)}, choose(o.run, []string{"", "meta l4proto tcp"})
	o.impair(sites)
	drop, pass := o.dropping(sites, "deafen", match)
	o.during(fmt.Sprint("deafen ", names(sites), " ", match), drop, pass)
}
