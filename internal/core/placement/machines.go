package placement

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// In the calm, a cell's leader and a witness cost so many times what a mean cell's follower does.
	leaderShare, witnessShare = 2.7, 0.1
	// That follower costs usualFollower times what a site without replicas does, unless the sites show otherwise. The
	// guess weighs as much as so many of them, and they can change it by a factor of followerRange.
	usualFollower, guessWeight, followerRange = 0.8, 10, 4
	// A group's rounds and heartbeats cost as much as so many events a second.
	standingRate = 200
	// The kernel's work for the nodes makes their cost at most so many times their own processor time.
	mostOverhead = 2.5
	// A machine's speed, beside the mean one's, is within these bounds. Use of under doubtShare of its cores says little about it.
	leastSpeed, mostSpeed, doubtShare = 0.4, 1.5, 0.15
	// A site that is starved for this share of the time, on a machine that is not full, is judged by itself.
	mostlyHeldBack = 0.5
	// New work gets this share of a full machine, at the others' expense.
	fairShare = 0.2
	// No machine counts as having less than this share of its cores.
	leastShare = 0.01
	// A machine takes a healthy group's voter only if this share of its cores stays idle.
	idleShare = 0.1
	// With less than this share idle, it sheds even voters that no failover needs.
	shortShare = 0.2
)

// machine is the cores that some sites share, or the part of them to which one site is held. All are counted in a mean machine's cores.
type machine struct {
	// site is the first of those sites.
	site string
	// cores is what it has, and available what neither its host nor other programs take.
	cores, available float64
	// calm is the cores that its sites and their replicas use.
	calm float64
	// seenIdle is the cores that were seen to be idle, and idle what they will be with the voters that it has since gained or lost.
	seenIdle, idle float64
	// work has the core-seconds that it must find on each occasion, and squares the sum of their squares.
	work    []float64
	squares float64
	// link is the bytes a second that it could send beyond the calm's, or zero if that is unknown.
	link float64
}

// pace is the cores that a burst would get, if the calm took so many more.
func (m *machine) pace(more float64) float64 {
	return max(m.available-m.calm-more, 0) + fairShare*m.available
}

// liking is a number from 0 to 1 that falls differently for each group.
func (m *machine) liking(id group.ID) float64 {
	return float64(xxhash.Sum64(binary.LittleEndian.AppendUint64([]byte(m.site), uint64(id)))) / math.MaxUint64
}

// hasTime reports whether the machine could use so many more cores in the calm. Where all are full, the nodes
// get less than they want and their mean is too low, so what was seen must bear that out.
func (m *machine) hasTime(more float64) bool {
	return min(m.available-m.calm, m.idle, m.seenIdle)-more >= idleShare*m.cores
}

// short reports whether the machine has so little to spare that routine work is late.
func (m *machine) short(margin float64) bool {
	return margin*margin*min(m.available-m.calm, m.idle) < shortShare*m.cores
}

// costs are the cores that a mean machine uses in the calm: for a site without replicas, and for a follower of a mean cell.
type costs struct{ siteCores, followerCores float64 }

func (c costs) siteWith(shares float64) float64 { return c.siteCores + c.followerCores*shares }

// fitCosts draws a line through the sites' use, by their replicas. With a fixed ratio in its place, the machines
// with many replicas would pass for slow wherever those are dearer, and voters would flee from each other.
func fitCosts(reports []*wire.Survey_Site, overhead float64) costs {
	var shares, own, spread, along float64
	for _, report := range reports {
		shares, own = shares+float64(report.Shares)/float64(len(reports)), own+float64(report.Own)/float64(len(reports))
	}
	for _, report := range reports {
		beyond := float64(report.Shares) - shares
		spread, along = spread+beyond*beyond, along+beyond*(float64(report.Own)-own)
	}
	followerAt := func(ratio float64) float64 { return own * ratio / (1 + ratio*shares) }
	follower := (along + guessWeight*followerAt(usualFollower)) / (spread + guessWeight)
	follower = min(max(follower, followerAt(usualFollower/followerRange)), followerAt(usualFollower*followerRange))
	return costs{overhead * (own - follower*shares), overhead * follower}
}

// findMachines groups sites by machine.
func findMachines(reports []*wire.Survey_Site) (bySite map[string]*machine, c costs) {
	worked, own, usual := map[uint64]float64{}, map[uint64]float64{}, map[uint64]float64{}
	for _, report := range reports {
		id := report.Machine
		worked[id], own[id] = float64(report.Worked), own[id]+float64(report.Own)
	}
	overhead := usualOverhead(worked, own)
	c = fitCosts(reports, overhead)
	for _, report := range reports {
		usual[report.Machine] += c.siteWith(float64(report.Shares))
	}

	bySite = map[string]*machine{}
	shared := map[uint64]*machine{}
	for _, report := range reports {
		id := report.Machine
		m := measure(report, min(worked[id], overhead*own[id]), usual[id])
		alone := m.confine(report, overhead) || id == 0
		m.seenIdle = m.idle
		if first := shared[id]; first != nil && !alone {
			m = first
		} else if !alone {
			shared[id] = m
		}
		// The site's replicas are counted later. What was idle already allows for those that it has had.
		m.calm, m.idle = m.calm+c.siteCores, m.idle+c.followerCores*float64(report.Shares)
		bySite[report.Name] = m
	}
	return bySite, c
}

// measure describes a site's machine, whose nodes have used so many cores where a mean machine's would have used so many.
//
// Use alone would follow the replicas, so each machine to which a busy cell moved would look as bad as the last. The
// ratio does not. Two cores that spend 1.5 on what takes others 1 count as 2 × (1+0.3)/(1.5+0.3) = 1.44.
func measure(report *wire.Survey_Site, used, usual float64) *machine {
	cores := float64(report.Cores)
	speed := min(max((usual+doubtShare*cores)/(used+doubtShare*cores), leastSpeed), mostSpeed)
	idle := cores - float64(report.Withheld+report.Worked)
	return &machine{
		site: report.Name, cores: speed * cores, available: speed * max(idle+used, leastShare*cores), idle: speed * idle,
		link: max(float64(report.Link-report.Sent), 0),
	}
}

// confine narrows the machine to what one site gets of it, and reports whether that is less than the others do.
func (m *machine) confine(report *wire.Survey_Site, overhead float64) bool {
	if quota := float64(report.Quota); quota > 0 && report.Quota < report.Cores/2 {
		// The kernel's work is mostly not charged to the quota.
		m.cores, m.available = quota*overhead, min(m.available, quota*overhead)
		m.idle = min(m.idle, (quota-float64(report.Own))*overhead)
		return true
	}
	if free := 1 - float64(report.HeldBack); free < 1-mostlyHeldBack {
		m.cores, m.available, m.idle = 1, max(min(m.available, 1)*free*free, leastShare), 0
		return true
	}
	return false
}

// usualOverhead is how many times its nodes' own time the median machine works.
func usualOverhead(worked, own map[uint64]float64) float64 {
	var ratios []float64
	for machine, time := range own {
		if time > 0 {
			ratios = append(ratios, worked[machine]/time)
		}
	}
	if len(ratios) == 0 {
		return 1
	}
	slices.Sort(ratios)
	return min(max(ratios[(len(ratios)-1)/2], 1), mostOverhead)
}
