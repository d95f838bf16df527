package lease

import (
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/wire"
)

// maxSummed bounds the reservations behind one page, and summedEffort is the work of reading each.
const maxSummed, summedEffort = 2 * maxScanned, 8 * scannedEffort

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
		if amounts == nil || !reservation.Held(r.ownerName(), r.pool) {
			return true
		}
		if n := len(sums); n > 0 && answer.Records[n-1].Key == host {
			sums[n-1].Add(amounts)
			return true
		}
		sums = append(sums, amounts)
		answer.Records = append(answer.Records, &wire.Record{Key: host, Owner: r.ownerName(), Pool: r.pool})
		return true
	})
	for i, sum := range sums {
		answer.Records[i].Key += sum.Suffix()
	}
	s.effort += scanned * summedEffort
	return answer
}
