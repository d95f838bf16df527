package lease

import (
	"slices"
	"strings"
)

// A session's records are indexed by when it got them, and their values lie on disk by key. A small burst is read ahead, so it
// is dealt session by session. A large one would cost a block of the disk for each value that way. So it is swept: deals take
// its records in the order of the cell's keys, and each block is read once.

// A sweep passes over the records of live sessions, so it needs one record in sweptShare to be part of the burst.
const sweptShare = 64

// sweeps reports whether so many records of ended sessions are dealt in the order of their keys.
func (s *State) sweeps(records int) bool {
	return s.has(sweptDeals) && s.records.len() > LargeBurst && records > DealRecords && records*sweptShare >= s.records.len()
}

// picking collects the records for one deal, and of each lot only one.
type picking struct {
	*State
	records []*record
	left    int
	seen    map[lotName]bool
}

func (s *State) beginPicking(most int) *picking {
	return &picking{s, make([]*record, 0, min(s.ofEndedSessions(), most)), most, map[lotName]bool{}}
}

// pick returns false for a record that is one too many.
func (p *picking) pick(r *record) bool {
	if p.left <= 0 {
		return false
	}
	if r.bundle == "" || !p.has(bundleLots) {
		p.records, p.left = append(p.records, r), p.left-1
	} else if name := r.lotName(); !p.seen[name] {
		// To settle one record of a lot settles all.
		p.seen[name] = true
		p.records, p.left = append(p.records, r), p.left-len(p.heldLot(r))
	}
	return true
}

// unsettled lists about so many of the records of ended sessions, each session's in key order.
func (s *State) unsettled(most int) []*record {
	p := s.beginPicking(most)
	for _, c := range s.ended {
		start := len(p.records)
		c.records.Ascend(p.pick)
		if s.has(dealsInRuns) {
			slices.SortFunc(p.records[start:], func(a, b *record) int { return strings.Compare(a.key, b.key) })
		}
	}
	return p.records
}

// sweep lists about so many of the records of ended sessions, those with the first keys.
func (s *State) sweep(most int) []*record {
	p := s.beginPicking(most)
	s.ordered.AscendGreaterOrEqual(&record{key: s.sweptTo}, func(r *record) bool {
		if r.parked != nil || r.owner.session == nil || !r.owner.ended {
			s.effort += scannedEffort
			return true
		}
		if len(p.records) == 0 {
			s.sweptTo = r.key
		}
		return p.pick(r)
	})
	return p.records
}
