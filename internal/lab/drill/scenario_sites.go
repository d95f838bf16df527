package drill

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/lab/check"
)

const longPause = 10 * time.Second

var siteScenarios = []Scenario{
	{
		Name:    "site-dies",
		Summary: "A site that leads a cell dies with its controller",
		Victims: (*layout).firstLeader,
		Demand:  someFailover,
		Play: func(d *Drill) {
			victim := d.firstLeader()
			fault := d.begin(check.Fault{Name: "site " + d.siteName(victim) + " dies", Silenced: victim})
			d.pauseControllers(victim)
			d.killNodes(victim)
			fault.awaitFailover()
			d.startNodes(victim)
			d.resumeControllers(victim)
			fault.end()
		},
	},
	{
		Name:    "node-dies",
		Summary: "A node crashes, and its controller carries its session to a neighbour: nothing may move",
		Tune:    func(o *Options) { o.Workload.SpareNode = true },
		Demand:  noWriteFails,
		Play: func(d *Drill) {
			victim := d.firstLeader()
			fault := d.begin(check.Fault{Name: "node " + d.siteName(victim) + " crashes"})
			d.killNodes(victim)
			fault.last(shortFault)
			d.startNodes(victim)
			fault.end()
		},
	},
	{
		Name:    "sponsors-die",
		Summary: "One region's sponsors crash, and then those of the next: nothing may move",
		Tune:    func(o *Options) { o.Sites = []int{6} },
		Demand:  noWriteFails,
		Play: func(d *Drill) {
			for region := range 2 {
				victims := d.numbers(d.sponsors(d.regionName(region))...)
				fault := d.begin(check.Fault{Name: "the sponsors in " + d.regionName(region) + " crash"})
				d.killNodes(victims)
				fault.last(shortFault)
				d.startNodes(victims)
				d.sleep(shortFault)
				fault.end()
			}
		},
	},
	pause("pause-owner", "A controller freezes for 10 s, and is fenced when it wakes", false),
	{
		Name:    "pause-leader",
		Summary: "A node that leads a cell freezes for 10 s under a controller that knows no other: nothing may move",
		Demand:  noWriteFails,
		Play: func(d *Drill) {
			victim := d.firstLeader()
			fault := d.begin(check.Fault{Name: "a pause at " + d.siteName(victim)})
			d.pauseNodes(victim)
			fault.last(longPause)
			d.resumeNodes(victim)
			fault.end()
		},
	},
	pause("pause-site", "A leader's node and its controller freeze for 10 s", true),
	{
		Name:    "parents-stopped",
		Summary: "The root and the region quorum lose their majorities as sites die: failover still works",
		Tune:    func(o *Options) { o.Sites, o.Settings.VoterSpread = []int{8}, topology.FiveVoters },
		Victims: parentMajorities,
		Demand:  someFailover,
		Play: func(d *Drill) {
			victims := parentMajorities(d.layout)
			if len(d.outvoted(d.all(), without(d.all(), victims))) < len(d.fleet) {
				d.abort(errors.New("the parents cannot be stopped without a cell: use more sites"))
				return
			}
			fault := d.begin(check.Fault{Name: "the root and the quorum of r0 stop", Silenced: victims})
			d.pauseControllers(victims)
			d.killNodes(victims)
			fault.awaitFailover()
			d.startNodes(victims)
			d.resumeControllers(victims)
			fault.end()
		},
	},
}

func pause(name, summary string, node bool) Scenario {
	return Scenario{
		Name: name, Summary: summary, Victims: (*layout).firstLeader, Demand: someFailover,
		Play: func(d *Drill) {
			victim := d.firstLeader()
			fault := d.begin(check.Fault{Name: "a pause at " + d.siteName(victim), Silenced: victim})
			if node {
				d.pauseNodes(victim)
			}
			d.pauseControllers(victim)
			fault.last(longPause)
			d.resumeNodes(victim)
			d.resumeControllers(victim)
			fault.end()
		},
	}
}

// parentMajorities picks the first cell's leader, and a majority of the root and of the first
// region's quorum from the voters that cells need least.
func parentMajorities(l *layout) sites {
	return l.leastMissed(l.firstLeader(), l.parents[0], l.parents[1])
}

// leastMissed adds to the victims until they are a majority of each group.
func (l *layout) leastMissed(victims sites, groups ...placement.Group) sites {
	harm := func(site int32) (worst int) {
		for _, cell := range l.cells {
			if slices.Contains(l.voters(cell), site) {
				worst = max(worst, 1+l.votersAmong(cell, victims))
			}
		}
		return worst
	}
	for _, group := range groups {
		for l.votersAmong(group, victims) < majority {
			victims = append(victims, slices.MinFunc(without(l.voters(group), victims), func(a, b int32) int {
				return cmp.Compare(harm(a), harm(b))
			}))
		}
	}
	return victims
}
