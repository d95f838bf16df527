package lease

import "example.com/kestrel/internal/wire"

// parkedClaims hold a record's owner and queue while its home is not served. They are never changed in place.
//
// One owner's records differ only in their acquires. So those are kept apart, and the records without a queue
// share their parkedClaims, and with them their traits. A home that moves then takes little more memory than one at rest.
type parkedClaims struct {
	// owner lacks its acquire.
	owner *wire.Claim
	queue []*wire.Claim
}

// parking is the store's part in this.
type parking struct {
	parkedAcquires map[slot]uint64
	// parkedOwners has the parkedClaims without a queue that were made since the last sweep, by the encoding of their owners.
	parkedOwners map[string]*parkedClaims
}

// park keeps the queue, and what the owner points to. The owner may be nil.
func (r *record) park(owner *wire.Claim, queue []*wire.Claim) {
	p := &r.store.parking
	p.forgetAcquire(r)
	if owner.GetAcquire() != 0 {
		if p.parkedAcquires == nil {
			p.parkedAcquires = map[slot]uint64{}
		}
		p.parkedAcquires[r.slot] = owner.Acquire
	}
	owner = withAcquire(&wire.Claim{}, owner, 0)
	// An empty owner has the encoding of none.
	encoded := wire.Encode(owner)
	if len(queue) > 0 || owner != nil && len(encoded) == 0 {
		r.edit().parked = &parkedClaims{owner, queue}
		return
	}
	if p.parkedOwners == nil {
		p.parkedOwners = map[string]*parkedClaims{}
	}
	if p.parkedOwners[string(encoded)] == nil {
		p.parkedOwners[string(encoded)] = &parkedClaims{owner: owner}
	}
	r.edit().parked = p.parkedOwners[string(encoded)]
}

// unpark returns what park was given.
func (r *record) unpark() (owner *wire.Claim, queue []*wire.Claim) {
	owner, queue = r.parkedOwner(&wire.Claim{}), r.parked.queue
	r.store.forgetAcquire(r)
	r.edit().parked = nil
	return owner, queue
}

// parkedOwner writes the whole claim into a message and returns that, or returns nil for no owner.
func (r *record) parkedOwner(into *wire.Claim) *wire.Claim {
	return withAcquire(into, r.parked.owner, r.store.parkedAcquires[r.slot])
}

func withAcquire(into, owner *wire.Claim, acquire uint64) *wire.Claim {
	if owner == nil {
		return nil
	}
	*into = wire.Claim{Session: owner.Session, Acquire: acquire, Controller: owner.Controller, Identity: owner.Identity, Attachment: owner.Attachment}
	return into
}

func (p *parking) forgetAcquire(r *record) {
	if delete(p.parkedAcquires, r.slot); len(p.parkedAcquires) == 0 {
		p.parkedAcquires = nil
	}
}
