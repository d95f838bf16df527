package search

import (
	"time"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
)

// leastStandstill is above what slewing adds to the wall clock between two looks.
const leastStandstill = 100 * time.Millisecond

// standstill notices that the wall clock has run on while the machine's own stood still, as when a
// hypervisor resumes a guest and sets its date. That may be only a correction of the date, so it
// ages this node's own answers and is not passed on as the fleet's time.
type standstill struct {
	// zero is an upper bound on the date at which the machine's clock read zero.
	zero time.Time
	// lost is added to every age until all reports from before it have expired.
	lost  time.Duration
	until clock.Time
}

func (s *standstill) look() { s.observe(clock.Now(), time.Now().Round(0), clock.Now()) }

// observe takes a date that was read between two readings of the machine's clock.
func (s *standstill) observe(before clock.Time, date time.Time, after clock.Time) {
	if before > s.until {
		s.lost = 0
	}
	if gap := date.Add(-after.Sub(0)).Sub(s.zero); !s.zero.IsZero() && gap > leastStandstill {
		s.lost, s.until = min(s.lost+min(gap, handover.Window), handover.Window), after.Add(handover.Window)
	}
	s.zero = date.Add(-before.Sub(0))
}

// age adds the time that was lost, and any more that a caller's date suggests.
func (s *standstill) age(result *gossip.Result, more time.Duration) {
	s.look()
	lost := s.lost + more
	if lost == 0 {
		return
	}
	for i := range result.Rows {
		result.Rows[i].Born = result.Rows[i].Born.Add(-lost)
	}
	for i := range result.Covers {
		result.Covers[i].Cut = result.Covers[i].Cut.Add(-lost)
	}
}
