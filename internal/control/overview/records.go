package overview

import (
	"fmt"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
)

const (
	// Status shows this many failovers and as many planned moves, from this many episodes of each cell.
	shownFailovers = 10
	shownEpisodes  = 128
	// Status explains this many groups of waiting records.
	shownShortfalls = 5
)

// describeRecords adds what the cells say of their records, and is no longer healthy if any wait.
func describeRecords(status *kestrelv1.StatusResponse, cells []census, fleet *topology.Topology) {
	all := controllers(cells)
	status.Pools, status.Failovers = pools(cells, all), failovers(cells, fleet, shownFailovers, false)
	shareOut(status.Pools, all, fleet)
	for _, f := range status.Failovers {
		status.Incidents = append(status.Incidents, &kestrelv1.Incident{SeenAt: f.At, Group: f.Cells[0], What: Sentence(f)})
	}
	groups := map[string]*kestrelv1.GroupStatus{}
	var uncounted []string
	waiting := 0
	for _, g := range status.Groups {
		groups[g.Name], waiting = g, waiting+int(g.Orphans)
		if g.Kind == kestrelv1.GroupStatus_CELL && g.Leader != "" && !g.Creating && !g.HasCounts {
			uncounted = append(uncounted, g.Name)
		}
	}
	p := newProspects(cells, all, fleet)
	if waiting > 0 {
		degrade(status, waitingWarnings(waiting, p.waiting())...)
	}
	if len(uncounted) > 0 {
		degrade(status, fmt.Sprintf("No count of records came from %s, so some may be waiting for an owner.", list(uncounted)))
	}
	var lacking []string
	for _, region := range status.Regions {
		p.judge(region, func(cell string) bool { return votes(groups[cell], fleet)[region.Name] > groups[cell].Slack })
		if region.Heirs == kestrelv1.RegionStatus_LACKING {
			lacking = append(lacking, region.Name)
		}
	}
	if len(lacking) > 0 && len(status.Regions) > 1 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("Some records would find no heir if their region died now: those held in %s.", list(lacking)))
	}
}

func waitingWarnings(waiting int, found shortfalls) []string {
	warnings := []string{fmt.Sprintf("%s waiting for an owner. To list them: kestrel list --waiting", Count(waiting, "record"))}
	causes := found.largestFirst()
	for _, s := range causes[:min(len(causes), shownShortfalls)] {
		warnings = append(warnings, fmt.Sprintf("Of those, %d: %s.", s.records, s.cause()))
	}
	return warnings
}

// Versions counts the sites that answered by their release, as "0.4.0 on 3 sites".
func Versions(regions []*kestrelv1.RegionStatus) (counted []string) {
	var versions []string
	for _, region := range regions {
		for _, site := range region.Sites {
			if site.Version != "" {
				versions = append(versions, site.Version)
			}
		}
	}
	slices.Sort(versions)
	for len(versions) > 0 {
		others := slices.DeleteFunc(slices.Clone(versions), func(version string) bool { return version == versions[0] })
		counted, versions = append(counted, versions[0]+" on "+Count(len(versions)-len(others), "site")), others
	}
	return counted
}
