package lease

import (
	"maps"
	"slices"
)

// owedLots has the labelled records by the acquire to which they owe their lease or origin. A cancel names only
// one record of a lot, which an heir may have deleted or released by the time that it comes.
type owedLots map[uint64]map[*record]struct{}

func (o owedLots) add(r *record) {
	acquire := r.originAcquire()
	if acquire == 0 || r.bundle == "" || r.parked != nil {
		return
	}
	if o[acquire] == nil {
		o[acquire] = map[*record]struct{}{}
	}
	o[acquire][r] = struct{}{}
}

func (o owedLots) remove(r *record) {
	if r.bundle == "" {
		return
	}
	acquire := r.originAcquire()
	if delete(o[acquire], r); len(o[acquire]) == 0 {
		delete(o, acquire)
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
