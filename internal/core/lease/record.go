package lease

import (
	"cmp"

	"example.com/kestrel/internal/wire"
)

// record is all of a record but its value. It takes 128 bytes, and in the calm has three pointers for the collector to follow.
// What is rare, or alike in many records, belongs in its traits.
//
// The owner, the queue, the labels, the position and the flags decide where it is indexed. Change them only inside reindex.
type record struct {
	key string
	*traits
	// owner may have ended, and the record is then as good as unowned until it is settled.
	owner  claim
	bundle string

	version uint64
	fence   Fence
	// sequence is that of the lease's last write, and refused that of the last which did not apply.
	sequence, refused uint64
	// position is the record's place in its owner's stream.
	position uint64
	// acquired is the acquire that gave the record its origin, once that lease has ended.
	acquired uint64
	slot     slot
	// size is that of the value.
	size uint32
	// kept says where the value is in memory, if it is.
	kept keptValue

	quiet, repeated, inherited, recalled, orphan bool
	// gathering says that the record has been released, and waits for the rest of its bundle.
	gathering bool
	// together says that the lease began in one step with others of its bundle.
	together bool
	// addressed says that the lease came by a handoff to its owner's name.
	addressed bool
	// provisional says that the last acquire has not been accepted, and that the record was free before. See copyPending.
	provisional bool

	// withdrawn says that the owner has been told that its lease is over, and may yet believe in it.
	withdrawn bool

	unsaved, removed bool
}

type claim struct {
	*session
	acquire uint64
}

// pool is what a cell knows of the records of one pool.
type pool struct {
	records int
	orphans *recordIndex
}

func (r *record) held() bool { return r.owner.session != nil && !r.owner.ended }

func (r *record) displaced() bool {
	return r.origin != "" && (r.orphan || r.held() && r.owner.origin != r.origin)
}

// originAcquire is the acquire that last decided the record's pool and origin, or zero.
func (r *record) originAcquire() uint64 { return cmp.Or(r.owner.acquire, r.acquired) }

// reindex makes a change to who holds or awaits a record, and keeps every index in step.
func (s *State) reindex(r *record, change func()) {
	s.touchLabels(r)
	s.unlink(r)
	change()
	s.link(r)
	s.unsaved.record(r)
}

func (s *State) link(r *record) {
	if r.expiry.set() {
		s.idleTimers.follow(r)
	}
	if r.parked != nil {
		return
	}
	if r.loan != 0 {
		s.lent.ReplaceOrInsert(r)
	}
	s.owedLots.add(r)
	if owner := r.owner.session; owner != nil {
		owner.records.ReplaceOrInsert(r)
		owner.count(r, 1)
		if owner.ended {
			s.sweptTo = min(s.sweptTo, r.key)
		}
	}
	for _, waiter := range r.queue {
		waiter.waits[r] = struct{}{}
	}
	if r.pool != "" {
		p := s.pools[r.pool]
		if p == nil {
			p = &pool{orphans: s.records.byKey()}
			s.pools[r.pool] = p
		}
		p.records++
		if r.orphan {
			p.orphans.ReplaceOrInsert(r)
		}
	}
	if r.contested() {
		s.contested.ReplaceOrInsert(r)
	}
	if r.displaced() {
		if s.displaced[r.origin] == nil {
			s.displaced[r.origin] = s.records.byFence()
		}
		s.displaced[r.origin].ReplaceOrInsert(r)
	}
}

func (s *State) unlink(r *record) {
	if r.parked != nil {
		return
	}
	if r.loan != 0 {
		s.lent.Delete(r)
	}
	s.owedLots.remove(r)
	if owner := r.owner.session; owner != nil {
		owner.records.Delete(r)
		owner.count(r, -1)
	}
	for _, waiter := range r.queue {
		delete(waiter.waits, r)
	}
	if r.contested() {
		s.contested.Delete(r)
	}
	if p := s.pools[r.pool]; p != nil {
		if r.orphan {
			p.orphans.Delete(r)
		}
		if p.records--; p.records == 0 {
			delete(s.pools, r.pool)
		}
	}
	if r.origin == "" || !r.orphan && (r.owner.session == nil || r.owner.origin == r.origin) {
		return
	}
	if displaced := s.displaced[r.origin]; displaced != nil {
		if displaced.Delete(r); displaced.Len() == 0 {
			delete(s.displaced, r.origin)
		}
	}
}

// How a session came by a record.
type way uint8

const (
	// acquired is a grant that the acquire's own result carries.
	acquired way = iota
	// passed is a grant from the queue or by a handoff.
	passed
	inherited
)

// grant starts a new lease, and tells the watchers.
func (s *State) grant(r *record, to claim, how way) {
	s.startLease(r, to, how)
	s.tellUnheeded(r)
	s.emit(wire.Event_OWNER, r, nil)
}

