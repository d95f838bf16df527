package lease

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// waiter is a place in a record's queue, with what its acquire asked for.
type waiter struct {
	claim
	bundle                 string
	existing, recall, heir bool
	// sharesLease says that a lease which answers another acquire of the session serves this one too.
	sharesLease bool
}

// requestOf is the name of an acquire in claims, grants and cancels. Its receipt is under the operation's ID instead.
func requestOf(operation *wire.Operation) uint64 {
	return cmp.Or(operation.GetAcquire().GetRequest(), operation.Id)
}

func (s *State) acquire(operation *wire.Operation, h *home, acquire *wire.Acquire) *wire.Result {
	if acquire.KeepFence != 0 {
		return s.keepLease(operation, acquire)
	}
	if acquire.RecallFor != 0 {
		return s.recallFor(claim{s.sessions[SessionID(operation.Session)], acquire.RecallFor}, acquire.Key)
	}
	if refusal := cmp.Or(s.voided.refuse(h.Name, operation), s.refuseCopy(operation), s.checkAcquire(h, acquire)); refusal != nil {
		return refusal
	}
	c, result := s.attach(operation, acquire.Controller)
	if c == nil {
		return result
	}
	if s.has(sessionsFollowHomes) {
		result.Epoch = h.Epoch
	}
	if acquire.Unnumbered && c.left(operation) {
		result.Code, result.AskAgain, result.Detail = wire.Code_CANCELLED, true, "the session has been opened again"
		return result
	}
	if s.takeRecord(operation, h, c, result); acquire.Unnumbered && result.Grant != nil {
		r := s.records.find(acquire.Key)
		s.reindex(r, func() { r.edit().unanswered = operation.Opening })
	}
	return result
}

// takeRecord grants a record, or queues for it, and completes the result.
func (s *State) takeRecord(operation *wire.Operation, h *home, c *session, result *wire.Result) {
	acquire := operation.GetAcquire()
	mine := waiter{claim: claim{c, requestOf(operation)}, existing: acquire.Existing, recall: acquire.Recall, heir: acquire.Heir, sharesLease: acquire.SharesLease}
	if len(acquire.Create) > 0 {
		s.createWhole(h, acquire, mine.claim, result)
		s.noteReservation(acquire)
		return
	}
	r := s.records.find(acquire.Key)
	if r == nil {
		r = s.create(h, acquire.Key)
	}
	s.noteAskedMates(r)
	s.settle(r)
	switch {
	case r.owner == mine.claim:
		result.Grant = &wire.Grant{Fence: uint64(r.fence)}
	case r.held(), r.contested(), r.gathering && (mine.recall || awaited(r) || mine.inherits(r)):
		if s.has(bundleLots) {
			mine.bundle = strings.Clone(acquire.Bundle)
		}
		s.enqueue(r, mine, acquire.Queue, result)
	case mine.recall && r.bundle != "":
		s.grantLot(r.unownedLot(), mine.claim)
		result.Code = wire.Code_QUEUED
	case acquire.Queue && r.orphan && cmp.Or(acquire.Bundle, r.bundle) == r.bundle && s.takesWhole(mine, r.unownedLot()):
		s.reindex(r, func() { r.edit().queue = append(r.edit().queue, mine) })
		s.passLot(r.unownedLot(), c)
		result.Code = wire.Code_QUEUED
	default:
		s.offerLease(r, mine.claim, acquired, acquire.Bundle)
		result.Grant = &wire.Grant{Fence: uint64(r.fence)}
	}
}

// keepLease makes a lot's owner its origin, and no longer its heir, as an acquire would have.
func (s *State) keepLease(operation *wire.Operation, acquire *wire.Acquire) *wire.Result {
	r := s.leased(operation, acquire.Key, acquire.KeepFence)
	if r == nil || r.recalled || r.owner.id != SessionID(operation.Session) {
		return fenced(operation, acquire.Key, acquire.KeepFence)
	}
	s.hear(r)
	for _, mate := range s.heldLot(r) {
		s.reindex(mate, func() {
			mate.commit()
			if s.has(keptLeasesStay) {
				mate.edit().formerPool = nil
			}
			if mate.edit().origin, mate.acquired, mate.inherited = "", 0, false; mate.owner.Controller.Failback {
				mate.edit().origin = mate.owner.origin
			}
		})
	}
	return &wire.Result{Attachment: r.owner.Attachment, Newest: r.owner.Newest}
}

