package lease

import "example.com/kestrel/internal/wire"

// Most of what there is to say of a record is the same for thousands: its home, its pool, its origin, and that nothing rare
// is happening to it. So alike records point to one copy of that, which never changes. To change a record's traits, write
//
//	r.edit().pool = pool
//
// That gives it a copy of its own, until the operation is over and the record can share again.
// TestTraitsChangeOnlyThroughEdit finds the assignments that forget it.

const (
	// The store forgets which traits it has handed out when they are this many, and one for every recordsPerTraits.
	// Records keep theirs, and only share less for it.
	knownTraits, recordsPerTraits = 1024, 16
	// spareTraits is how many copies are kept for the next edits.
	spareTraits = 16
)

// traits is the part of a record that others may share.
type traits struct {
	likeness
	queue []waiter
	// store is that of the record. shared says that other records may point here, and listed that store.edited has the record.
	store          *recordStore
	shared, listed bool
}

// likeness is what records must agree in to share their traits.
type likeness struct {
	home   *home
	pool   string
	origin string
	next   succession
	// balanced says that the lease came by a rebalance or a revert, which must not pass for a failover.
	balanced bool
	naming   naming
	// lastOwner is the session that last held an unowned record of a bundle.
	lastOwner SessionID
	// takenFrom is the session from which an operator has revoked the record, until its next lease.
	takenFrom SessionID
	// unanswered is the opening that has yet to pass the grant to the owner, or zero.
	unanswered uint64
	// episode is the one in which the record left its last owner, until it has found its place.
	episode *episode
	// parked holds the owner and the queue instead while the home is not served.
	parked *parkedClaims
	// loan is set while a revert borrows the record from its owner.
	loan   loan
	expiry expiry

	// The fields below point to something of the record's own.

	// pending holds the grants that have not been accepted. It is never changed in place.
	pending *wire.Pending
	// Entries of formats up to 7 keep the next three instead.
	// before is what the last acquire overwrote, while the record is provisional. It is never changed in place.
	before *wire.Before
	// formerPool is the pool out of which a pushed grant took the record, until its first write.
	formerPool *string
	// unheard is what a pushed grant overwrote, until its owner has heard of it. It is never changed in place.
	unheard *wire.Before
	// relabelling marks a change of the labels that no event has told of. It is never changed in place.
	relabelling *wire.Relabelling
}

// peculiar reports whether no other record can have these traits.
func (t *traits) peculiar() bool {
	return len(t.queue) > 0 || t.parked != nil && len(t.parked.queue) > 0 || t.pending != nil || t.relabelling != nil ||
		t.before != nil || t.formerPool != nil || t.unheard != nil
}

// sharing is the store's part in this.
type sharing struct {
	known map[likeness]*traits
	// latest is what the last record came to share. Its neighbour is likely to follow.
	latest *traits
	edited []*record
	spare  []*traits
	// private counts the records that have traits of their own.
	private int
}

// edit returns traits that only this record has. The result must not be kept.
func (r *record) edit() *traits {
	if !r.listed {
		r.store.beginEdit(r)
	}
	return r.traits
}

func (s *recordStore) beginEdit(r *record) {
	if r.shared {
		s.own(r, &r.likeness)
	}
	r.listed, s.edited = true, append(s.edited, r)
}

// own gives a record traits of its own.
func (s *recordStore) own(r *record, like *likeness) {
	var t *traits
	if last := len(s.spare) - 1; last >= 0 {
		t, s.spare = s.spare[last], s.spare[:last]
	} else {
		t = &traits{store: s}
	}
	t.likeness, r.traits = *like, t
	s.private++
}

// share lets the records that have been edited share again. No assignment to traits may be under way.
func (s *recordStore) share() {
	for _, r := range s.edited {
		own := r.traits
		if own.listed = false; own.peculiar() {
			continue
		}
		r.traits = s.alike(&own.likeness)
		if s.private--; len(s.spare) < spareTraits {
			own.queue, s.spare = nil, append(s.spare, own)
		}
	}
	clear(s.edited)
	if s.edited = s.edited[:0]; cap(s.edited) > DealRecords {
		s.edited = nil
	}
}

func (s *recordStore) alike(like *likeness) *traits {
	if s.latest != nil && s.latest.likeness == *like {
		return s.latest
	}
	if s.latest = s.known[*like]; s.latest == nil {
		if s.known == nil || len(s.known) >= knownTraits+s.len()/recordsPerTraits {
			s.known = map[likeness]*traits{}
		}
		s.latest = &traits{likeness: *like, store: s, shared: true}
		s.known[*like] = s.latest
	}
	return s.latest
}
