package lease

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A revert's step says of each record what its plan saw and what it wants. The cell keeps no part of the plan, only the
// loans, and a record that is as wanted is not written again. So any step may be repeated, or be the last.

func (s *State) revert(h *home, step *wire.Revert) *wire.Result {
	if err := checkRevert(h, step); err != nil {
		return failure(wire.Code_INVALID, "%v", err)
	}
	if refusal := refuseTickets(h, step); refusal != nil {
		return refusal
	}
	result, number := &wire.Result{}, loan(s.nextFence())
	for _, unit := range step.Units {
		lent := s.lentOf(unit)
		outcome := &wire.Reverted{}
		if step.Action != wire.Revert_RETURN {
			outcome = s.revertUnit(h, unit, step.Action, number)
		}
		failed := outcome.Outcome == wire.Reverted_CHANGED || outcome.Outcome == wire.Reverted_NO_ROOM || outcome.Outcome == wire.Reverted_ALIAS_TAKEN
		if failed || step.Action == wire.Revert_RETURN || step.Action == wire.Revert_APPLY && outcome.Outcome == wire.Reverted_DONE {
			for _, r := range lent {
				s.endLoan(r)
			}
		}
		result.Reverted = append(result.Reverted, outcome)
		s.tellLabels()
		s.records.share()
	}
	return result
}

func checkRevert(h *home, step *wire.Revert) error {
	named, size := map[string]struct{}{}, 0
	for _, unit := range step.Units {
		for _, reversal := range unit.Records {
			wanted := reversal.Wanted
			err := errors.Join(
				checkLaterKey(h, reversal.Key, named), limits.Value(wanted.GetValue()), checkExpiry(wanted.GetExpiry()), limits.Aliases(wanted.GetAliases()),
				limits.Name("bundle", wanted.GetBundle()), limits.Name("pool", wanted.GetPool()),
			)
			if err != nil {
				return err
			}
			writes := step.Action == wire.Revert_APPLY || step.Action == wire.Revert_APPLY_PART
			if writes && wanted != nil && !keepsValue(reversal) && xxhash.Sum64(wanted.Value) != wanted.Digest {
				return fmt.Errorf("the value for %q does not have its digest", reversal.Key)
			}
			named[reversal.Key] = struct{}{}
			size += len(wanted.GetValue())
		}
	}
	if len(named) > limits.RevertRecords || size > limits.BatchBytes {
		return fmt.Errorf("the step has %d records and %d bytes of values; the limits are %d and %d", len(named), size, limits.RevertRecords, limits.BatchBytes)
	}
	return nil
}

// keepsValue reports whether a reversal has no need of its value.
func keepsValue(reversal *wire.Reversal) bool {
	return reversal.Seen != nil && reversal.Wanted != nil && reversal.Seen.Digest == reversal.Wanted.Digest
}

// lentOf lists the lots that are lent for a unit. It comes before any delete, which takes a record out of its lot.
func (s *State) lentOf(unit *wire.Revert_Unit) (lent []*record) {
	listed := map[lotName]bool{}
	for _, reversal := range unit.Records {
		for _, r := range [...]*record{s.records.find(reversal.Key), s.mateFor(reversal)} {
			if r != nil && r.loan != 0 && !listed[r.lotName()] {
				listed[r.lotName()] = true
				lent = append(lent, s.heldLot(r)...)
			}
		}
	}
	return lent
}

// mateFor finds the record that one which is made again will stay with, or nil.
func (s *State) mateFor(reversal *wire.Reversal) *record {
	wanted := reversal.Wanted
	if wanted.GetMate() == "" || wanted.Bundle == "" || limits.HomeOf(wanted.Mate) != limits.HomeOf(reversal.Key) {
		return nil
	}
	if mate := s.records.find(wanted.Mate); mate != nil && mate.bundle == wanted.Bundle {
		return mate
	}
	return nil
}

func (s *State) revertUnit(h *home, unit *wire.Revert_Unit, action wire.Revert_Action, number loan) *wire.Reverted {
	var due []*wire.Reversal
	for _, reversal := range unit.Records {
		switch r := s.records.find(reversal.Key); {
		case r != nil && r.naming == pointing, !s.isAsSeen(r, reversal.Seen) && !s.isAsWanted(r, reversal.Wanted):
			return &wire.Reverted{Outcome: wire.Reverted_CHANGED, Detail: reversal.Key}
		case s.needsChange(r, reversal):
			due = append(due, reversal)
		case r != nil && r.loan != 0:
			// An earlier part has changed it, and it is to stay until the last.
			s.borrow(r, number)
		}
	}
	if unclaimed := checkGains(due); unclaimed != nil {
		return unclaimed
	}
	ready := true
	for _, reversal := range due {
		if r := cmp.Or(s.records.find(reversal.Key), s.mateFor(reversal)); r != nil && !s.borrow(r, number) {
			ready = false
		}
	}
	switch {
	case len(due) == 0:
		return &wire.Reverted{Outcome: wire.Reverted_DONE}
	case !ready:
		return &wire.Reverted{Outcome: wire.Reverted_WAITING}
	case action == wire.Revert_BORROW:
		return &wire.Reverted{Outcome: wire.Reverted_READY}
	}
	if refusal := s.refuseReversals(h, due); refusal != nil {
		return &wire.Reverted{Outcome: wire.Reverted_NO_ROOM, Detail: refusal.Detail}
	}
	s.reverse(h, due)
	return &wire.Reverted{Outcome: wire.Reverted_DONE}
}

