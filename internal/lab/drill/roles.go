package drill

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/placement"
)

// RoleUsage is what the nodes of one role used in the calm. Each figure is the largest of any.
type RoleUsage struct {
	Nodes       int     `json:"nodes"`
	CPUPercent  float64 `json:"cpu_percent"`
	ResidentMB  float64 `json:"resident_mb"`
	Descriptors int     `json:"descriptors"`
	// Messages are those from other nodes.
	MessagesPerSecond float64 `json:"messages_per_s"`
}

// roles gives each site its busiest role in a new cluster.
func (l *layout) roles() map[string]string {
	roles := map[string]string{}
	give := func(role string, sites ...string) {
		for _, site := range sites {
			if roles[site] == "" {
				roles[site] = role
			}
		}
	}
	for _, cell := range l.cells {
		give("leader", cell.Voters[0])
	}
	for _, cell := range l.cells {
		give("follower", cell.Voters...)
	}
	for _, region := range l.topology.Regions {
		give("sponsor", l.sponsors(region.Name)...)
	}
	for _, parent := range l.parents {
		give("parent", parent.Voters...)
	}
	for _, region := range l.topology.Regions {
		give("search", placement.RolesOf(l.topology, region.Name).All()...)
	}
	for _, site := range l.fleet {
		give("other", site.Name)
	}
	return roles
}

// sponsors lists a region's sites that sponsor some site's sessions in its home cell.
func (l *layout) sponsors(region string) (sites []string) {
	geography := permit.Layout{Topology: func() *topology.Topology { return l.topology }}
	for _, cell := range l.cells {
		if !slices.ContainsFunc(cell.Voters, func(voter string) bool { return l.topology.RegionOf(voter) == region }) {
			continue
		}
		for _, home := range cell.Homes {
			sites = append(sites, geography.Candidates(home, permit.Post{Region: region})[0])
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func (u *Usage) addRoles(l *layout, nodes map[string]nodeUsage) {
	u.Roles = map[string]RoleUsage{}
	for site, role := range l.roles() {
		node, most := nodes[site], u.Roles[role]
		u.Roles[role] = RoleUsage{
			Nodes:             most.Nodes + 1,
			CPUPercent:        max(most.CPUPercent, math.Round(1000*node.CPUSeconds/u.Seconds)/10),
			ResidentMB:        max(most.ResidentMB, math.Round(node.ResidentMB)),
			Descriptors:       max(most.Descriptors, node.Descriptors),
			MessagesPerSecond: max(most.MessagesPerSecond, math.Round(node.MessagesPerSecond)),
		}
	}
}

func (u *Usage) roleRows() (rows []Row) {
	for _, role := range slices.Sorted(maps.Keys(u.Roles)) {
		most := u.Roles[role]
		text := fmt.Sprintf("at most %v%% of a core, %v MB, %d descriptors", most.CPUPercent, most.ResidentMB, most.Descriptors)
		if most.MessagesPerSecond > 0 {
			text += fmt.Sprintf(", %v messages a second", most.MessagesPerSecond)
		}
		rows = append(rows, Row{fmt.Sprintf("  %s (%d)", role, most.Nodes), text})
	}
	return rows
}
