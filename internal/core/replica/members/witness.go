package members

import (
	"math"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A set of voters has a witness only if it has six, and then only one. So each majority has three full voters, and those
// are a majority of the five. A full voter may become the witness. A witness stays one for as long as it is a member.

// IsWitness reports whether a member is a witness.
func (m Set) IsWitness(replica uint64) bool {
	return slices.ContainsFunc(m.Members, func(member *wire.Member) bool { return member.Witness && member.Replica == replica })
}

// WantsWitness reports whether a site has a witness's seat, or has none and is desired as the witness.
func (m Set) WantsWitness(site string) bool {
	if seat := m.Seat(site); seat != 0 {
		return m.IsWitness(seat)
	}
	return site == group.Witness(m.GetDesired().GetSites())
}

// witnessAmong is zero if the voters have none.
func (m Set) witnessAmong(voters []uint64) uint64 {
	if i := slices.IndexFunc(voters, m.IsWitness); i >= 0 {
		return voters[i]
	}
	return 0
}

func (m Set) full(voters []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(voters), m.IsWitness)
}

// Backed is the highest index that most full voters of each half have reached.
func (m Set) Backed(reached func(replica uint64, site string) uint64) uint64 {
	backed := uint64(math.MaxUint64)
	for _, half := range m.Halves() {
		indexes := make([]uint64, 0, MaxVoters)
		for _, replica := range half {
			if m.IsWitness(replica) {
				continue
			}
			site := m.Site(replica)
			index := reached(replica, site)
			if twin := m.Twins.other(replica); twin != 0 {
				index = max(index, reached(twin, site))
			}
			indexes = append(indexes, index)
		}
		if len(indexes) == 0 {
			return 0
		}
		slices.Sort(indexes)
		backed = min(backed, indexes[(len(indexes)-1)/2])
	}
	return backed
}

// MostFull reports whether the full voters that count are most of those in each half.
func (m Set) MostFull(counts func(site string) bool) bool {
	return m.Backed(func(_ uint64, site string) uint64 {
		if counts(site) {
			return 1
		}
		return 0
	}) > 0
}

// BenchWitness takes the vote from a witness that is silent, so that three of the five full voters will do. Any four of the
// six hold three of those, so no majority is lost. The site comes back as a learner.
//
// A witness that is desired as a full voter comes back empty, and takes a whole copy. That waits until the five are sound.
func (p Planner) BenchWitness() Swap {
	m := p.Set
	next := Swap{Voters: slices.Clone(m.Voters)}
	witness := m.witnessAmong(m.Voters)
	if witness == 0 {
		return next
	}
	site, full := m.Site(witness), m.full(m.Voters)
	misplaced := slices.Contains(group.Full(m.Desired.Sites), site)
	if p.Silent(site) || misplaced && m.Count(full, p.Sound) == len(full) {
		next.remove(witness)
	}
	return next
}
