package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// A revert changes a record only once its owner has stopped believing in the lease. So it borrows the record: the lot is recalled
// as for a request, and a release then fences the owner and has no other effect until the loan ends.
//
// Until then the record counts as its owner's. So a failover, a move or a drain needs to know nothing of loans, and whatever ends
// the lease ends the loan. When a loan ends, a released record goes where it would have gone at once: back to its owner, unless
// something else has asked for it.

// loan is zero for a record that is not lent. Otherwise it is a number from the fence counter, perhaps with givenBit.
// Such numbers go on rising wherever a home moves, so a leader can tell old loans from new ones.
type loan uint64

// givenBit says that the owner has released the record.
const givenBit loan = 1 << 63

func (l loan) given() bool    { return l&givenBit != 0 }
func (l loan) number() uint64 { return uint64(l &^ givenBit) }

func (l loan) save() *wire.Loan {
	if l == 0 {
		return nil
	}
	return &wire.Loan{Number: l.number(), Given: l.given()}
}

func savedLoan(saved *wire.Loan) loan {
	if saved.GetGiven() {
		return loan(saved.Number) | givenBit
	}
	return loan(saved.GetNumber())
}

// borrow asks for a record's lot under a number, and reports whether nobody can believe in a lease of the record.
// A failover comes first, so no loan begins while records await their deal.
func (s *State) borrow(r *record, number loan) bool {
	switch {
	case r.owner.session == nil:
		return true
	case !r.held(), r.withdrawn, r.loan == 0 && len(s.ended) > 0 && s.ofEndedSessions() > 0:
		return false
	case r.loan&^givenBit == number:
		return r.loan.given()
	}
	lot, whole := s.heldLot(r), true
	next := succession{to: r.owner.id, inherits: s.inheritedLot(r, lot)}
	if i := slices.IndexFunc(lot, func(mate *record) bool { return mate.recalled }); i >= 0 {
		next = lot[i].next
	}
	for _, mate := range lot {
		s.recallOne(mate, next)
		s.setLoan(mate, number|mate.loan&givenBit)
		whole = whole && mate.loan.given()
	}
	s.effort += len(lot) * dealtRecordEffort
	return whole
}

func (s *State) setLoan(r *record, l loan) {
	if l == 0 {
		s.lent.Delete(r)
	} else if r.loan == 0 {
		s.lent.ReplaceOrInsert(r)
	}
	r.edit().loan = l
	s.unsaved.record(r)
}

// releaseUnlessLent is giveUp for a release.
func (s *State) releaseUnlessLent(leaving []*record) {
	leaving = slices.DeleteFunc(leaving, func(r *record) bool {
		if r.loan != 0 {
			s.setLoan(r, r.loan|givenBit)
		}
		return r.loan != 0
	})
	if len(leaving) > 0 {
		s.giveUp(leaving)
	}
}

// endLoan ends those of a record's lot. A lease that has yet to be released stays recalled.
func (s *State) endLoan(r *record) {
	if r.loan == 0 || r.removed {
		return
	}
	if !r.held() {
		s.setLoan(r, 0)
		return
	}
	var given []*record
	for _, mate := range s.heldLot(r) {
		if mate.loan.given() {
			given = append(given, mate)
		} else {
			s.setLoan(mate, 0)
		}
	}
	if len(given) > 0 {
		lot, before := s.leavingLot(r), Fence(s.saved.Fence)
		s.giveUp(given)
		s.markPlanned(matching(lot, func(mate *record) bool { return mate.fence > before }))
	}
	s.effort += len(given) * dealtRecordEffort
}

// markPlanned keeps new leases from passing for a failover, to which the revert itself would have to yield.
func (s *State) markPlanned(granted []*record) {
	for _, r := range granted {
		s.reindex(r, func() { r.edit().balanced = true })
	}
}

// Loans reports whether any record is lent. No loan so far has a higher number than the latest.
func (s *State) Loans() (some bool, latest uint64) { return s.lent.Len() > 0, s.saved.Fence }

// HasLoansUpTo reports whether a command that ends those would do anything.
func (s *State) HasLoansUpTo(number uint64) bool { return len(s.loansUpTo(number, 1)) > 0 }

func (s *State) loansUpTo(number uint64, most int) (found []*record) {
	s.lent.Ascend(func(r *record) bool {
		if r.loan.number() <= number {
			found = append(found, r)
		}
		return len(found) < most
	})
	return found
}

// endLoans ends a deal's worth of the loans that no step has named since a number.
func (s *State) endLoans(number uint64) {
	if number == 0 {
		return
	}
	for _, r := range s.loansUpTo(number, DealRecords) {
		s.endLoan(r)
	}
}
