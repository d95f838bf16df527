package lease

import (
	"slices"
	"strings"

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
	// sequence is that of the lease's last write.
	sequence uint64
	// written is the value if it has changed since the table was last told, and otherwise nil.
	written []byte

	// The fields below decide where the record is indexed; change them only inside reindex.

	// owner may have ended, and the record is then as good as unowned until it is settled.
	owner claim
	queue []claim
	// parked holds the owner and the queue instead while the home is not served.
	parked *parkedClaims
	bundle string
	pool   string
	origin string
	// position is the record's place in its owner's stream.
	position  uint64
	successor SessionID

	quiet, repeated, inherited, recalled, orphan bool

	unsaved, removed bool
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

func (r *record) held() bool { return r.owner.session != nil && !r.owner.ended }

func (r *record) displaced() bool { return r.origin != "" && r.held() && r.owner.name != r.origin }

// create adds an empty, unowned record.
func (s *State) create(h *home, key string) *record {
	r := &record{valueKey: valuePrefix + key, home: h}
	r.key = r.valueKey[len(valuePrefix):]
	s.records[r.key] = r
	s.ordered.ReplaceOrInsert(r)
	h.Records++
	return r
}

func (s *State) remove(r *record) {
	s.unlink(r)
	s.setBundle(r, "")
	delete(s.records, r.key)
	r.removed = true
	s.ordered.Delete(r)
	r.home.Records--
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
	if value, found := s.preloaded.values[r]; found {
		return value
	}
	value, found := s.table.Get(r.valueKey)
	if !found {
		panic("lease: a written record has no value")
	}
	return value
}

// setValue keeps a value out of the table until the next checkpoint, which a later one may overtake.
func (s *State) setValue(r *record, value []byte) {
	delete(s.preloaded.values, r)
	if r.written = value; value == nil {
		r.written = []byte{}
	}
	s.unsaved.record(r)
}

func (s *State) setBundle(r *record, bundle string) {
	bundles := r.home.bundles
	if r.bundle != "" {
		bundles[r.bundle] = slices.DeleteFunc(bundles[r.bundle], func(mate *record) bool { return mate == r })
		if len(bundles[r.bundle]) == 0 {
			delete(bundles, r.bundle)
		}
	}
	if r.bundle = strings.Clone(bundle); bundle != "" {
		i, _ := slices.BinarySearchFunc(bundles[bundle], r.key, func(mate *record, key string) int { return strings.Compare(mate.key, key) })
		bundles[r.bundle] = slices.Insert(bundles[bundle], i, r)
	}
}

// reindex makes a change to who holds or awaits a record, and keeps every index in step.
func (s *State) reindex(r *record, change func()) {
	s.unlink(r)
	change()
	s.link(r)
	s.unsaved.record(r)
}

func (s *State) link(r *record) {
	if r.parked != nil {
		return
	}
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
	if r.displaced() {
		if s.displaced[r.origin] == nil {
			s.displaced[r.origin] = byKey()
		}
		s.displaced[r.origin].ReplaceOrInsert(r)
	}
}

func (s *State) unlink(r *record) {
	if r.parked != nil {
		return
	}
	if owner := r.owner.session; owner != nil {
		owner.records.Delete(r)
		owner.count(r, -1)
	}
	for _, waiter := range r.queue {
		delete(waiter.waits, r)
	}
	if p := s.pools[r.pool]; p != nil {
		if r.orphan {
			p.orphans.Delete(r)
		}
		if p.records--; p.records == 0 {
			delete(s.pools, r.pool)
		}
	}
	if r.origin == "" {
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

// grant starts a new lease.
func (s *State) grant(r *record, to claim, how way) {
	s.reindex(r, func() {
		r.owner, r.fence, r.sequence = to, s.nextFence(), 0
		r.quiet, r.inherited = how == acquired, how == inherited
		r.repeated, r.recalled, r.orphan, r.successor = false, false, false, 0
		r.position = s.nextPosition(to.session, !r.quiet)
		if how == inherited {
			return
		}
		if to.Controller.Pool != "" {
			r.pool = to.Controller.Pool
		}
		if r.origin = ""; to.Controller.Failback {
			r.origin = to.name
		}
	})
	s.emit(wire.Event_OWNER, r, nil)
}

// vacate ends the lease. The record goes to the first in the queue, or else waits for an heir if
// toPool is set and it has a pool, or else is free.
func (s *State) vacate(r *record, toPool bool) {
	if len(r.queue) > 0 {
		next := r.queue[0]
		s.reindex(r, func() { r.queue = slices.Delete(r.queue, 0, 1) })
		s.grant(r, next, passed)
		return
	}
	s.reindex(r, func() {
		r.owner, r.recalled, r.inherited, r.successor = claim{}, false, false, 0
		if r.orphan = toPool && r.pool != ""; !r.orphan {
			r.pool, r.origin = "", ""
		}
	})
	s.emit(wire.Event_OWNER, r, nil)
}

// settle ends the lease of a record whose owner has ended.
func (s *State) settle(r *record) {
	if r.owner.session != nil && r.owner.ended {
		s.vacate(r, true)
	}
}

// recall asks the owner to release, by repeating the grant in its stream.
func (s *State) recall(r *record, successor SessionID) {
	if r.recalled {
		return
	}
	s.reindex(r, func() {
		r.recalled, r.quiet, r.successor = true, false, successor
		r.position = s.nextPosition(r.owner.session, true)
	})
}

func (s *State) describeGrant(r *record) *wire.Grant {
	return &wire.Grant{
		Key: r.key, Fence: uint64(r.fence), Value: s.value(r), Version: r.version, Bundle: r.bundle,
		Acquire: r.owner.acquire, Recalled: r.recalled, Repeated: r.repeated,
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
