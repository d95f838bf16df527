package placement

import (
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
)

// A realm's cell is planned as if the fleet had only the realm's regions. So no rule can name a site outside, and a seat
// that no site inside can fill stays with its absent voter.

// realms is what a planner and all its copies know of them.
type realms struct {
	fleet  *topology.Topology
	voters int
	of     map[group.ID]string
	// planners has one for each realm that has been looked at. Only what they derive from their fleets is used.
	planners map[string]*Planner
}

func newRealms(fleet *topology.Topology, voters int) *realms {
	return &realms{fleet: fleet, voters: voters, of: map[group.ID]string{}, planners: map[string]*Planner{}}
}

// ForRealm returns a planner of a realm's cells alone. They get the cluster's number of voters, or fewer if a
// cluster of only the realm's regions would. They get at least three: in a larger cluster a node takes an only voter's disk for an old one.
func ForRealm(fleet *topology.Topology, realm string, voters int) *Planner {
	const smallestQuorum = 3
	within := fleet.Within(realm)
	return NewPlanner(within, min(voters, max(FoundingVoters(within), smallestQuorum)))
}

// Size is how many voters a new group gets.
func (p *Planner) Size() int { return p.size }

// SurvivesRegions reports whether a new group would keep its majority after the loss of any one region.
func (p *Planner) SurvivesRegions() bool { return p.size > 1 && p.OutlivesRegions() }

// Confine keeps a group's voters in a realm, unless that is empty.
func (p *Planner) Confine(id group.ID, realm string) {
	if realm != "" {
		p.realms.of[id] = realm
	}
}

// For returns a planner with the same counts, that knows only of the regions in which a group may have voters.
func (p *Planner) For(id group.ID) *Planner {
	realm := p.realms.of[id]
	if realm == "" {
		return p
	}
	within := p.realms.planners[realm]
	if within == nil {
		within = ForRealm(p.realms.fleet, realm, p.realms.voters)
		p.realms.planners[realm] = within
	}
	narrowed := *p
	narrowed.fleet, narrowed.size, narrowed.started = within.fleet, within.size, within.started
	narrowed.ranks, narrowed.cycles = within.ranks, within.cycles
	return &narrowed
}
