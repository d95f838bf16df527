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
