package groups

import (
	"cmp"
	"slices"
	"strconv"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/rendezvous"
)

const (
	// MaxMembers bounds a team's candidates, and so a group's members under load.
	MaxMembers = 12
	// leastMembers is what a shard with few sites keeps for each group, even if groups then share nodes.
	leastMembers = 2

	sitesPerPorter = 70

	sitesPerRelay = 16
	minRelays     = 2
	maxRelays     = 12
	// keptMembers of each far group have a relay's connections held open: the one in use and its stand-in.
	keptMembers = 2
)

// Team is the nodes for one role.
type Team struct {
	// Candidates come best first. The first Size serve while they answer and the load is light.
	Candidates []string
	Size       int
}

// Usual returns the nodes that serve while all is well.
func (t Team) Usual() []string { return t.Candidates[:min(t.Size, len(t.Candidates))] }

// teams has the members of each group, and then the porters.
func (s *Shard) teams() (teams []*Team) {
	for _, group := range s.Groups {
		teams = append(teams, &group.Team)
	}
	return append(teams, &s.Porters)
}

// staff gives the teams their candidates. No node is in two for as long as there are others, and
// the usual places are filled first.
func (s *Shard) staff(members int) {
	for _, group := range s.Groups {
		group.Size = min(members, max(len(s.Sites)/len(s.Groups), leastMembers))
	}
	s.Porters.Size = min((len(s.Sites)+sitesPerPorter-1)/sitesPerPorter, MaxMembers)

	teams := s.teams()
	var seats []string
	var takers []*Team
	for _, usual := range []bool{true, false} {
		for rank := range MaxMembers {
			for i, team := range teams {
				if rank < team.Size == usual {
					seats, takers = append(seats, s.role(i)+" "+strconv.Itoa(rank)), append(takers, team)
				}
			}
		}
	}
	for i, site := range rendezvous.Fill(seats, slices.Clone(s.Sites)) {
		takers[i].Candidates = append(takers[i].Candidates, site)
	}
	duty := duties([]*Shard{s})
	for i, team := range teams {
		if lacking := MaxMembers - len(team.Candidates); lacking > 0 {
			others := slices.DeleteFunc(slices.Clone(s.Sites), func(site string) bool { return slices.Contains(team.Candidates, site) })
			team.Candidates = append(team.Candidates, idlest(s.role(i), others, duty, lacking)...)
		}
	}
}

func (s *Shard) role(team int) string {
	if team == len(s.Groups) {
		return "porter"
	}
	return "group " + strconv.Itoa(team)
}

// duties says how likely each site of some shards is to have work.
func duties(shards []*Shard) map[string]int {
	duty := map[string]int{}
	for _, shard := range shards {
		for _, team := range shard.teams() {
			for rank, name := range team.Candidates {
				duty[name] = max(duty[name], MaxMembers-max(rank+1-team.Size, 0))
			}
		}
	}
	return duty
}

// idlest returns up to so many sites, the least duty first and then by their affinity to a role.
func idlest(role string, sites []string, duty map[string]int, most int) []string {
	ranking := rendezvous.Ranked(role, sites)
	slices.SortStableFunc(ranking, func(a, b string) int { return cmp.Compare(duty[a], duty[b]) })
	return slices.Clone(ranking[:min(most, len(ranking))])
}

// chooseRelays prefers the nodes that are least likely to have another role.
func chooseRelays(shards []*Shard) []string {
	var roster []string
	for _, shard := range shards {
		roster = append(roster, shard.Sites...)
	}
	return idlest("relay", roster, duties(shards), min(max(len(roster)/sitesPerRelay, minRelays), maxRelays))
}

func usualMembers(shards []*Shard) (members []string) {
	for _, shard := range shards {
		for _, group := range shard.Groups {
			members = append(members, group.Usual()...)
		}
	}
	return members
}

// Servers returns the usual members and porters of a region's shards, and its relays.
func Servers(fleet *topology.Topology, region string) (members, relays []string) {
	shards := divide(fleet, region)
	members = usualMembers(shards)
	for _, shard := range shards {
		members = append(members, shard.Porters.Usual()...)
	}
	return members, chooseRelays(shards)
}

// Kept returns the nodes of other regions that this one should stay connected to. Few connections
// carry all queries between regions, so they stay open and out of slow start.
func (l *Layout) Kept() (kept []string) {
	if !slices.Contains(l.Relays, l.Self) {
		return nil
	}
	for _, region := range l.Fleet.Regions {
		if region.Name == l.Region {
			continue
		}
		for _, shard := range l.Shards(region.Name) {
			for _, group := range shard.Groups {
				members := rendezvous.Ranked(l.Self, group.Usual())
				kept = append(kept, members[:min(keptMembers, len(members))]...)
			}
		}
	}
	return kept
}

// watched deals the usual members of the next region out to those of this one. The regions form a
// ring, so the time of any reaches all.
func (l *Layout) watched() (watched []string) {
	distinct := func(region string) []string {
		return slices.Compact(slices.Sorted(slices.Values(usualMembers(l.Shards(region)))))
	}
	own := distinct(l.Region)
	place := slices.Index(own, l.Self)
	if place < 0 {
		return nil
	}
	regions := l.Fleet.Regions
	first := slices.IndexFunc(regions, func(region topology.Region) bool { return region.Name == l.Region })
	for step := 1; step < len(regions); step++ {
		if members := distinct(regions[(first+step)%len(regions)].Name); len(members) > 0 {
			for i := place; i < len(members); i += len(own) {
				watched = append(watched, members[i])
			}
			break
		}
	}
	return watched
}
