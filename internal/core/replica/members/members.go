// Package members answers questions about one membership of a Raft group: who votes, in which rank, who makes a majority, and which change should come next.
//
// # Guarantees
//
// A [Set] never changes. While the voters are changing, a majority is one of the old voters and of the new, so any two meet.
// A site counts once in each, even while its seat passes between two identities (see [Twins]).
// [Set.Enough] is the recovery election's quorum, which meets every majority in a disk that has lost nothing,
// as long as only a minority of the disks is empty or has gone back.
package members

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// MaxVoters is the most that a group may desire.
const MaxVoters = 9

// Set is a membership. It is replaced, never changed.
type Set struct {
	*wire.Membership
	// VoterSites lists the sites with a vote, in rank order. FullSites leaves out any witness.
	VoterSites, FullSites []string
	Twins                 Twins
}

// New takes a membership that nobody will change.
func New(membership *wire.Membership) Set {
	m := Set{Membership: membership}
	for _, member := range m.Members {
		if m.Votes(member.Replica) {
			m.VoterSites = append(m.VoterSites, member.Site)
		}
	}
	slices.SortFunc(m.VoterSites, func(a, b string) int { return cmp.Or(m.Rank(a)-m.Rank(b), cmp.Compare(a, b)) })
	m.VoterSites = slices.Compact(m.VoterSites)
	m.FullSites = slices.DeleteFunc(slices.Clone(m.VoterSites), m.WantsWitness)
	m.Twins = m.findTwins()
	return m
}

// Site is empty for a replica that is not a member.
func (m Set) Site(replica uint64) string {
	for _, member := range m.Members {
		if member.Replica == replica {
			return member.Site
		}
	}
	return ""
}

// Votes reports whether a replica is an old voter or a new one.
func (m Set) Votes(replica uint64) bool {
	return slices.Contains(m.Voters, replica) || slices.Contains(m.Outgoing, replica)
}

// Joining reports whether a voter's change is half done. Its group still needs a majority of the
// voters before it, so it cannot yet make up for the loss of one of them.
func (m Set) Joining(replica uint64) bool {
	return len(m.Outgoing) > 0 && !slices.Contains(m.Outgoing, replica)
}

// Seat is the identity under which a site votes, the newer one if it has two, or zero.
func (m Set) Seat(site string) uint64 {
	for _, half := range m.Halves() {
		for _, replica := range half {
			if m.Site(replica) == site {
				return replica
			}
		}
	}
	return 0
}

// Halves returns the sets of voters that each need a majority.
func (m Set) Halves() [][]uint64 {
	if len(m.Outgoing) > 0 {
		return [][]uint64{m.Voters, m.Outgoing}
	}
	return [][]uint64{m.Voters}
}

// Majority reports whether the voters that count make a majority of each half.
func (m Set) Majority(counts func(replica uint64, site string) bool) bool {
	for _, half := range m.Halves() {
		if m.Count(half, counts) <= len(half)/2 {
			return false
		}
	}
	return true
}

// Count is how many of some voters count, themselves or by their twins.
func (m Set) Count(half []uint64, counts func(replica uint64, site string) bool) int {
	n := 0
	for _, replica := range half {
		if site, twin := m.Site(replica), m.Twins.other(replica); counts(replica, site) || twin != 0 && counts(twin, site) {
			n++
		}
	}
	return n
}

// Desires reports whether the group's parent wants the site to vote.
func (m Set) Desires(site string) bool {
	return slices.Contains(m.GetDesired().GetSites(), site)
}

// Names reports whether the site is, or is meant to become, a member.
func (m Set) Names(site string) bool {
	return m.Desires(site) || slices.ContainsFunc(m.Members, func(member *wire.Member) bool { return member.Site == site })
}

// Rank orders sites by how much they are preferred as leader, lowest first.
func (m Set) Rank(site string) int {
	if i := slices.Index(m.GetDesired().GetSites(), site); i >= 0 {
		return i
	}
	return len(m.GetDesired().GetSites())
}
