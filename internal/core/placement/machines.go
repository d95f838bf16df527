package placement

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

const (
	// In the calm, a replica and the leading of one cost so many times what a site without any does.
	replicaShare, leaderShare = 0.6, 1.0
	// The kernel's work for the nodes makes their cost at most so many times their own processor time.
	mostOverhead = 2.5
	// A site that is starved for this share of the time, on a machine that is not full, is judged by itself.
	mostlyHeldBack = 0.5
	// New work gets this share of a full machine, at the others' expense.
	fairShare = 0.2
	// No machine counts as having less than this share of its cores.
	leastShare = 0.01
	// A machine takes a healthy group's voter only if this share of its cores stays idle.
	idleShare = 0.1
)

// machine is the cores that some sites share, or the part of them to which one site is held.
type machine struct {
	// cores is what it has, and available what neither its host nor other programs take.
	cores, available float64
	// calm is the cores that its sites and their replicas use.
	calm float64
	// idle is the cores that were seen to be, less what voters that are planned since will use.
	idle float64
	// work has the core-seconds that it must find on each occasion, and squares the sum of their squares.
	work    []float64
	squares float64
	// link is the bytes a second that it could send beyond the calm's, or zero if that is unknown.
	link  float64
	sites []string
}

// pace is the cores that a burst would get, if the calm took so many more.
func (m *machine) pace(more float64) float64 {
	return max(m.available-m.calm-more, 0) + fairShare*m.available
}

// hasTime reports whether the machine could use so many more cores in the calm. Where all are full, the nodes
// get less than they want and their mean is too low, so what was seen must bear that out.
func (m *machine) hasTime(more float64) bool {
	return min(m.available-m.calm, m.idle)-more >= idleShare*m.cores
}

// findMachines groups sites by machine, and says how many cores a site uses in the calm. Shares gives each site's
// cost as a multiple of that.
//
// No machine is judged by what its own nodes use. That would follow the replicas, so each
// machine to which a busy cell moved would look as bad as the last. The mean of all nodes stands in for it.
func findMachines(reports []*wire.Survey_Site, shares func(site string) float64) (bySite map[string]*machine, siteCores float64) {
	worked, own := map[uint64]float64{}, map[uint64]float64{}
	var allOwn, allShares float64
	for _, report := range reports {
		worked[report.Machine], own[report.Machine] = float64(report.Worked), own[report.Machine]+float64(report.Own)
		allOwn, allShares = allOwn+float64(report.Own), allShares+shares(report.Name)
	}
	overhead := usualOverhead(worked, own)
	siteCores = overhead * allOwn / max(allShares, 1)

	bySite = map[string]*machine{}
	shared := map[uint64]*machine{}
	for _, report := range reports {
		cores := float64(report.Cores)
		others := max(worked[report.Machine]-overhead*own[report.Machine], 0)
		m := &machine{cores: cores, available: cores - float64(report.Withheld) - others, link: max(float64(report.Link-report.Sent), 0)}
		m.idle = cores - float64(report.Withheld+report.Worked)
		alone := report.Machine == 0
		if quota := float64(report.Quota); quota > 0 && quota < cores/2 {
			// The kernel's work is mostly not charged to the quota.
			m.cores, m.available, alone = quota*overhead, min(m.available, quota*overhead), true
			m.idle = min(m.idle, (quota-float64(report.Own))*overhead)
		} else if free := 1 - float64(report.HeldBack); free < 1-mostlyHeldBack {
			m.cores, m.available, alone = 1, min(m.available, 1)*free*free, true
		}
		m.available = max(m.available, leastShare*m.cores)
		if first := shared[report.Machine]; first != nil && !alone {
			m = first
		} else if !alone {
			shared[report.Machine] = m
		}
		m.calm, m.sites = m.calm+siteCores, append(m.sites, report.Name)
		bySite[report.Name] = m
	}
	return bySite, siteCores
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
