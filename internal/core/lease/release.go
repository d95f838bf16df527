package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// succession says where a recalled record goes once it is released, if not to its queue or pool.
type succession struct {
	to SessionID
	// inherits makes the successor an heir, and handed puts it before the queue.
	inherits, handed bool
	// by is the session that handed the record over, if by a bare name that fits another session too.
	by SessionID
	// balances says that a rebalance has chosen the successor.
	balances bool
}

// leased returns the record if the caller holds it under the fence.
func (s *State) leased(operation *wire.Operation, key string, fence uint64) *record {
	if r := s.records.find(key); r != nil && r.held() && !r.withdrawn && !r.loan.given() && r.fence == Fence(fence) && r.owner.Identity == operation.Identity {
		return r
	}
	return nil
}

// fenced refuses an operation, unless an attempt that left no receipt here may have applied.
func fenced(operation *wire.Operation, key string, fence uint64) *wire.Result {
	if operation.Retry {
		return fencedRetry()
	}
	return failure(wire.Code_FENCED, "%q is not held by the caller under fence %d", key, fence)
}

func fencedRetry() *wire.Result { return failure(wire.Code_UNKNOWN, "fenced") }

func (s *State) release(operation *wire.Operation, release *wire.Release) *wire.Result {
	r := s.leased(operation, release.Key, release.Fence)
	if r == nil || release.OwnerOnly && r.owner.id != SessionID(operation.Session) {
		return fenced(operation, release.Key, release.Fence)
	}
	owner, lot, result := r.owner.session, s.heldLot(r), &wire.Result{}
	byOwner := owner.id == SessionID(operation.Session)
	if release.To != "" {
		target := s.addressee(release, lot)
		if target == nil {
			return failure(wire.Code_NO_TARGET, "no controller named %q%s can take %q", release.To, s.inRealmWords(), r.key)
		}
		result.Owner = target.name
		next := succession{to: target.id, handed: true}
		if s.ambiguous(release.To, target, lot) {
			next.by = owner.id
		}
		for _, mate := range slices.Concat(lot, r.gathered(owner.id)) {
			mate.edit().next = next
			s.unsaved.record(mate)
		}
	}
	if release.Unseen && byOwner && s.grantAgain(matching(lot, func(mate *record) bool {
		return mate == r || slices.Contains(release.BundleFences, uint64(mate.fence))
	})) {
		return result
	}
	s.hear(r)
	if release.Declined && r.owner.acquire == 0 {
		s.decline(r, release.BundleFences)
	}
	if release.ToPool && r.together && r.sequence == 0 {
		// A client gives back the grants that it cannot use one by one.
		s.recall(r, succession{})
	}
	if release.NoReturn && release.ToPool && byOwner && s.has(finalReleases) {
		s.forgoReturn(owner, slices.Concat(lot, r.gathered(owner.id)))
	}
	// A record that nobody asks for any more would return to its owner, who has no more use for it.
	unasked := s.has(finalReleases) && !release.ToPool && r.next.to == owner.id && !slices.ContainsFunc(slices.Concat(lot, r.gathered(owner.id)), requested)
	if release.To == "" && (!r.recalled || unasked) && len(release.BundleFences) == 0 {
		alone := s.has(finalReleases) && !release.ToPool && !r.recalled && len(r.queue) == 0
		if s.has(releasesLeaveBundles) && !release.ToPool && !r.recalled && r.bundle != "" {
			s.setBundle(r, "")
		}
		if s.vacate(r, release.ToPool); alone {
			// It would count against the label's limit for ever.
			s.setBundle(r, "")
		}
	} else {
		// Only the owner knows that it has stopped believing in the other leases.
		leaving := slices.DeleteFunc(slices.Clone(lot), func(mate *record) bool {
			return mate != r && (!byOwner || !slices.Contains(release.BundleFences, uint64(mate.fence)))
		})
		if release.To != "" && len(leaving) < len(lot) {
			for _, mate := range lot {
				if !slices.Contains(leaving, mate) {
					s.recallOne(mate, mate.next)
				}
			}
		}
		s.releaseUnlessLent(leaving)
	}
	// An owner that did not ask for this would go on believing in its lease.
	if !byOwner {
		s.notify(owner, &wire.Grant{Kind: wire.Grant_REVOKED, Key: r.key, Fence: release.Fence})
	}
	return result
}

// forgoReturn keeps a lot that a request has recalled from going back to its owner, should that give up.
func (s *State) forgoReturn(owner *session, lot []*record) {
	lot = matching(lot, func(r *record) bool { return r.next.to == owner.id })
	var next succession
	if len(lot) > 0 && owner.Draining && s.has(finalReleases) {
		// The drain has passed it over, since it was recalled already.
		next = s.newPlan(anyone).bequeath(owner, lot)
	}
	for _, r := range lot {
		s.reindex(r, func() {
			// Failback is not for what its owner has given up unasked.
			if r.edit().next = next; r.origin == owner.origin && !owner.Draining && s.has(finalReleases) {
				r.edit().origin = ""
			}
		})
	}
}

