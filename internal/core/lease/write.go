package lease

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Unrecorded is the detail of an UNKNOWN for a repeat of which the cell has no receipt, and never will.
const Unrecorded = "an earlier attempt may have applied"

// provenNew reports whether the sequence numbers of a write show that it has never been applied,
// so that it needs no receipt to tell.
func (s *State) provenNew(operation *wire.Operation) bool {
	mutations := operation.GetWrite().GetMutations()
	return len(mutations) > 0 && !slices.ContainsFunc(mutations, func(m *wire.Mutation) bool {
		r := s.leased(operation, m.Key, m.Fence)
		return r == nil || m.Sequence <= r.sequence
	})
}

func checkMutations(h *home, mutations []*wire.Mutation) error {
	if len(mutations) > limits.BatchRecords {
		return fmt.Errorf("the batch has %d records; the limit is %d", len(mutations), limits.BatchRecords)
	}
	size := 0
	var named map[string]struct{}
	if len(mutations) > 1 {
		named = make(map[string]struct{}, len(mutations))
	}
	for i, m := range mutations {
		if err := limits.Value(m.Value); err != nil {
			return err
		}
		// The first key is the one that gave the home.
		if i > 0 {
			named[mutations[i-1].Key] = struct{}{}
			if err := checkLaterKey(h, m.Key, named); err != nil {
				return err
			}
		}
		size += len(m.Value)
	}
	if size > limits.BatchBytes {
		return fmt.Errorf("the batch has %d bytes of values; the limit is %d", size, limits.BatchBytes)
	}
	return nil
}

func checkLaterKey(h *home, key string, earlier map[string]struct{}) error {
	name, err := limits.Home(key)
	if err != nil {
		return err
	}
	if name != h.Name {
		return fmt.Errorf("the batch spans the homes %q and %q", h.Name, name)
	}
	if _, twice := earlier[key]; twice {
		return fmt.Errorf("the batch names %q twice", key)
	}
	return nil
}

func (s *State) write(operation *wire.Operation, h *home, mutations []*wire.Mutation) *wire.Result {
	if err := checkMutations(h, mutations); err != nil {
		return failure(wire.Code_INVALID, "%v", err)
	}
	var few [4]*record
	records := few[:0]
	var refusal *wire.Result
	var dependent *wire.Mutation
	repeat := operation.Retry && !slices.ContainsFunc(mutations, func(m *wire.Mutation) bool { return m.Sequence != 0 })
	for _, m := range mutations {
		r := s.leased(operation, m.Key, m.Fence)
		// Another session's sequence would turn the owner's writes into repeats, and pass for its own delete.
		foreign := r != nil && m.Sequence != 0 && operation.Session != 0 && SessionID(operation.Session) != r.owner.id && s.has(ownSequences)
		if foreign {
			r = nil
		}
		records = append(records, r)
		switch {
		case foreign:
			refusal = failure(wire.Code_INVALID, "a write to %q with a sequence needs its owner's session", m.Key)
		case r == nil && m.Sequence == 0 && !operation.Retry && s.records.find(m.Key) == nil:
			refusal = failure(wire.Code_NOT_FOUND, "no record %q", m.Key)
		case r == nil:
			refusal = fenced(operation, m.Key, m.Fence)
		case m.Sequence != 0 && m.Sequence <= r.sequence:
			repeat = true
		case m.After > r.sequence:
			return &wire.Result{Code: wire.Code_EARLY}
		case m.Depends && r.refused != 0 && m.After <= r.refused:
			dependent = m
		}
	}
	if repeat && refusal.GetCode() != wire.Code_UNKNOWN {
		refusal = failure(wire.Code_UNKNOWN, Unrecorded)
	}

	s.written.Versions = append(s.written.Versions[:0], make([]uint64, len(mutations))...)
	versions := s.written.Versions
	for i, r := range records {
		if r == nil {
			continue
		}
		m := mutations[i]
		versions[i] = r.version
		if refusal == nil && m.ExpectedVersion != nil && *m.ExpectedVersion != r.version {
			refusal = failure(wire.Code_VERSION_MISMATCH, "%q is at version %d, not %d", m.Key, r.version, *m.ExpectedVersion)
			refusal.Versions = versions
		}
	}
	if refusal == nil {
		refusal = s.refuseExcess(h, mutations)
	}
	if refusal == nil {
		refusal = s.refuseGrowth(mutations)
	}
	if refusal == nil && dependent == nil {
		if refusal = s.refuseAliases(h, mutations); refusal.GetCode() == wire.Code_STALE_TICKET {
			return refusal
		}
	}
	if refusal == nil && dependent != nil {
		refusal = failure(wire.Code_CANCELLED, "the write to %q comes after one that was refused", dependent.Key)
		if dependent.Negotiable {
			refusal.Code = wire.Code_AFTER_REFUSAL
			return refusal
		}
	}
	// A write that is refused uses up its sequence numbers too: it can then never apply, and the
	// writes behind it need not wait.
	for i, r := range records {
		if sequence := mutations[i].Sequence; r != nil && sequence > r.sequence {
			if r.unwritten() {
				s.noteFirstWrite(r)
			}
			if r.sequence = sequence; refusal != nil && s.has(dependentWrites) {
				r.refused = sequence
			}
			s.unsaved.record(r)
		}
	}
	if refusal != nil {
		return refusal
	}

	s.events.beginBatch()
	for i, r := range records {
		versions[i] = r.version + 1
		if m := mutations[i]; m.Delete {
			s.delete(r, m.Sequence == 0)
		} else {
			s.put(r, m)
		}
	}
	s.events.endBatch()
	return &s.written
}

func (s *State) put(r *record, m *wire.Mutation) {
	r.version++
	s.confirm(r)
	s.accept(r)
	if m.Expiry != nil {
		s.setExpiry(r, expiryOf(m.Expiry))
	}
	if m.Aliases != nil {
		s.setAliases(r, changed(r.aliases(), m.Aliases))
	}
	s.setValue(r, m.Value)
	s.emit(wire.Event_PUT, r, m.Value)
}

// delete removes a record. If controllers are queued for it, the first gets it afresh.
func (s *State) delete(r *record, tellOwner bool) {
	r.version++
	s.emit(wire.Event_DELETE, r, nil)
	if r.naming == aliased {
		s.setAliases(r, nil)
	}
	if tellOwner {
		s.revoked(r.owner.session, r)
	}
	s.turnAway(r, s.has(cleanDeletes), func(w waiter) bool { return w.existing })
	if len(r.queue) == 0 {
		s.regather(r, func() { s.remove(r) })
		return
	}
	s.clearValue(r)
	if !s.has(cleanDeletes) {
		s.vacate(r, false)
		return
	}
	s.regather(r, func() {
		s.setBundle(r, "")
		s.reindex(r, func() { r.edit().pool, r.edit().origin = "", "" })
		s.vacate(r, false)
	})
}
