package standby

import "example.com/kestrel/internal/core/group"

// Supply is how many members have room for each cell by their current plans, and how much.
type Supply map[group.ID]struct{ Heirs, Room int }

// Add counts a member.
func (s Supply) Add(member *Member) {
	for cell, capacity := range member.Current {
		if free := capacity - member.Inherited[cell]; free > 0 {
			sum := s[cell]
			sum.Heirs++
			sum.Room += free
			s[cell] = sum
		}
	}
}

func supplyOf(seats []*seat) Supply {
	supply := Supply{}
	for _, s := range seats {
		supply.Add(&s.Member)
	}
	return supply
}