// grantAgain gives an owner new leases of records that were pushed to it, and whose grants a move of
// their home has kept from it. It could not tell their repeats from those of leases that it has ended.
func (s *State) grantAgain(lot []*record) (granted bool) {
	if slices.ContainsFunc(lot, func(r *record) bool { return !r.repeated || r.recalled || r.owner.acquire != 0 || r.sequence > 0 }) {
		return false
	}
	for _, r := range lot {
		s.offerAgain(r)
	}
	s.arrived(lot)
	return true
}

// returnsToOwner reports whether only a request has recalled a record, which its owner gets back if that gives up.
func (s *State) returnsToOwner(r *record) bool {
	owner := r.lastOwner
	if r.owner.session != nil {
		owner = r.owner.id
	}
	return s.has(harmlessRequests) && r.next.to != 0 && r.next.to == owner && !r.next.handed
}

func requested(r *record) bool {
	return slices.ContainsFunc(r.queue, func(w waiter) bool { return w.recall })
}

// passOn gives records that move as one to whoever has asked for them all, or to their successor,
// or to their queues and pool.
func (s *State) passOn(lot []*record) {
	if slices.ContainsFunc(lot, (*record).rejoins) {
		s.passApart(lot)
		return
	}
	successor := s.sessions[lot[0].next.to]
	if successor != nil && !s.mayHold(successor, lot...) {
		successor = nil
	}
	// A request that has given up must have no effect, so those who could only wait go on waiting.
	returns := successor != nil && s.returnsToOwner(lot[0]) && !slices.ContainsFunc(lot, requested)
	skipsQueue := returns || successor != nil && s.heirComesFirst(lot)
	if !skipsQueue && s.passToWaiter(lot) {
		return
	}
	next, together := lot[0].next, s.holdsTogether(lot)
	for _, r := range lot {
		switch {
		case successor == nil && together && r.pool != "":
			s.leaveUnowned(r, true)
		case successor == nil || awaited(r) && !next.handed && !together && !skipsQueue:
			s.vacate(r, true)
		case next.inherits:
			s.inherit(r, successor)
		default:
			s.pass(r, claim{session: successor})
			r.addressed = next.handed && s.has(addressedGrants)
		}
		if next.balances && successor != nil && r.owner.session == successor {
			s.reindex(r, func() { r.edit().balanced = true })
		}
	}
	s.arrived(lot)
}

func (s *State) revoke(operation *wire.Operation, revoke *wire.Revoke) *wire.Result {
	r := s.records.find(revoke.Key)
	switch {
	case operation.Retry:
		// An earlier attempt may have ended one lease, and this one must not end the next.
		return failure(wire.Code_UNKNOWN, "an earlier attempt may have applied")
	case r == nil:
		return failure(wire.Code_NOT_FOUND, "no record %q", revoke.Key)
	case !r.held():
		return &wire.Result{}
	}
	owner := r.owner.session
	if revoke.Force {
		s.declineStray(r)
		s.rejectUnheard(r, func(mate *record) bool { return !mate.held() })
		s.takeFrom(owner, r)
		s.notePlanned(r, wire.Episode_REVOKE)
		s.revoked(owner, r)
		s.vacate(r, true)
	} else {
		s.takeFrom(owner, s.leavingLot(r)...)
		s.recall(r, succession{})
	}
	return &wire.Result{Owner: owner.name}
}

// takeFrom closes every way by which revoked records would return to their owner: failback, and the end of a
// request that was withdrawn. It may still inherit them, after every other heir.
func (s *State) takeFrom(owner *session, records ...*record) {
	if !s.has(finalRevokes) {
		return
	}
	for _, r := range records {
		s.reindex(r, func() {
			if r.edit().takenFrom = owner.id; r.origin == owner.origin {
				r.edit().origin = ""
			}
			if r.next.to == owner.id {
				r.edit().next = succession{}
			}
		})
	}
}

// revokedFrom reports whether some of a lot has been taken from a session.
func revokedFrom(c *session, lot ...*record) bool {
	return slices.ContainsFunc(lot, func(r *record) bool { return r.takenFrom == c.id })
}

// revoked tells a session that its lease of a record, or its place in the queue, is about to end.
func (s *State) revoked(c *session, r *record) {
	s.notify(c, &wire.Grant{Kind: wire.Grant_REVOKED, Key: r.key, Fence: uint64(r.fence)})
}

// recall asks the owner to release a record with its bundle.
func (s *State) recall(r *record, next succession) {
	if r.recalled {
		return
	}
	for _, mate := range s.heldLot(r) {
		s.recallOne(mate, next)
	}
}

// recallOne repeats the grant in the owner's stream, which is how a recall reaches it.
func (s *State) recallOne(r *record, next succession) {
	if r.recalled {
		return
	}
	s.reindex(r, func() {
		r.recalled, r.quiet, r.edit().next = true, false, next
		r.position = s.nextPosition(r.owner.session, true)
	})
}