// recallFor makes a request of an acquire that is waiting, which keeps its label and loses no place.
func (s *State) recallFor(waiting claim, key string) *wire.Result {
	r, i := s.records.find(key), -1
	if r != nil {
		i = slices.IndexFunc(r.queue, func(w waiter) bool { return w.claim == waiting })
	}
	if i < 0 {
		return failure(wire.Code_NOT_FOUND, "that acquire is not waiting for %q", key)
	}
	result, mine := &wire.Result{Attachment: waiting.Attachment, Newest: waiting.Newest}, r.queue[i]
	mine.recall = true
	if holder := s.refusesRecall(r, mine); holder != nil {
		result.Code, result.Owner = wire.Code_HELD, holder.name
		return result
	}
	turn := s.turn(r, mine, i)
	s.reindex(r, func() { r.edit().queue = slices.Insert(slices.Delete(r.queue, i, i+1), turn, mine) })
	s.heedRequests(r)
	return result
}

// checkAcquire returns a refusal that does not depend on who holds the record, or nil.
func (s *State) checkAcquire(h *home, acquire *wire.Acquire) *wire.Result {
	if err := errors.Join(limits.Name("bundle", acquire.Bundle), checkCreation(h, acquire)); err != nil {
		return failure(wire.Code_INVALID, "%v", err)
	}
	for _, m := range acquire.Create {
		if s.records.find(m.Key) != nil {
			return failure(wire.Code_EXISTS, "%q exists already", m.Key)
		}
	}
	r, added := s.records.find(acquire.Key), max(len(acquire.Create), 1)
	switch {
	case r != nil && r.naming == pointing:
		return failure(wire.Code_INVALID, "%q is an alias, which nobody can hold: resolve it", acquire.Key)
	case r == nil && acquire.Existing:
		return failure(wire.Code_NOT_FOUND, "no record %q", acquire.Key)
	case acquire.Bundle != "" && (r == nil || r.bundle != acquire.Bundle) && !s.bundleTakes(h, acquire.Bundle, acquire.Controller, added):
		return failure(wire.Code_FULL, "bundle %q would have more than %d records, which is the limit", acquire.Bundle, limits.BundleRecords)
	case r == nil && s.records.len()+added > maxRecords:
		return failure(wire.Code_FULL, "the cell has %d records, which is the limit", maxRecords)
	case r == nil:
		return cmp.Or(s.refuseOverbooking(acquire), s.refuseCreation(h, acquire), s.refuseRecord(), s.refuseGrowth(acquire.Create), s.refuseAliases(h, acquire.Create))
	}
	return nil
}

func checkCreation(h *home, acquire *wire.Acquire) error {
	switch {
	case len(acquire.Create) == 0:
		return nil
	case acquire.Create[0].Key != acquire.Key:
		return errors.New("the acquired record is not the first that is created")
	case len(acquire.Create) > 1 && acquire.Bundle == "":
		return errors.New("records that are created together need a bundle")
	}
	return checkMutations(h, acquire.Create)
}

// createWhole makes records that have their values from the start.
func (s *State) createWhole(h *home, acquire *wire.Acquire, to claim, result *wire.Result) {
	how := acquired
	if len(acquire.Create) > 1 {
		how, result.Code = passed, wire.Code_QUEUED
	}
	s.events.beginBatch()
	defer s.events.endBatch()
	for _, m := range acquire.Create {
		r := s.create(h, m.Key)
		s.setBundle(r, acquire.Bundle)
		if s.has(createdWithValues) {
			// A watcher must not see the record before it has its value.
			s.startLease(r, to, how)
			s.put(r, m)
			s.emit(wire.Event_OWNER, r, nil)
		} else {
			s.grant(r, to, how)
			s.put(r, m)
		}
		r.together = how == passed
		s.join(r)
		if how == acquired {
			result.Grant = &wire.Grant{Fence: uint64(r.fence)}
		}
	}
}

// enqueue gives a place in the queue of a record that cannot be granted now, if it may.
func (s *State) enqueue(r *record, mine waiter, queue bool, result *wire.Result) {
	switch holder := s.refusesRecall(r, mine); {
	case slices.ContainsFunc(r.queue, func(w waiter) bool { return w.claim == mine.claim }):
		result.Code = wire.Code_QUEUED
	case !queue || r.owner.session == mine.session:
		result.Code, result.Owner, result.AskAgain = wire.Code_HELD, r.ownerName(), r.owner.session == mine.session && s.has(askingAgain)
	case holder != nil:
		result.Code, result.Owner = wire.Code_HELD, holder.name
	case s.queueFull(r, mine.session):
		result.Code, result.Detail = wire.Code_FULL, "the record's queue is at its limit"
	default:
		turn := s.turn(r, mine, len(r.queue))
		s.reindex(r, func() { r.edit().queue = slices.Insert(r.queue, turn, mine) })
		result.Code, result.Owner = wire.Code_QUEUED, r.ownerName()
		s.heedRequests(r)
	}
}

