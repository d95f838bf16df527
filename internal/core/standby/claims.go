package standby

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
)

// claim is lots of one cell, and the members that could take one.
type claim struct {
	Lots
	cell  group.ID
	heirs []*seat
	turn  int64
	// ceded says that the region has no room left at this turn, and that another may have.
	ceded bool
}

func (m Member) mayHold(keys []string) bool {
	return len(m.Prefixes) == 0 || !slices.ContainsFunc(keys, func(key string) bool {
		return !slices.ContainsFunc(m.Prefixes, func(prefix string) bool { return limits.Covers(prefix, key) })
	})
}

// claimsOn lists the lots that fit some member, in the order in which they get room: by urgency, and then
// the largest first of those that are this region's share.
func claimsOn(open []*seat, demands []Demand) (claims []claim) {
	rivals, largest := map[string]bool{}, 0
	for _, d := range demands {
		for region, capacity := range d.Rivals {
			if len(d.Waiting) > 0 {
				rivals[region], largest = true, max(largest, capacity)
			}
		}
	}
	for _, d := range demands {
		for _, lots := range d.Waiting {
			heirs := slices.DeleteFunc(slices.Clone(open), func(s *seat) bool {
				return s.free() < lots.Size || !s.mayHold(lots.Keys) || lots.Expected && slices.Contains(d.Silent, s.Session)
			})
			if len(heirs) > 0 && lots.Size > 0 {
				claims = append(claims, claim{Lots: lots, cell: d.Cell, heirs: heirs, turn: d.turn(rivals)})
			}
		}
	}
	urgency := func(a, b claim) int { return cmp.Or(falseFirst(a.Expected, b.Expected), falseFirst(a.Held, b.Held)) }
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Or(urgency(a, b), cmp.Compare(a.turn, b.turn)) })
	room := freeRoom(open)
	for i, c := range claims {
		claims[i].ceded = room <= 0 && c.Size <= largest
		room -= c.Size * c.Count
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Or(urgency(a, b), falseFirst(a.ceded, b.ceded), b.Size-a.Size) })
	return claims
}

// turn orders the cells for the planning region: first those for which it has drawn a lower number than
// any rival, by the widest margin. Two regions thus go through the cells in opposite orders, and meet
// on one only when all are served.
func (d Demand) turn(rivals map[string]bool) int64 {
	draw := func(region string) int64 {
		return int64(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(region))), uint64(d.Cell)).Uint64() >> 2)
	}
	lowest := int64(1 << 62)
	for region := range rivals {
		lowest = min(lowest, draw(region))
	}
	return draw(d.Planner) - lowest
}
