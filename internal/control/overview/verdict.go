package overview

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
)

// judge fills in the health, the verdict and the warnings. The verdict is about cells alone,
// because records need no other group.
func judge(status *kestrelv1.StatusResponse, fleet *topology.Topology, voters int) {
	status.Health, status.SurvivesSites = kestrelv1.StatusResponse_HEALTHY, math.MaxInt32
	var down []string
	cells := 0
	for _, g := range status.Groups {
		if g.Creating {
			continue
		}
		if g.Leader == "" || lacksVoter(g, voters) {
			status.Health = kestrelv1.StatusResponse_DEGRADED
		}
		if g.Kind != kestrelv1.GroupStatus_CELL {
			continue
		}
		cells++
		if g.Leader == "" {
			down = append(down, g.Name)
			continue
		}
		status.SurvivesSites = min(status.SurvivesSites, max(g.Slack, 0))
		for region, count := range votes(g, fleet) {
			if count > g.Slack && !slices.Contains(status.CriticalRegions, region) {
				status.CriticalRegions = append(status.CriticalRegions, region)
			}
		}
	}
	slices.Sort(status.CriticalRegions)

	switch sites, critical := int(status.SurvivesSites), status.CriticalRegions; {
	case cells == 0:
		status.Verdict = "This site has no map of the cells yet."
	case len(down) > 0:
		status.Verdict = fmt.Sprintf("No leader with a majority answers in %d of %s (%s): their records can be neither granted nor written.",
			len(down), Count(cells, "cell"), list(down))
	case sites == 0:
		status.Verdict = "Every cell serves, but some have no voter to spare: the loss of one more site can stop them."
	case len(critical) > 0:
		status.Verdict = fmt.Sprintf("Every cell serves, and survives the loss of any %s. Some would not survive the loss of region %s.",
			Count(sites, "site"), strings.Join(critical, " or "))
	default:
		status.Verdict = fmt.Sprintf("Every cell serves, and survives the loss of any one region or of any %s.", Count(sites, "site"))
	}
	if cells == 0 || len(down) > 0 {
		status.Health, status.SurvivesSites = kestrelv1.StatusResponse_UNAVAILABLE, -1
	}
	status.Warnings = slices.Concat(siteWarnings(status.Regions), upgradeWarnings(status), groupWarnings(status.Groups))
	if status.Health == kestrelv1.StatusResponse_DEGRADED {
		status.Warnings = append(status.Warnings, voterWarnings(status.Groups, voters)...)
	}
	degrade(status, roomWarnings(status.Groups)...)
	degrade(status, pathWarnings(status)...)
}

func lacksVoter(g *kestrelv1.GroupStatus, voters int) bool {
	return len(g.Absent) > 0 || len(g.Joining) > 0 && len(g.Voters) < voters
}

// voterWarnings gives a cause even if every site answers, as just after a restart.
func voterWarnings(groups []*kestrelv1.GroupStatus, voters int) []string {
	var short []string
	for _, g := range groups {
		if !g.Creating && lacksVoter(g, voters) {
			short = append(short, g.Name)
		}
	}
	if len(short) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("A voter is absent, or has yet to join, in %s.", list(short))}
}

// degrade puts warnings first. With any, the cluster is not healthy.
func degrade(status *kestrelv1.StatusResponse, warnings ...string) {
	if len(warnings) > 0 {
		status.Health, status.Warnings = max(status.Health, kestrelv1.StatusResponse_DEGRADED), slices.Concat(warnings, status.Warnings)
	}
}

// votes counts a group's working voters by region.
func votes(g *kestrelv1.GroupStatus, fleet *topology.Topology) map[string]int32 {
	counts := map[string]int32{}
	for _, site := range g.Voters {
		if !slices.Contains(g.Absent, site) {
			counts[fleet.RegionOf(site)]++
		}
	}
	return counts
}

// The words take the site that looked, and those that it has trouble with.
var pathWords = []string{
	kestrelv1.SiteStatus_NO_UDP:       "TCP passes but UDP does not between %s and %s. Leases are renewed by UDP: open the nodes' peer port for it.",
	kestrelv1.SiteStatus_NO_LARGE_UDP: "Small UDP datagrams pass but full ones do not between %s and %s. Check the path's MTU.",
	kestrelv1.SiteStatus_NO_TCP:       "UDP passes but TCP does not between %s and %s. Writes travel by TCP: open the nodes' peer port for it.",
}

