package sidecar

import (
	"errors"

	"example.com/kestrel/client"
)

// withRoom calls tell under the lock, once the program has room for the grant of a lease.
//
// A program cannot show life while it reads a line, and no deadline overtakes one. So the values of a large bundle go
// ahead of its grant, each as the program has read the last, with all other messages between them. Those leases are in ahead.
func (t *beliefs) withRoom(lease *client.Lease, tell func(ahead map[leaseName]bool)) {
	ahead := map[leaseName]bool{}
	size := valueBytes(t.untold(lease))
	if size > unreadBytes && t.valuesAhead {
		t.sending.Lock()
		defer t.sending.Unlock()
		for _, mate := range t.untold(lease) {
			value, _ := mate.Value()
			t.out.awaitBelow(unreadBytes)
			t.out.send(object{"event": "value", "key": mate.Key(), "fence": mate.Fence(), "value": notNull(value)})
			ahead[nameOf(mate)] = true
		}
	} else if size > 0 {
		t.out.awaitBelow(unreadBytes)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	tell(ahead)
}

// untold is [beliefs.strangers] for a caller without the lock.
func (t *beliefs) untold(lease *client.Lease) []*client.Lease {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.strangers(lease)
}

// strangers returns the leases that the program must be told of together with one, or none if it knows that.
func (t *beliefs) strangers(lease *client.Lease) (unknown []*client.Lease) {
	if t.leases[nameOf(lease)] != nil {
		return nil
	}
	for _, mate := range lease.Mates() {
		if t.leases[nameOf(mate)] == nil {
			unknown = append(unknown, mate)
		}
	}
	return unknown
}

func valueBytes(leases []*client.Lease) (sum int) {
	for _, lease := range leases {
		value, _ := lease.Value()
		sum += len(value)
	}
	return sum
}

// introduce tells the program of a lease and its mates in one message, unless it knows of the lease.
func (t *beliefs) introduce(lease *client.Lease, ahead map[leaseName]bool) {
	var added []*belief
	var grants []grant
	for _, mate := range t.strangers(lease) {
		b := t.add(mate)
		if state, deadline := t.stateOf(mate); state == client.Resumed {
			t.cover(deadline)
			b.told = state
		}
		granted := grantOf(mate, b.told == client.Doubt)
		if ahead[granted.leaseName] {
			granted.Value = nil
		}
		added, grants = append(added, b), append(grants, granted)
	}
	if len(grants) == 0 {
		return
	}
	t.out.send(object{"event": client.Granted, "leases": grants})
	for _, b := range added {
		t.review(b)
	}
}

// acquired returns the result of an acquire, once the program has been told of its leases.
func (t *beliefs) acquired(leases ...*client.Lease) (grants []grant) {
	for _, lease := range leases {
		t.withRoom(lease, func(ahead map[leaseName]bool) {
			// One that has ended may have been told of and forgotten.
			if !lease.Deadline().IsZero() {
				t.introduce(lease, ahead)
			}
			b := t.leases[nameOf(lease)]
			granted := grantOf(lease, b == nil || b.told != client.Resumed)
			if granted.Lost = errors.Is(lease.Err(), client.ErrLost); granted.Lost && b == nil {
				t.lost.add(&belief{lease: lease, told: client.Lost})
			}
			grants = append(grants, granted)
		})
	}
	return grants
}
