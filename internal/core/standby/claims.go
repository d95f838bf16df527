package standby

import (
	"cmp"
	"hash/crc32"
	"math"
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
	// weight is the lots' size if they are this region's share, and otherwise zero.
	weight int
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
		kept, lacking := d.account(open)
		for i, lots := range slices.Concat(kept, lacking) {
			turn := int64(math.MinInt64)
			if i >= len(kept) {
				turn = d.turn(rivals)
			}
			heirs := slices.DeleteFunc(slices.Clone(open), func(s *seat) bool {
				return s.free() < lots.Size || !s.mayHold(lots.Keys) || lots.Expected && slices.Contains(d.Silent, s.Session)
			})
			if len(heirs) > 0 && lots.Size > 0 && lots.Count > 0 {
				claims = append(claims, claim{Lots: lots, cell: d.Cell, heirs: heirs, turn: turn})
			}
		}
	}
	urgency := func(a, b claim) int { return cmp.Or(falseFirst(a.Expected, b.Expected), falseFirst(a.Held, b.Held)) }
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Or(urgency(a, b), cmp.Compare(a.turn, b.turn)) })
	room := freeRoom(open)
	for i, c := range claims {
		// What the region has no room left for is left to rivals, if it fits one.
		if room -= c.Size * c.Count; room >= 0 || c.Size > largest {
			claims[i].weight = c.Size
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Or(urgency(a, b), b.weight-a.weight) })
	return claims
}

// account returns the expected lots for which this region is to keep the room that it offers, and the lots that
// have none anywhere. Where regions provide for the same lot, only the one with the lowest draw keeps its room.
func (d Demand) account(open []*seat) (kept, lacking []Lots) {
	if !slices.ContainsFunc(d.Waiting, func(lots Lots) bool { return lots.Expected }) {
		return nil, d.Waiting
	}
	offers := slices.Clone(d.Rivals)
	for _, s := range open {
		if room := s.Current[d.Cell] - s.Inherited[d.Cell]; room > 0 && !slices.Contains(d.Silent, s.Session) {
			offers = append(offers, Offer{Region: d.Planner, Room: room})
		}
	}
	slices.SortStableFunc(offers, func(a, b Offer) int { return cmp.Compare(d.draw(a.Region), d.draw(b.Region)) })
	for _, lots := range slices.SortedStableFunc(slices.Values(d.Waiting), func(a, b Lots) int { return b.Size - a.Size }) {
		own := lots
		own.Count = 0
		for i := 0; i < len(offers) && lots.Expected && lots.Size > 0; i++ {
			provided := min(lots.Count, offers[i].Room/lots.Size)
			lots.Count, offers[i].Room = lots.Count-provided, offers[i].Room-provided*lots.Size
			if offers[i].Region == d.Planner {
				own.Count += provided
			}
		}
		kept, lacking = append(kept, own), append(lacking, lots)
	}
	return kept, lacking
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