func pathWarnings(status *kestrelv1.StatusResponse) (warnings []string) {
	broken := make([][]string, len(pathWords))
	for _, region := range status.Regions {
		for _, site := range region.Sites {
			broken[site.Path] = append(broken[site.Path], site.Name)
		}
	}
	for path, sites := range broken {
		if pathWords[path] != "" && len(sites) > 0 {
			warnings = append(warnings, fmt.Sprintf(pathWords[path], status.Site, list(sites)))
		}
	}
	return warnings
}

func closedHomes(cells []census) (warnings []string) {
	var closed []string
	for _, cell := range cells {
		for _, home := range cell.GetHomes() {
			if home.Restoring {
				closed = append(closed, home.Name)
			}
		}
	}
	if len(closed) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s closed until restored from a backup, or given up with admin open-home: %s.", Count(len(closed), "home"), list(closed))}
}

func siteWarnings(regions []*kestrelv1.RegionStatus) (warnings []string) {
	var silent, withoutBBR []string
	for _, region := range regions {
		if region.Dark {
			warnings = append(warnings, fmt.Sprintf("Region %s is dark.", region.Name))
			continue
		}
		for _, site := range region.Sites {
			if site.Reach == kestrelv1.SiteStatus_SILENT {
				silent = append(silent, site.Name)
			}
			if site.Bbr != nil && !*site.Bbr {
				withoutBBR = append(withoutBBR, site.Name)
			}
		}
	}
	if len(silent) > 0 {
		warnings = append(warnings, fmt.Sprintf("%s silent: %s.", Count(len(silent), "site"), list(silent)))
	}
	if len(withoutBBR) > 0 {
		warnings = append(warnings, fmt.Sprintf("%s without BBR in the kernel: %s. Packet loss will slow their failovers.",
			Count(len(withoutBBR), "site"), list(withoutBBR)))
	}
	if versions := Versions(regions); len(versions) > 1 {
		warnings = append(warnings, fmt.Sprintf("The nodes run different releases: %s.", list(versions)))
	}
	if len(regions) > 0 && len(regions) < 3 {
		warnings = append(warnings, "It takes three regions to survive the loss of any one.")
	}
	return warnings
}

func upgradeWarnings(status *kestrelv1.StatusResponse) []string {
	answered, upgraded := 0, 0
	for _, region := range status.Regions {
		for _, site := range region.Sites {
			if site.NewestFormat != 0 {
				answered++
			}
			if site.NewestFormat > status.Format {
				upgraded++
			}
		}
	}
	if upgraded == 0 {
		return nil
	}
	return []string{fmt.Sprintf("An upgrade is under way: a format newer than the fleet's %d is read by %d of the %s that answered. "+
		"They can go back until admin finish-upgrade.", status.Format, upgraded, Count(answered, "site"))}
}

func groupWarnings(groups []*kestrelv1.GroupStatus) (warnings []string) {
	var moving, stopped []string
	for _, g := range groups {
		moving = append(moving, g.MovingHomes...)
		switch {
		case g.Leader != "" || g.Creating:
		case g.Kind == kestrelv1.GroupStatus_ROOT:
			warnings = append(warnings, "The root quorum has no leader. Records do not need it, but no region quorum is repaired and no site or home can be added.")
		case g.Kind == kestrelv1.GroupStatus_REGION:
			stopped = append(stopped, g.Region)
		}
	}
	if len(stopped) > 0 {
		warnings = append(warnings, fmt.Sprintf("No leader in the region quorum of %s. Records do not need one, but the cells there are not repaired.", list(stopped)))
	}
	if len(moving) > 0 {
		warnings = append(warnings, fmt.Sprintf("%s frozen for a move: %s.", Count(len(moving), "home"), list(moving)))
	}
	return warnings
}

func roomWarnings(groups []*kestrelv1.GroupStatus) (warnings []string) {
	warn := func(format string, siteOf func(*kestrelv1.GroupStatus) string) {
		var cells, sites []string
		for _, g := range groups {
			if site := siteOf(g); site != "" {
				cells, sites = append(cells, g.Name), append(sites, site)
			}
		}
		if slices.Sort(sites); len(cells) > 0 {
			warnings = append(warnings, fmt.Sprintf(format, list(slices.Compact(sites)), list(cells)))
		}
	}
	warn("Disk is short on %s, so growth is refused in %s: add space, or delete records.", (*kestrelv1.GroupStatus).GetShortOfDisk)
	warn("Memory is short on %s, so new records are refused in %s: add memory, or delete records.", (*kestrelv1.GroupStatus).GetShortOfMemory)
	return warnings
}

// Count is a number with its noun.
func Count(number int, noun string) string {
	if number == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", number, noun)
}

// Some names the first few of many.
func Some(names []string) string { return list(names) }

func list(names []string) string {
	const shown = 5
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}