func (s *State) startLease(r *record, to claim, how way) {
	s.closeGrant(r)
	s.reindex(r, func() {
		// A failover and the failback after it leave the record owed to the same acquire.
		if s.disown(r); to.acquire != 0 || how == passed && to.origin != r.origin {
			r.commit()
			r.acquired, r.provisional = 0, to.acquire != 0 && r.pool == "" && s.has(undoneAcquires)
		}
		s.notePlaced(r, to.session)
		r.owner, r.fence, r.sequence, r.refused, r.edit().lastOwner = to, s.nextFence(), 0, 0, 0
		r.quiet, r.inherited = how == acquired, how == inherited
		r.repeated, r.orphan, r.gathering, r.edit().next, r.edit().takenFrom = false, false, false, succession{}, 0
		r.position = s.nextPosition(to.session, !r.quiet)
		// An heir has the record's pool already, unless it is a successor that was chosen by name.
		r.edit().formerPool = nil
		if to.Controller.Pool != "" && (how != inherited || s.has(successorsPool)) {
			if how != acquired && r.pool != to.Controller.Pool && s.has(declinesReturn) && !s.has(provisionalGrants) {
				r.edit().formerPool = new(r.pool)
			}
			r.edit().pool = to.Controller.Pool
		}
		if how == inherited {
			return
		}
		if r.edit().origin = ""; to.Controller.Failback {
			r.edit().origin = to.origin
		}
	})
}

// disown clears the owner of a record that is being reindexed, and keeps what must be known of it.
func (s *State) disown(r *record) {
	s.noteLeaving(r)
	if r.owner.session != nil && s.has(undoneAcquires) {
		if r.origin != "" || r.provisional {
			r.acquired = r.originAcquire()
		}
		if r.bundle != "" {
			r.edit().lastOwner = r.owner.id
		}
	}
	r.owner, r.recalled, r.inherited, r.together, r.edit().loan = claim{}, false, false, false, 0
	r.edit().unanswered, r.withdrawn, r.addressed, r.edit().unheard = 0, false, false, nil
	r.edit().balanced = false
}

// vacate ends the lease. The record goes to the first in the queue, or else waits for an heir if
// toPool is set and it has a pool, or else is free.
func (s *State) vacate(r *record, toPool bool) {
	s.regather(r, func() {
		if toPool {
			defer s.stayWith(r, s.rejoin(r))
		}
		if !awaited(r) {
			s.leaveUnowned(r, toPool)
			return
		}
		pooled := toPool && r.pool != ""
		s.pass(r, s.inTurn(r)[0].claim)
		if !s.has(provisionalGrants) {
			s.passedToWaiter070(r, pooled)
		} else if !pooled {
			s.wouldBeFree(r, !toPool)
		}
		s.heedRequests(r)
	})
}

// leaveUnowned is vacate without regard to the queue.
func (s *State) leaveUnowned(r *record, toPool bool) {
	// A lease that has expired, or was given back unused, may yet be cancelled.
	s.closeGrant(r)
	undoable := toPool && r.hasPending() && s.has(fullCancels)
	// Watches hear once that a lease has ended, however the record moves on from there.
	owned := r.owner.session != nil
	s.reindex(r, func() {
		s.disown(r)
		r.edit().formerPool = nil
		if r.orphan, r.gathering, r.edit().next = toPool && r.pool != "", false, (succession{}); !r.orphan {
			if r.edit().pool, r.edit().origin = "", ""; !undoable {
				r.acquired = 0
				r.commit()
			}
			s.notePlaced(r, nil)
		}
	})
	if owned {
		s.emit(wire.Event_OWNER, r, nil)
	}
}

// settle ends the lease of a record whose owner has ended, and those of its bundle.
func (s *State) settle(r *record) {
	switch {
	case r.owner.session == nil || !r.owner.ended:
	case !s.has(bundleLots) || r.bundle == "" && r.next.to == 0:
		s.vacate(r, true)
	case s.has(provisionalGrants):
		s.giveUp(s.heldLot(r))
	default:
		s.giveUpEnded(s.heldLot(r))
	}
}

func (s *State) describeGrant(r *record) *wire.Grant { return r.grantWith(s.value(r)) }

func (r *record) grantWith(value []byte) *wire.Grant {
	return &wire.Grant{
		Key: r.key, Fence: uint64(r.fence), Value: value, Version: r.version, Bundle: r.bundle,
		Acquire: r.owner.acquire, Recalled: r.recalled, Repeated: r.repeated, Epoch: r.home.Epoch, Unheard: r.isUnheard(),
		AwaitsRenewal: r.handedBy() != 0, Balanced: r.balanced, Aliases: r.aliases(),
	}
}

func (r *record) ownerName() string {
	switch {
	case r.held():
		return r.owner.name
	case r.parked != nil && r.parked.owner.GetController() != nil:
		return fullName(r.parked.owner.Controller)
	}
	return ""
}

// ownerAddress is that of the owner that ownerName names.
func (r *record) ownerAddress() string {
	switch {
	case r.held():
		return r.owner.address
	case r.parked != nil:
		return r.parked.owner.GetController().GetAddress()
	}
	return ""
}
