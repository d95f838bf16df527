package lease

import (
	"cmp"

	"github.com/google/btree"

	"example.com/kestrel/internal/wire"
)

// record is all of a record but its value.
type record struct {
	// valueKey is the value's key in the table, and key its tail.
	key, valueKey string
	home          *home
	version       uint64
	fence         Fence
	// sequence is that of the lease's last write, and refused that of the last which did not apply.
	sequence, refused uint64
	// written is the value if it has changed since the table was last told or is preloaded, and otherwise nil.
	written []byte

	// The fields below decide where the record is indexed; change them only inside reindex.

	// owner may have ended, and the record is then as good as unowned until it is settled.
	owner claim
	queue []waiter
	// parked holds the owner and the queue instead while the home is not served.
	parked *parkedClaims
	bundle string
	pool   string
	origin string
	// position is the record's place in its owner's stream.
	position uint64
	next     succession
	// lastOwner is the session that last held an unowned record of a bundle.
	lastOwner SessionID
	// takenFrom is the session from which an operator has revoked the record, until its next lease.
	takenFrom SessionID
	// acquired is the acquire that gave the record its origin, once that lease has ended.
	acquired uint64
	// before is what that acquire overwrote, while the record is provisional. It is never changed in place.
	before *wire.Before
	// formerPool is the pool out of which a pushed grant took the record, until its first write.
	formerPool *string
	// unheard is what a pushed grant overwrote, until its owner has heard of it. It is never changed in place.
	unheard *wire.Before
	// unanswered is the opening that has yet to pass the grant to the owner, or zero.
	unanswered uint64
	// episode is the one in which the record left its last owner, until it has found its place.
	episode *episode
	// relabelling marks a change of the labels that no event has told of. It is never changed in place.
	relabelling *wire.Relabelling

	quiet, repeated, inherited, recalled, orphan bool
	// gathering says that the record has been released, and waits for the rest of its bundle.
	gathering bool
	// together says that the lease began in one step with others of its bundle.
	together bool
	// addressed says that the lease came by a handoff to its owner's name.
	addressed bool
	// provisional says that nobody has written since the last acquire, whose cancel would therefore put
	// back what it overwrote. Before 0.5.0 only an empty pool was put back.
	provisional bool

	// withdrawn says that the owner has been told that its lease is over, and may yet believe in it.
	withdrawn bool

	unsaved, removed, preloaded bool
	// size is that of the value.
	size uint32
}

type claim struct {
	*session
	acquire uint64
}

type parkedClaims struct {
	owner *wire.Claim
	queue []*wire.Claim
}

// pool is what a cell knows of the records of one pool.
type pool struct {
	records int
	orphans *recordTree
}

type recordTree = btree.BTreeG[*record]

func byKey() *recordTree {
	return btree.NewG(treeDegree, func(a, b *record) bool { return a.key < b.key })
}

// byFence puts each new grant at the end, where a key would land among records that are out of cache.
// Homes that have moved here may repeat fences.
func byFence() *recordTree {
	return btree.NewG(treeDegree, func(a, b *record) bool { return a.fence < b.fence || a.fence == b.fence && a.key < b.key })
}

func (r *record) held() bool { return r.owner.session != nil && !r.owner.ended }

func (r *record) displaced() bool {
	return r.origin != "" && (r.orphan || r.held() && r.owner.origin != r.origin)
}

// originAcquire is the acquire that last decided the record's pool and origin, or zero.
func (r *record) originAcquire() uint64 { return cmp.Or(r.owner.acquire, r.acquired) }

// create adds an empty, unowned record.
func (s *State) create(h *home, key string) *record {
	r := &record{valueKey: valuePrefix + key, home: h}
	r.key = r.valueKey[len(valuePrefix):]
	s.records[r.key] = r
	s.ordered.ReplaceOrInsert(r)
	h.Records++
	h.meter(key, 1, len(key))
	s.sizes.keys += len(key)
	return r
}

func (s *State) remove(r *record) {
	s.unlink(r)
	s.setBundle(r, "")
	delete(s.records, r.key)
	r.removed = true
	r.setRelabelling(nil)
	r.noteRemoved()
	s.ordered.Delete(r)
	r.home.Records--
	r.home.meter(r.key, -1, -len(r.key))
	s.sizes.keys -= len(r.key)
	s.resize(r, 0)
	s.table.Delete(r.valueKey)
	s.table.Delete(recordPrefix + r.key)
}

func (s *State) value(r *record) []byte {
	if r.version == 0 {
		return nil
	}
	if r.written != nil {
		return r.written
	}
	value, found := s.table.Get(r.valueKey)
	if !found {
		panic("lease: a written record has no value")
	}
	return value
}