// isAsSeen reads the value only after a change of owner. That may hide a delete and as many writes as the record had before.
func (s *State) isAsSeen(r *record, seen *wire.Reversal_Seen) bool {
	if r == nil || seen == nil {
		return r == nil && seen == nil
	}
	return r.version == seen.Version && (r.fence == Fence(seen.Fence) || xxhash.Sum64(s.value(r)) == seen.Digest)
}

func (s *State) isAsWanted(r *record, wanted *wire.Reversal_Wanted) bool {
	if r == nil || wanted == nil {
		return r == nil && wanted == nil
	}
	return r.hasTermsOf(wanted) && xxhash.Sum64(s.value(r)) == wanted.Digest
}

// hasTermsOf compares what a write sets beside the value.
func (r *record) hasTermsOf(wanted *wire.Reversal_Wanted) bool {
	return r.expiry == expiryOf(wanted.Expiry) && slices.Equal(r.aliases(), wanted.Aliases)
}

// needsChange is for a record that is as seen or as wanted.
func (s *State) needsChange(r *record, reversal *wire.Reversal) bool {
	switch {
	case r == nil || reversal.Wanted == nil:
		return (r == nil) != (reversal.Wanted == nil)
	case keepsValue(reversal):
		return !r.hasTermsOf(reversal.Wanted)
	}
	return s.isAsSeen(r, reversal.Seen)
}

// refuseReversals applies the limits that writes and creations have.
func (s *State) refuseReversals(h *home, due []*wire.Reversal) *wire.Result {
	var mutations []*wire.Mutation
	created, labels := 0, map[string]int{}
	for _, reversal := range due {
		wanted := reversal.Wanted
		if !keepsValue(reversal) {
			mutations = append(mutations, &wire.Mutation{Key: reversal.Key, Value: wanted.GetValue(), Delete: wanted == nil})
		}
		if r := s.records.find(reversal.Key); r == nil {
			created++
			labels[wanted.Bundle]++
		} else if wanted == nil {
			labels[r.bundle]--
		}
	}
	for _, reversal := range due {
		mate := s.mateFor(reversal)
		if mate == nil || labels[mate.bundle] <= 0 {
			continue
		}
		if len(s.lotOf(mate))+labels[mate.bundle] > limits.BundleRecords {
			return failure(wire.Code_FULL, "bundle %q would have more than %d records, which is the limit", mate.bundle, limits.BundleRecords)
		}
		delete(labels, mate.bundle)
	}
	if created > 0 && s.records.len()+created > maxRecords {
		return failure(wire.Code_FULL, "the cell has %d records, which is the limit", maxRecords)
	}
	if refusal := s.refuseRecord(); refusal != nil && created > 0 {
		return refusal
	}
	return cmp.Or(s.refuseExcess(h, mutations), s.refuseGrowth(mutations))
}

// reverse makes a unit's changes in one batch. The deletes come last, since the last of a lot's leases to end passes the rest on.
func (s *State) reverse(h *home, due []*wire.Reversal) {
	var deleted []*record
	var made []*wire.Reversal
	s.events.beginBatch()
	for _, reversal := range due {
		switch r, wanted := s.records.find(reversal.Key), reversal.Wanted; {
		case wanted == nil:
			deleted = append(deleted, r)
		case r == nil:
			made = append(made, reversal)
			s.recreate(h, reversal)
		case keepsValue(reversal):
			s.rewrite(r, s.value(r), wanted)
		default:
			s.rewrite(r, wanted.Value, wanted)
		}
	}
	for _, r := range deleted {
		s.delete(r, false)
	}
	s.events.endBatch()
	s.returnToDeleters(made)
	s.effort += len(due) * dealtRecordEffort
}

// rewrite is put for a record in whose lease nobody believes.
func (s *State) rewrite(r *record, value []byte, wanted *wire.Reversal_Wanted) {
	r.version++
	s.setExpiry(r, expiryOf(wanted.Expiry))
	s.setAliases(r, wanted.Aliases)
	s.setValue(r, value)
	s.emit(wire.Event_PUT, r, value)
}

// recreate makes a deleted record again, with no owner. It joins the lot of its mate, or else waits for its pool.
func (s *State) recreate(h *home, reversal *wire.Reversal) {
	wanted, mate := reversal.Wanted, s.mateFor(reversal)
	r := s.create(h, reversal.Key)
	s.setBundle(r, wanted.Bundle)
	s.reindex(r, func() {
		r.fence = s.nextFence()
		t := r.edit()
		if mate == nil {
			t.pool, t.origin, r.orphan = strings.Clone(wanted.Pool), strings.Clone(wanted.Origin), wanted.Pool != ""
			if wanted.Bundle != "" {
				t.lastOwner = SessionID(wanted.Lot)
			}
			return
		}
		t.pool, t.origin, t.lastOwner, t.next = mate.pool, mate.origin, mate.lotName().holder, mate.next
		r.orphan, r.gathering = mate.orphan, mate.gathering || mate.held()
	})
	s.rewrite(r, wanted.Value, wanted)
	s.emit(wire.Event_OWNER, r, nil)
}

// returnToDeleters grants the records that have been made again, and that wait for their pool, to those who last held them.
func (s *State) returnToDeleters(made []*wire.Reversal) {
	for _, reversal := range made {
		r, owner := s.records.find(reversal.Key), reversal.Wanted.Owner
		if !r.orphan || owner == "" {
			continue
		}
		lot := r.unownedLot()
		i := slices.IndexFunc(s.attached, func(c *session) bool {
			return c.name == owner && c.Controller.Pool == r.pool && !c.Draining && s.mayHold(c, lot...)
		})
		if i < 0 || slices.ContainsFunc(lot, awaited) {
			continue
		}
		for _, mate := range lot {
			s.pass(mate, claim{session: s.attached[i]})
		}
		s.arrived(lot)
		s.markPlanned(lot)
	}
}
