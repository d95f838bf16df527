package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// owedLots has the labelled records by the acquires to which they owe their lease, origin or place. A cancel names only
// one record of a lot, which an heir may have deleted or released by the time that it comes.
//
// Most acquires have one record, which is in first. Any others are in more.
type owedLots struct {
	first map[uint64]slot
	more  map[uint64][]slot
}

func newOwedLots() owedLots { return owedLots{map[uint64]slot{}, map[uint64][]slot{}} }

// of lists an acquire's records in no order.
func (o owedLots) of(acquire uint64) []slot {
	first, found := o.first[acquire]
	if !found {
		return nil
	}
	return append([]slot{first}, o.more[acquire]...)
}

// mayBeInLot reports whether a record has a label, or had one when it got a grant that is still provisional.
func (r *record) mayBeInLot() bool {
	return r.bundle != "" || slices.ContainsFunc(r.pending.GetGrants(), func(g *wire.Provisional) bool { return g.FirstFence != 0 })
}

func (o owedLots) add(r *record) {
	if !r.mayBeInLot() || r.parked != nil {
		return
	}
	for acquire := range r.acquires() {
		if first, found := o.first[acquire]; !found {
			o.first[acquire] = r.slot
		} else if first != r.slot && !slices.Contains(o.more[acquire], r.slot) {
			o.more[acquire] = append(o.more[acquire], r.slot)
		}
	}
}

func (o owedLots) remove(r *record) {
	if !r.mayBeInLot() {
		return
	}
	for acquire := range r.acquires() {
		more := o.more[acquire]
		switch first, found := o.first[acquire]; {
		case !found:
		case first != r.slot:
			more = slices.DeleteFunc(more, func(i slot) bool { return i == r.slot })
		case len(more) > 0:
			o.first[acquire], more = more[len(more)-1], more[:len(more)-1]
		default:
			delete(o.first, acquire)
		}
		if len(more) > 0 {
			o.more[acquire] = more
		} else {
			delete(o.more, acquire)
		}
	}
}

// touchedBy lists in key order the records of a home that an acquire of r may have changed. That record may be nil.
func (s *State) touchedBy(acquire uint64, h *home, r *record) []*record {
	records := map[*record]struct{}{}
	if s.has(cancelsFindLots) {
		for _, i := range s.owedLots.of(acquire) {
			records[s.records.at(i)] = struct{}{}
		}
	}
	if r != nil {
		for _, mate := range r.mates() {
			records[mate] = struct{}{}
		}
	}
	return slices.DeleteFunc(inKeyOrder(records), func(each *record) bool { return each.home != h })
}
