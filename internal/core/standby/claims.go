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
		for _, offer := range d.Rivals {
			if len(d.Waiting) > 0 {
				rivals[offer.Region], largest = true, max(largest, offer.Capacity)
			}
		}
	}
	for _, d := range demands {
		for _, lots := range d.unprovided() {
			heirs := slices.DeleteFunc(slices.Clone(open), func(s *seat) bool {
				return s.free() < lots.Size || !s.mayHold(lots.Keys) || lots.Expected && slices.Contains(d.Silent, s.Session)
			})
			if len(heirs) > 0 && lots.Size > 0 && lots.Count > 0 {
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

// unprovided is what waits, less the expected lots for which regions with a lower draw have room. Of two
// regions that provide for the same lot, only one thus gives way.
func (d Demand) unprovided() []Lots {
	waiting := slices.SortedStableFunc(slices.Values(d.Waiting), func(a, b Lots) int { return b.Size - a.Size })
	for _, offer := range d.Rivals {
		for i, lots := range waiting {
			if lots.Expected && lots.Size > 0 && d.draw(offer.Region) < d.draw(d.Planner) {
				provided := min(lots.Count, offer.Room/lots.Size)
				waiting[i].Count -= provided
				offer.Room -= provided * lots.Size
			}
		}
	}
	return waiting
}

// turn orders the cells for the planning region: first those for which its draw is lower than any rival's,
// by the widest margin. Two regions thus go through the cells in opposite orders.
func (d Demand) turn(rivals map[string]bool) int64 {
	lowest := int64(drawLimit)
	for region := range rivals {
		lowest = min(lowest, d.draw(region))
	}
	return d.draw(d.Planner) - lowest
}

const drawLimit = 1 << 62

// draw is a region's random number for the cell, which every region works out alike.
func (d Demand) draw(region string) int64 {
	return int64(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(region))), uint64(d.Cell)).Uint64() % drawLimit)
}
