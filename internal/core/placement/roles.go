package placement

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/search/groups"
)

// Roles are the sites of one region that work for others, beside its voters. They hold while every
// site is up and search is lightly loaded. In a region of 20 sites or more, with search's default
// settings, no site has two.
type Roles struct {
	// SearchMembers hold the hosts of gossip groups or carry batches to them, and SearchRelays carry queries to other regions.
	SearchMembers, SearchRelays []string
}

// RolesOf derives a region's roles from the topology, as every node does.
func RolesOf(fleet *topology.Topology, region string) Roles {
	members, searchRelays := groups.Servers(fleet, region)
	return Roles{members, searchRelays}
}

// All lists the sites of every role.
func (r Roles) All() []string {
	return slices.Concat(r.SearchMembers, r.SearchRelays)
}
