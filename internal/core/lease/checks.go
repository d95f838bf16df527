package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// On a path that drops large packets an heir renews, and never hears of its grant. That takes seconds to show, too
// many for heirs to find out one after another. So once an owner is cut off, the streams of all who could follow it
// get a page as large as its grants. Waiters whom that does not reach count as cut off too, and at the same time.
// For a standby it is enough to inherit last.

const (
	// Every path carries packets of leastCheckBytes, and no ordinary one holds mostCheckBytes.
	leastCheckBytes, mostCheckBytes = 512, 2 << 10
	// So many of an owner's records stand for all.
	checkedRecords = 64
)

var checkPadding [mostCheckBytes]byte

// check is the padding that a session's stream has at a position. It is not saved, since only answers show it.
type check struct {
	position uint64
	bytes    int
	// standby says that the session is in no queue for the records, so that the cell can pass it over.
	standby bool
}

// pad fills a page that follows a position.
func (c check) pad(page *wire.Answer, after uint64) {
	if after < c.position {
		page.Padding = checkPadding[:c.bytes]
		page.ChecksStandby = c.standby
	}
}

// estate is what an owner would leave to one pool.
type estate struct {
	largest *record
	bytes   int
}

func (r *record) grantBytes() int { return len(r.key) + int(r.size) }

// WorthCheckingWaiters reports whether several sessions wait for large records of an owner, and a check would cost none of them a lease.
func (s *State) WorthCheckingWaiters(id SessionID) bool {
	owner := s.sessions[id]
	if owner == nil {
		return false
	}
	bytes := map[*session]int{}
	owner.records.Ascend(func(r *record) bool {
		for _, w := range r.queue {
			bytes[w.session] += r.grantBytes()
		}
		return true
	})
	checked := 0
	for c, awaited := range bytes {
		if c.held > 0 {
			return false
		}
		if awaited >= leastCheckBytes {
			checked++
		}
	}
	return checked > 1
}

func (s *State) checkHeirs(ids, last []uint64) {
	if len(ids) == 0 {
		return
	}
	owners, sites, estates := map[*session]bool{}, map[string]bool{}, map[string][]estate{}
	for _, id := range ids {
		if owner := s.sessions[SessionID(id)]; owner != nil {
			owners[owner], sites[owner.Controller.Site] = true, true
			for pool, left := range owner.estates() {
				estates[pool] = append(estates[pool], left)
			}
		}
	}
	for _, c := range s.attached {
		bytes := 0
		for r := range c.waits {
			if owners[r.owner.session] {
				bytes += r.grantBytes()
			}
		}
		waits := bytes >= leastCheckBytes
		// One that comes last, as any does beside such an owner, may have records whose small writes still pass.
		_, comesLast := slices.BinarySearch(last, uint64(c.id))
		if c.room() > 0 && !sites[c.Controller.Site] && !comesLast {
			for _, left := range estates[c.Controller.Pool] {
				if bytes < mostCheckBytes && s.mayHold(c, left.largest) {
					bytes += left.bytes
				}
			}
		}
		if bytes >= leastCheckBytes {
			c.check = check{s.nextPosition(c, true), min(bytes, mostCheckBytes), !waits}
		}
	}
}

func (c *session) estates() map[string]estate {
	estates, seen := map[string]estate{}, 0
	c.records.Ascend(func(r *record) bool {
		left := estates[r.pool]
		if left.largest == nil || r.size > left.largest.size {
			left.largest = r
		}
		left.bytes += r.grantBytes()
		estates[r.pool] = left
		seen++
		return seen < checkedRecords
	})
	return estates
}
