package chaos

// The faults in this file aim at a site for its part in a write or a renewal.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/audit/record"
	"example.com/kestrel/internal/lab/launch"
)

// used lists a group's homes that have records.
func (r *run) used(group *kestrelv1.GroupStatus) []string {
	return slices.DeleteFunc(slices.Clone(group.Homes), func(home string) bool { return !slices.Contains(r.names, home) })
}

// cell draws a cell that has records.
func (o *round) cell() *kestrelv1.GroupStatus {
	return choose(o.run, slices.DeleteFunc(slices.Clone(o.status.Groups), func(g *kestrelv1.GroupStatus) bool { return len(o.used(g)) == 0 }))
}

// inLine lists a group's leader, then its neighbour if it has one, then the other voters in the order
// in which they should lead.
func (o *round) inLine(group *kestrelv1.GroupStatus) []*launch.Site {
	leader := o.cluster.Site(group.Leader)
	line := []*launch.Site{leader}
	for _, near := range []bool{true, false} {
		for _, name := range group.Voters {
			if site := o.cluster.Site(name); site != leader && (site.RegionIndex == leader.RegionIndex) == near {
				line = append(line, site)
			}
		}
	}
	return line
}

// disable stops the sites or cuts them off, in any manner.
func (o *round) disable(sites ...*launch.Site) {
	if o.random.IntN(3) != 0 || o.network == nil {
		o.stopNodes(choose(o.run, []string{"kill", "pause"}), sites...)
	} else {
		o.isolate(o.cutManner(), sites...)
	}
}

// failOver disables the region of a cell's leader, and returns the voters that are left. The next
// fault to be planned starts before, in or after the heirs' burst of writes.
func (o *round) failOver() (survivors []*launch.Site) {
	line := o.inLine(o.cell())
	region := line[0].RegionIndex
	o.disable(o.region(region)...)
	o.start += o.upTo(3500 * time.Millisecond)
	o.stop = max(o.stop, o.start+2*time.Second)
	return slices.DeleteFunc(line, func(s *launch.Site) bool { return s.RegionIndex == region })
}

// stopNeighbour strikes the follower that carries a leader's appends: the present leader's, or the next one's.
func (o *round) stopNeighbour() {
	line := o.inLine(o.cell())
	if o.random.IntN(3) == 0 {
		line = o.failOver()
	}
	o.disable(line[1])
}

// cutSurvivors leaves a cell a majority only through one of its voters.
func (o *round) cutSurvivors() { o.cutLink(o.failOver()[1:]) }

// cutLink cuts the link between the first site and one of the others. Both still count towards a
// majority, since each reaches the rest. A second such cut in a round has no such claim.
func (o *round) cutLink(line []*launch.Site) {
	if len(line) < 2 {
		return
	}
	from, to := line[:1], []*launch.Site{choose(o.run, line[1:])}
	manner := o.cutManner()
	if o.linkEnds != nil {
		o.sever(manner, from, to)
		return
	}
	o.linkEnds = []string{from[0].Name, to[0].Name}
	o.cutLinks(manner, from, to)
}

// cutManner draws whether a cut is both ways, or which one.
func (o *round) cutManner() string { return choose(o.run, []string{"isolate", "deafen", "mute"}) }

func (o *round) cutOneLink(line []*launch.Site) {
	o.oneLink = true
	o.cutLink(line)
}

// cutRegionLink cuts the region of a cell's leader from that of another voter.
func (o *round) cutRegionLink() {
	line := o.inLine(o.cell())
	home := line[0].RegionIndex
	other := choose(o.run, slices.DeleteFunc(line, func(s *launch.Site) bool { return s.RegionIndex == home }))
	o.oneLink = true
	o.sever(o.cutManner(), o.region(home), o.region(other.RegionIndex))
}

// reboot plans a reboot from which the site starts again at once.
func (o *round) reboot(site *launch.Site, at time.Duration) bool {
	if len(o.take(site)) == 0 {
		return false
	}
	delete(o.down, site.Name)
	o.steps = append(o.steps, step{at: at, what: fmt.Sprint("reboot and start ", site.Name), begins: true, do: func() {
		down := o.log.Begin(record.Entry{Kind: record.Down, Detail: site.Name})
		o.check(site.Reboot())
		o.check(site.Start())
		o.log.End(down, nil)
	}})
	return true
}

// rebootAtFour reboots a voter while another is dead, and then kills a third. The rebooted one counts
// towards the majority if the status has shown by then that it votes again, and no other fault touches it.
func (o *round) rebootAtFour() {
	line, alone := o.inLine(o.cell()), len(o.steps) == 0
	order := o.random.Perm(len(line))
	site, at := line[order[1]], o.start+o.upTo(2*time.Second)
	last := at + o.upTo(8*time.Second)
	o.stop += last - o.start
	o.stopNodes("kill", line[order[0]])
	if !o.reboot(site, at) {
		return
	}
	var planned int
	o.steps = append(o.steps, step{at: last, what: "ask whether " + site.Name + " votes", do: func() {
		if alone && len(o.steps) == planned && o.votes(site) {
			o.say("%s votes again", site.Name)
			o.impaired[site.Name], o.takenActors[site.Name] = false, true
		}
	}})
	o.start = last
	o.stopNodes("kill", line[order[2]])
	planned = len(o.steps)
}

// votes reports whether every group has a leader and the voters that it began the round with, and none lacks the site.
func (o *round) votes(site *launch.Site) bool {
	ctx, cancel := context.WithTimeout(o.ctx, 5*time.Second)
	defer cancel()
	status, err := o.admin.Status(ctx, &kestrelv1.StatusRequest{})
	return err == nil && slices.EqualFunc(status.Groups, o.status.Groups, func(is, was *kestrelv1.GroupStatus) bool {
		return is.Leader != "" && !slices.Contains(is.Absent, site.Name) && len(is.Joining) == 0 &&
			slices.Equal(slices.Sorted(slices.Values(is.Voters)), slices.Sorted(slices.Values(was.Voters)))
	})
}

// rebootAndKill kills a voter just before or after another comes back without proof of its disk.
func (o *round) rebootAndKill() {
	line := o.inLine(o.cell())
	order := o.random.Perm(len(line))
	o.reboot(line[order[0]], max(0, o.start-1500*time.Millisecond+o.upTo(2*time.Second)))
	o.stopNodes("kill", line[order[1]])
}

// idlers draws a share of the sites that have neither an actor nor a vote. A quarter, half or all of
// them take in one or both of any pair that passes renewals on, whichever sites they are.
func (o *round) idlers(share float64) []*launch.Site {
	return slices.DeleteFunc(slices.Clone(o.bystanders), func(site *launch.Site) bool {
		return o.random.Float64() >= share ||
			slices.ContainsFunc(o.status.Groups, func(g *kestrelv1.GroupStatus) bool { return slices.Contains(g.Voters, site.Name) })
	})
}

func (o *round) stopBystanders() {
	share := choose(o.run, []float64{0.25, 0.5, 1})
	o.stopNodes(choose(o.run, []string{"kill", "pause"}), o.idlers(share)...)
}

// splitBystanders parts half of the idle sites from the rest of them, while all still hear the sites that renew.
func (o *round) splitBystanders() {
	half := o.idlers(0.5)
	o.sever(o.cutManner(), half, o.idlers(1))
}
