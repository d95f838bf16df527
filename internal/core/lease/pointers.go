package lease

import (
	"errors"
	"slices"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// mostSkipped is how many ordinary records among a pool's numbers one pick steps over.
const mostSkipped = 1024

// aliasSteps claims, voids and deletes pointers, by the rules in aliases.go.
func (s *State) aliasSteps(h *home, steps []*wire.AliasStep) *wire.Result {
	if len(steps) > limits.BatchAliases {
		return failure(wire.Code_INVALID, "%d steps are over the limit of %d", len(steps), limits.BatchAliases)
	}
	result := &wire.Result{}
	for _, step := range steps {
		var outcome *wire.Pointed
		switch err := checkAliasStep(h, step); {
		case err != nil:
			outcome = pointed(failure(wire.Code_INVALID, "%v", err))
		case step.Kind == wire.AliasStep_CLAIM:
			outcome = s.claimAlias(h, step.Pointer, step.Dead)
		case step.Kind == wire.AliasStep_PICK:
			outcome = s.pickNumber(h, step)
		case step.Kind == wire.AliasStep_VOID:
			outcome = s.voidTicket(h, step.Pointer)
		default:
			outcome = s.deletePointer(step.Pointer)
		}
		result.Pointed = append(result.Pointed, outcome)
		s.records.share()
	}
	s.effort += len(steps) * dealtRecordEffort
	return result
}

func checkAliasStep(h *home, step *wire.AliasStep) error {
	key := step.Pointer.GetAlias()
	_, err := limits.Home(step.Pointer.GetTarget())
	switch pool := step.Numbers; step.Kind {
	case wire.AliasStep_PICK:
		key = limits.NumberAlias(pool.GetPrefix(), 0)
		err = errors.Join(err, limits.Numbers(pool.GetPrefix(), pool.GetFirst(), pool.GetLast()))
	case wire.AliasStep_VOID:
		key = step.Pointer.GetTarget()
	}
	return errors.Join(err, checkLaterKey(h, key, nil))
}

func pointed(refusal *wire.Result) *wire.Pointed {
	return &wire.Pointed{Code: int32(refusal.Code), Detail: refusal.Detail}
}

func (s *State) pointerOf(r *record) *wire.Pointer {
	return &wire.Pointer{Alias: r.key, Target: string(s.value(r)), Ticket: r.sequence}
}

func samePointer(a, b *wire.Pointer) bool {
	return a.GetTarget() == b.GetTarget() && a.GetTicket() == b.GetTicket()
}

func (s *State) claimAlias(h *home, wanted, dead *wire.Pointer) *wire.Pointed {
	r := s.records.find(wanted.Alias)
	if r != nil && r.naming != pointing {
		return pointed(failure(wire.Code_ALIAS_TAKEN, "%q is a record, and so cannot be an alias", r.key))
	}
	if r != nil {
		standing := s.pointerOf(r)
		if standing.Target == wanted.Target {
			// A delete that has been decided for the lower ticket must miss.
			r.sequence = max(r.sequence, wanted.Ticket)
			s.unsaved.record(r)
			return &wire.Pointed{}
		}
		if !samePointer(standing, dead) {
			return &wire.Pointed{Code: int32(wire.Code_ALIAS_TAKEN), Pointer: standing}
		}
	}
	value := []byte(wanted.Target)
	if refusal := s.refusePointer(h, r, &wire.Mutation{Key: wanted.Alias, Value: value}); refusal != nil {
		return pointed(refusal)
	}
	if r == nil {
		r = s.create(h, wanted.Alias)
		s.records.setNaming(r, pointing, nil)
	}
	r.version, r.fence, r.sequence = r.version+1, s.nextFence(), wanted.Ticket
	s.setValue(r, value)
	s.emit(wire.Event_PUT, r, value)
	return &wire.Pointed{}
}

// refusePointer applies the limits that any record has. The one that it replaces may be nil.
func (s *State) refusePointer(h *home, replaced *record, m *wire.Mutation) *wire.Result {
	if replaced == nil && s.records.len() >= maxRecords {
		return failure(wire.Code_FULL, "the cell has %d records, which is the limit", maxRecords)
	}
	if refusal := s.refuseRecord(); refusal != nil && replaced == nil {
		return refusal
	}
	refusal := s.refuseExcess(h, []*wire.Mutation{m})
	if refusal != nil {
		s.aliasNews.alarm = s.index
	}
	return refusal
}

func (s *State) pickNumber(h *home, step *wire.AliasStep) *wire.Pointed {
	pool := step.Numbers
	from := min(max(step.Start, pool.First), pool.Last)
	for wrapped, skipped := false, 0; skipped < mostSkipped; {
		number := s.records.numbers.firstFree(pool.Prefix, from)
		if number > pool.Last {
			if wrapped {
				break
			}
			from, wrapped = pool.First, true
			continue
		}
		picked := &wire.Pointer{Alias: limits.NumberAlias(pool.Prefix, number), Target: step.Pointer.Target, Ticket: step.Pointer.Ticket}
		if s.records.find(picked.Alias) != nil || picked.Alias == picked.Target {
			from, skipped = number+1, skipped+1
			continue
		}
		outcome := s.claimAlias(h, picked, nil)
		if outcome.Code == 0 {
			outcome.Pointer = picked
		}
		return outcome
	}
	s.aliasNews.alarm = s.index
	return pointed(failure(wire.Code_NO_NUMBER, "no number from %d to %d is free under %q", pool.First, pool.Last, pool.Prefix))
}

func (s *State) voidTicket(h *home, pointer *wire.Pointer) *wire.Pointed {
	if r := s.records.find(pointer.Target); r != nil && slices.Contains(r.aliases(), pointer.Alias) {
		return &wire.Pointed{Code: int32(wire.Code_ALIAS_TAKEN)}
	}
	h.VoidedTicket = max(h.VoidedTicket, pointer.Ticket)
	return &wire.Pointed{}
}

func (s *State) deletePointer(dead *wire.Pointer) *wire.Pointed {
	r := s.records.find(dead.Alias)
	if r == nil || r.naming != pointing || !samePointer(s.pointerOf(r), dead) {
		return &wire.Pointed{Code: int32(wire.Code_NOT_FOUND)}
	}
	s.delete(r, false)
	return &wire.Pointed{}
}
