package lease

import (
	"container/heap"
	"math"
	"time"

	"example.com/kestrel/internal/wire"
)

// Every replica times the records that have an expiry, so a new leader carries on where the old one was. A timer starts when
// its replica has applied the entry, which is after any caller has sent it, or when the replica has loaded the record.
// It is read on the same monotonic clock. So it can only run late, and no date has a say.

const (
	never = time.Duration(math.MaxInt64)
	// undated stands for a moment that the next SetTime gives. The time that the state has may be from before the entry came.
	undated = never
	// idleRetry is when a record that has been found due is looked at again, in case its delete was lost or passed over.
	idleRetry = time.Second
	// idleTimerBytes is what a timer takes with its places in the map and the heap.
	idleTimerBytes = 96
)

type idleTimer struct {
	record *record
	// writtenAt and leftAt are when the record was last written, and when it last lost its owner.
	writtenAt, leftAt time.Duration
	// lookAt orders the heap. It is no later than the record is due, so a write need not move the timer.
	lookAt time.Duration
	place  int32
	// owned and parked are as the record was last seen.
	owned, parked, listed bool
}

// due is when the record expires, and why.
func (t *idleTimer) due() (at time.Duration, cause wire.Idle) {
	at = never
	if seconds := t.record.expiry.unwritten; seconds > 0 && !t.parked && t.writtenAt != undated {
		at, cause = t.writtenAt+time.Duration(seconds)*time.Second, wire.Idle_UNWRITTEN
	}
	if seconds := t.record.expiry.unowned; seconds > 0 && !t.parked && !t.owned && t.leftAt != undated {
		if unownedAt := t.leftAt + time.Duration(seconds)*time.Second; unownedAt < at {
			return unownedAt, wire.Idle_UNOWNED
		}
	}
	return at, cause
}

// idleTimers is local, and nothing in the replicated state depends on it.
type idleTimers struct {
	of     map[*record]*idleTimer
	byLook idleHeap
	// undated lists those that await their time.
	undated []*idleTimer
}

// restart follows a write.
func (timers *idleTimers) restart(r *record) {
	t := timers.of[r]
	if t == nil {
		if t = (&idleTimer{record: r, lookAt: never}); timers.of == nil {
			timers.of = map[*record]*idleTimer{}
		}
		timers.of[r] = t
		heap.Push(&timers.byLook, t)
	}
	t.writtenAt, t.leftAt, t.owned, t.parked = undated, undated, r.countsAsOwned(), r.parked != nil
	timers.date(t)
}

// countsAsOwned reports whether a record has an owner, or has been released and waits for the rest of its lot.
func (r *record) countsAsOwned() bool { return r.owner.session != nil || r.gathering }

// follow comes after any change to who holds a record. One that has been parked may have been served elsewhere meanwhile.
func (timers *idleTimers) follow(r *record) {
	switch t := timers.of[r]; {
	case t.parked != (r.parked != nil):
		timers.restart(r)
	case t.owned != r.countsAsOwned():
		t.owned, t.leftAt = !t.owned, undated
		timers.date(t)
	}
}

func (timers *idleTimers) date(t *idleTimer) {
	if !t.listed {
		t.listed, timers.undated = true, append(timers.undated, t)
	}
}

func (timers *idleTimers) stop(r *record) {
	t := timers.of[r]
	heap.Remove(&timers.byLook, int(t.place))
	t.record = nil
	if delete(timers.of, r); len(timers.of) == 0 {
		*timers = idleTimers{}
	}
}

func (timers *idleTimers) lookAt(t *idleTimer, at time.Duration) {
	t.lookAt = at
	heap.Fix(&timers.byLook, int(t.place))
}

// SetTime gives the reading of a monotonic clock, which was taken after all the entries so far had been applied.
func (s *State) SetTime(now time.Duration) {
	timers := &s.idleTimers
	for _, t := range timers.undated {
		if t.record == nil {
			continue
		}
		t.writtenAt, t.leftAt, t.listed = min(t.writtenAt, now), min(t.leftAt, now), false
		if due, _ := t.due(); due < t.lookAt {
			timers.lookAt(t, due)
		}
	}
	clear(timers.undated)
	if timers.undated = timers.undated[:0]; cap(timers.undated) > DealRecords {
		timers.undated = nil
	}
}

// NextIdle is a time before which no record is due.
func (s *State) NextIdle() time.Duration {
	if len(s.idleTimers.byLook) == 0 {
		return never
	}
	return s.idleTimers.byLook[0].lookAt
}

// TakeIdle looks at about so many timers, and returns the records that are due, each with those of its bundle that are.
// It changes only the timers. The leader proposes the result.
func (s *State) TakeIdle(now time.Duration, most int) (due []*wire.IdleRecord) {
	timers := &s.idleTimers
	for looked := 0; looked < most && s.NextIdle() <= now; {
		first := timers.byLook[0]
		if at, _ := first.due(); at > now {
			timers.lookAt(first, at)
			looked++
			continue
		}
		for _, r := range first.record.mates() {
			t := timers.of[r]
			if looked++; t == nil || t.lookAt > now {
				continue
			}
			if at, cause := t.due(); at <= now {
				timers.lookAt(t, now+idleRetry)
				if r.mayExpire() {
					due = append(due, &wire.IdleRecord{Key: r.key, Version: r.version, Fence: uint64(r.fence), Cause: cause})
				}
			}
		}
	}
	return due
}

// idleHeap implements heap.Interface.
type idleHeap []*idleTimer

func (h idleHeap) Len() int           { return len(h) }
func (h idleHeap) Less(i, j int) bool { return h[i].lookAt < h[j].lookAt }

func (h idleHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = int32(i), int32(j)
}

func (h *idleHeap) Push(timer any) {
	t := timer.(*idleTimer)
	t.place, *h = int32(len(*h)), append(*h, t)
}

func (h *idleHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
