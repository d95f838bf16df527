package cell

import (
	"time"

	"example.com/kestrel/internal/core/order"
	"example.com/kestrel/internal/wire"
)

// A loan lasts between one and two loanPeriods after the last step that named it. So a revert that is killed keeps no record from its owner for long.
const loanPeriod = 2500 * time.Millisecond

// loanWatch is the leader's part in that.
//
// Say that the latest number was 70 at 10.0 s. At 12.5 s the loans up to 70 end, and the latest number is noted again.
type loanWatch struct {
	notedAt time.Duration
	// noted is the latest number as of notedAt, and overdue the one before.
	noted, overdue uint64
	endingLoans    bool
	// revertChore says when a revert may borrow more.
	revertChore order.Chore
}

// endLoans proposes the end of the loans that are overdue, and reports whether there are any.
func (c *Cell) endLoans() bool {
	w := &c.loanWatch
	some, latest := c.state.Loans()
	if !some || w.endingLoans {
		return false
	}
	if c.now >= w.notedAt+loanPeriod {
		w.overdue, w.noted, w.notedAt = w.noted, latest, c.now
	}
	if w.overdue == 0 || !c.state.HasLoansUpTo(w.overdue) {
		w.overdue = 0
		return false
	}
	w.endingLoans = true
	c.propose(&wire.Command{EndLoans: w.overdue}, 0, func(bool) { w.endingLoans = false })
	return true
}
