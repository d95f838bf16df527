package permit

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// A permit counts from its touch's sending, so that no delay on the way buys time. A replica knows two bounds on
// that by its own clock, and takes the earlier.

// save says that the entries with touches up to an index were logged by a time.
type save struct {
	index uint64
	at    time.Duration
}

// sending says that a node had sent its touches up to a number by a time.
type sending struct {
	holder, number uint64
	by             time.Duration
}

// byAnchor dates the touch at a log index by an earlier one that it names.
// If that was logged at 0 s and sent 3 s earlier, this one left by 3.1 s, even if it comes at 8 s.
func (r *Register) byAnchor(index uint64, touch *wire.Touch_Session, loggedAt time.Duration) time.Duration {
	for len(r.saves) > 0 && r.now-r.saves[0].at > anchorLasts+Longest {
		r.saves = r.saves[1:]
	}
	if n := len(r.saves); n > 0 && r.saves[n-1].at >= loggedAt {
		r.saves[n-1].index = index
	} else {
		r.saves = append(r.saves, save{index, loggedAt})
	}
	i, _ := slices.BinarySearchFunc(r.saves, touch.After, func(s save, index uint64) int { return cmp.Compare(s.index, index) })
	if touch.After == 0 || i == len(r.saves) {
		return loggedAt
	}
	return min(loggedAt, r.saves[i].at+withDrift(milliseconds(touch.AfterMs)))
}

// byNumber dates a touch that is repeated or overtaken. A node that hears no answer sends the same one again.
// If that is saved at 3 s and once more at 9 s, it still left by 3 s.
func (e *entry) byNumber(touch *wire.Touch, sentBy time.Duration) time.Duration {
	e.sendings = slices.DeleteFunc(e.sendings, func(s sending) bool { return sentBy-s.by > Longest })
	for _, s := range e.sendings {
		if s.holder == touch.Holder && s.number >= touch.Number {
			sentBy = min(sentBy, s.by)
		}
	}
	e.sendings = append(e.sendings, sending{touch.Holder, touch.Number, sentBy})
	return sentBy
}
