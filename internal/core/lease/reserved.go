package lease

import (
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/wire"
)

// maxSummed bounds the reservations behind one page, and summedEffort is the work of reading each.
const maxSummed, summedEffort = 2 * maxScanned, 8 * scannedEffort

// sweptAtOnce bounds the records of ended reservations that a new one deletes.
const sweptAtOnce = 16

// refuseOverbooking refuses to create a reservation that does not fit beside the others of its host. So none that the
// cell has checked ever needs to be taken back, and an heir can act on what it inherits.
func (s *State) refuseOverbooking(acquire *wire.Acquire) *wire.Result {
	if len(acquire.Capacities) == 0 {
		return nil
	}
	if !s.has(checkedReservations) {
		return failure(wire.Code_FULL, "the cell has yet to hear of the format that checks reservations")
	}
	prefix, wanted := reservation.Parse(acquire.Key)
	if wanted == nil || len(acquire.Create) != 1 {
		return failure(wire.Code_INVALID, "capacities are for the creation of one reservation")
	}
	others := reservation.Amounts{}
	s.ascend(prefix, "", func(r *record) bool {
		if reservation.Held(r.listedOwner(), r.pool) {
			_, amounts := reservation.Parse(r.key)
			others.Add(amounts)
		}
		return true
	})
	if name := wanted.Lacking(others, acquire.Capacities); name != "" {
		return failure(wire.Code_HELD, "the host has too little %s left", name)
	}
	return nil
}

// noteReservation follows a creation. If that is of a checked reservation, it deletes some ended ones of the same host.
func (s *State) noteReservation(acquire *wire.Acquire) {
	if len(acquire.Capacities) == 0 {
		return
	}
	// Its value does not accept the grant. A cancel then frees the host, where any other new record would pass to the pool.
	made := s.records.find(acquire.Key)
	s.reindex(made, func() { made.provisional = made.pool != "" })

	prefix, _ := reservation.Parse(acquire.Key)
	var ended []*record
	s.ascend(prefix, "", func(r *record) bool {
		unclaimed := r.owner.session == nil && r.pool == "" && !awaited(r) && !r.gathering
		if unclaimed && s.allows(acquire.Controller, r.key) {
			if _, amounts := reservation.Parse(r.key); amounts != nil {
				ended = append(ended, r)
			}
		}
		return len(ended) < sweptAtOnce
	})
	for _, r := range ended {
		s.delete(r, false)
	}
}

// listedOwner is the owner that a read names. A reservation with no owner and no pool has ended for good, and rivals take its room.
// So one that is bound for a successor or a waiter names its ended owner until the deal that passes it on.
func (r *record) listedOwner() string {
	if r.owner.session == nil || !r.owner.ended || !strings.HasPrefix(r.key, reservation.HomePrefix(r.home.Name)) {
		return r.ownerName()
	}
	wouldHold := func(w waiter) bool { return reservation.Held(w.name, "") }
	if r.next.to != 0 || slices.ContainsFunc(r.queue, wouldHold) {
		return r.owner.name
	}
	return ""
}

// sumReservations completes a page with one record for each host that has any, so that a far site needs few round trips.
// A host whose reservations span two pages is in both.
func (s *State) sumReservations(query *wire.ListQuery, answer *wire.Answer) *wire.Answer {
	var sums []reservation.Amounts
	scanned, last := 0, ""
	s.ascend(query.Prefix, query.After, func(r *record) bool {
		if answer.More = scanned == maxSummed || len(sums) == limits.ListRecords; answer.More {
			answer.Next = last
			return false
		}
		scanned, last = scanned+1, r.key
		host, amounts := reservation.Parse(r.key)
		if amounts == nil || !reservation.Held(r.listedOwner(), r.pool) {
			return true
		}
		if n := len(sums); n > 0 && answer.Records[n-1].Key == host {
			sums[n-1].Add(amounts)
			return true
		}
		sums = append(sums, amounts)
		answer.Records = append(answer.Records, &wire.Record{Key: host, Owner: r.listedOwner(), Pool: r.pool})
		return true
	})
	for i, sum := range sums {
		answer.Records[i].Key += sum.Suffix()
	}
	s.effort += scanned * summedEffort
	return answer
}
