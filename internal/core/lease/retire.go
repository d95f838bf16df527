package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// retirePool frees about a deal's worth of a pool's orphans, in whole lots. They keep their values, fences and
// labels, and wait for nobody. One that has a queue is left to the deal that is due.
func (s *State) retirePool(order *wire.RetirePool) *wire.Result {
	name := order.GetPool()
	member := slices.IndexFunc(s.attached, func(c *session) bool { return c.Controller.Pool == name })
	if member >= 0 && !order.GetForce() {
		return &wire.Result{Code: wire.Code_HELD, Owner: s.attached[member].name}
	}
	result := &wire.Result{Count: s.orphansToCome(name)}
	p := s.pools[name]
	if p == nil {
		return result
	}
	var freed []*record
	seen := map[lotName]bool{}
	p.orphans.Ascend(func(r *record) bool {
		if lot := r.lotName(); !seen[lot] {
			seen[lot] = true
			if records := r.unownedLot(); !slices.ContainsFunc(records, awaited) {
				freed = append(freed, records...)
			}
		}
		return len(freed) < DealRecords
	})
	for _, r := range freed {
		s.leaveUnowned(r, false)
		// Watchers hear of this too, unlike of other changes of the labels alone.
		s.emit(wire.Event_OWNER, r, nil)
	}
	s.effort += len(freed) * dealtRecordEffort
	result.Count += uint64(p.orphans.Len())
	return result
}

// orphansToCome counts a pool's records that no index has as orphans yet: those of ended sessions, and of homes that are on their way out.
func (s *State) orphansToCome(pool string) (count uint64) {
	for _, c := range s.ended {
		c.records.Ascend(func(r *record) bool {
			if r.pool == pool {
				count++
			}
			return true
		})
	}
	for _, h := range s.homes {
		if h.Phase != wire.HomeState_FROZEN {
			continue
		}
		for _, r := range s.recordsOf(h, maxRecords) {
			if r.pool == pool {
				count++
			}
		}
	}
	return count
}
