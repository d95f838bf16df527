package lease

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/wire"
)

// owedLots has the labelled records by the acquires to which they owe their lease, origin or place. A cancel names only
// one record of a lot, which an heir may have deleted or released by the time that it comes.
type owedLots map[uint64]map[*record]struct{}

// mayBeInLot reports whether a record has a label, or had one when it got a grant that is still provisional.
func (r *record) mayBeInLot() bool {
	return r.bundle != "" || slices.ContainsFunc(r.pending.GetGrants(), func(g *wire.Provisional) bool { return g.FirstFence != 0 })
}

func (o owedLots) add(r *record) {
	if !r.mayBeInLot() || r.parked != nil {
		return
	}
	for acquire := range r.acquires() {
		if o[acquire] == nil {
			o[acquire] = map[*record]struct{}{}
		}
		o[acquire][r] = struct{}{}
	}
}

func (o owedLots) remove(r *record) {
	if !r.mayBeInLot() {
		return
	}
	for acquire := range r.acquires() {
		if delete(o[acquire], r); len(o[acquire]) == 0 {
			delete(o, acquire)
		}
	}
}

// touchedBy lists in key order the records of a home that an acquire of r may have changed. That record may be nil.
func (s *State) touchedBy(acquire uint64, h *home, r *record) []*record {
	records := map[*record]struct{}{}
	if s.has(cancelsFindLots) {
		maps.Copy(records, s.owedLots[acquire])
	}
	if r != nil {
		for _, mate := range r.mates() {
			records[mate] = struct{}{}
		}
	}
	return slices.DeleteFunc(inKeyOrder(records), func(each *record) bool { return each.home != h })
}