// queueFull counts sessions' first places apart from their further ones, so that no session keeps out another.
func (s *State) queueFull(r *record, c *session) bool {
	if len(r.queue) < limits.QueueLength {
		return false
	}
	if !s.has(furtherPlaces) {
		return true
	}
	waiting := map[*session]bool{}
	for _, w := range r.queue {
		waiting[w.session] = true
	}
	if waiting[c] {
		return len(r.queue)-len(waiting) >= limits.QueueLength*limits.FurtherPlaces
	}
	return len(waiting) >= limits.QueueLength
}

// turn is the place of a waiter that has so many before it. A request passes those of other pools: it would recall
// the record for them, and could not recall it from them.
func (s *State) turn(r *record, mine waiter, before int) int {
	if !s.has(requestsFirst) || !mine.recallsFrom(s.holder(r)) {
		return before
	}
	if i := slices.IndexFunc(r.queue[:before], func(w waiter) bool { return w.Controller.Pool != mine.Controller.Pool }); i >= 0 {
		return i
	}
	return before
}

// recalls reports whether the waiter may have a held record recalled.
func (w waiter) recalls(r *record) bool {
	if w.sharesLease && w.session == r.owner.session {
		return false
	}
	return w.recallsFrom(r.owner.session)
}

func (w waiter) recallsFrom(holder *session) bool {
	return w.recall && holder != nil && w.Controller.Pool != "" && w.Controller.Pool == holder.Controller.Pool
}

// holder is the session that holds a record, or has released it and still holds the rest of its lot, or nil.
func (s *State) holder(r *record) *session {
	if r.held() {
		return r.owner.session
	}
	if r.gathering && s.has(requestsFirst) {
		for _, mate := range r.mates() {
			if mate.held() && mate.owner.id == r.lastOwner {
				return mate.owner.session
			}
		}
	}
	return nil
}

// refusesRecall returns the holder from which a request may not recall a record, or nil.
func (s *State) refusesRecall(r *record, w waiter) *session {
	holder := s.holder(r)
	// A session may ask for what it has released itself.
	if !w.recall || w.recallsFrom(holder) || !r.held() && holder == w.session {
		return nil
	}
	return holder
}

// inherits reports whether the waiter is one of a record's heirs.
func (w waiter) inherits(r *record) bool { return w.heir && r.pool == w.Controller.Pool }

// heedRequests recalls a record if someone in its queue asks for that. Should they all withdraw,
// the record returns to its owner.
func (s *State) heedRequests(r *record) {
	if r.held() && slices.ContainsFunc(r.queue, func(w waiter) bool { return w.recalls(r) }) {
		s.recall(r, succession{to: r.owner.id, inherits: s.inheritedLot(r, s.heldLot(r))})
	}
}

// tellUnheeded follows a grant. A request that cannot recall the record from its new owner would wait for good,
// so its client is told to cancel it and ask again. It keeps its place until then, which an acquire may share.
func (s *State) tellUnheeded(r *record) {
	if !s.has(requestsFirst) {
		return
	}
	for _, w := range r.queue {
		if w.recall && !w.recalls(r) && w.session != r.owner.session {
			s.notify(w.session, &wire.Grant{Kind: wire.Grant_REVOKED, Key: r.key, Fence: uint64(r.fence), Acquire: w.acquire})
		}
	}
}

// dequeue takes the waiters that match out of a record's queue.
func (s *State) dequeue(r *record, match func(waiter) bool) {
	if slices.ContainsFunc(r.queue, match) {
		s.reindex(r, func() { r.edit().queue = slices.DeleteFunc(r.queue, match) })
	}
}

// turnAway is dequeue for waiters that have not asked for it, and must be told.
func (s *State) turnAway(r *record, deleted bool, match func(waiter) bool) {
	for _, w := range r.queue {
		if match(w) && deleted {
			s.notify(w.session, &wire.Grant{Kind: wire.Grant_REVOKED, Key: r.key, Fence: uint64(r.fence), Acquire: w.acquire, Deleted: true})
		} else if match(w) {
			s.revoked(w.session, r)
		}
	}
	s.dequeue(r, match)
}

// pass grants a record through a session's stream, as the answer to its place in the queue if it has one.
func (s *State) pass(r *record, to claim) {
	label := ""
	if i := slices.IndexFunc(r.queue, func(w waiter) bool { return w.session == to.session }); i >= 0 {
		w := r.queue[i]
		s.reindex(r, func() { r.edit().queue = slices.Delete(r.queue, i, i+1) })
		if to = w.claim; w.bundle != "" && w.bundle != r.bundle && s.bundleTakes(r.home, w.bundle, w.Controller, 1) {
			label = w.bundle
		}
	}
	s.offerLease(r, to, passed, label)
}