// setValue keeps a value out of the table until the next checkpoint, which a later one may overtake.
func (s *State) setValue(r *record, value []byte) {
	r.preloaded = false
	s.resize(r, len(value))
	if r.written = value; value == nil {
		r.written = []byte{}
	}
	s.unsaved.record(r)
}

// reindex makes a change to who holds or awaits a record, and keeps every index in step.
func (s *State) reindex(r *record, change func()) {
	s.touchLabels(r)
	s.unlink(r)
	change()
	s.link(r)
	s.unsaved.record(r)
}

func (s *State) link(r *record) {
	if r.parked != nil {
		return
	}
	s.owedLots.add(r)
	if owner := r.owner.session; owner != nil {
		owner.records.ReplaceOrInsert(r)
		owner.count(r, 1)
	}
	for _, waiter := range r.queue {
		waiter.waits[r] = struct{}{}
	}
	if r.pool != "" {
		p := s.pools[r.pool]
		if p == nil {
			p = &pool{orphans: byKey()}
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
			s.displaced[r.origin] = byFence()
		}
		s.displaced[r.origin].ReplaceOrInsert(r)
	}
}

func (s *State) unlink(r *record) {
	if r.parked != nil {
		return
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
	s.reindex(r, func() {
		// A failover and the failback after it leave the record owed to the same acquire.
		if s.disown(r); to.acquire != 0 || how == passed && to.origin != r.origin {
			r.commit()
			r.acquired, r.provisional = 0, to.acquire != 0 && r.pool == "" && s.has(undoneAcquires)
		}
		s.notePlaced(r, to.session)
		r.owner, r.fence, r.sequence, r.refused, r.lastOwner = to, s.nextFence(), 0, 0, 0
		r.quiet, r.inherited = how == acquired, how == inherited
		r.repeated, r.orphan, r.gathering, r.next, r.takenFrom = false, false, false, succession{}, 0
		r.position = s.nextPosition(to.session, !r.quiet)
		// An heir has the record's pool already, unless it is a successor that was chosen by name.
		r.formerPool = nil
		if to.Controller.Pool != "" && (how != inherited || s.has(successorsPool)) {
			if how != acquired && r.pool != to.Controller.Pool && s.has(declinesReturn) {
				r.formerPool = new(r.pool)
			}
			r.pool = to.Controller.Pool
		}
		if how == inherited {
			return
		}
		if r.origin = ""; to.Controller.Failback {
			r.origin = to.origin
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
			r.lastOwner = r.owner.id
		}
	}
	r.owner, r.recalled, r.inherited, r.together = claim{}, false, false, false
	r.unanswered, r.withdrawn, r.addressed, r.unheard = 0, false, false, nil
}

// vacate ends the lease. The record goes to the first in the queue, or else waits for an heir if
// toPool is set and it has a pool, or else is free.
func (s *State) vacate(r *record, toPool bool) {
	s.regather(r, func() {
		if !awaited(r) {
			s.leaveUnowned(r, toPool)
			return
		}
		toPool = toPool && r.pool != ""
		s.pass(r, s.inTurn(r)[0].claim)
		if !s.has(fullCancels) {
			r.provisional = !toPool && s.has(undoneAcquires)
		} else if !toPool {
			// Without this waiter the record would be free.
			r.before = compact(&wire.Before{Bundle: r.before.GetBundle()})
			if r.unheard != nil {
				r.unheard = &wire.Before{Bundle: r.unheard.Bundle}
			}
		}
		s.heedRequests(r)
	})
}

// leaveUnowned is vacate without regard to the queue.
func (s *State) leaveUnowned(r *record, toPool bool) {
	// A lease that has expired, or was given back unused, may yet be cancelled.
	undoable := toPool && r.provisional && s.has(fullCancels)
	// Watches hear once that a lease has ended, however the record moves on from there.
	owned := r.owner.session != nil
	s.reindex(r, func() {
		s.disown(r)
		r.formerPool = nil
		if r.orphan, r.gathering, r.next = toPool && r.pool != "", false, (succession{}); !r.orphan {
			if r.pool, r.origin = "", ""; !undoable {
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
	default:
		s.giveUpEnded(s.heldLot(r))
	}
}

func (s *State) describeGrant(r *record) *wire.Grant { return r.grantWith(s.value(r)) }

func (r *record) grantWith(value []byte) *wire.Grant {
	return &wire.Grant{
		Key: r.key, Fence: uint64(r.fence), Value: value, Version: r.version, Bundle: r.bundle,
		Acquire: r.owner.acquire, Recalled: r.recalled, Repeated: r.repeated, Epoch: r.home.Epoch, Unheard: r.unheard != nil,
		AwaitsRenewal: r.unheard.GetHandedBy() != 0,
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
