package sidecar

import (
	"slices"

	"example.com/kestrel/client"
)

// A lease goes back once every call that it has answered is withdrawn, and no call is running that it or a mate may yet answer.

// noteCall comes before a session's call, which names a key or none. noteAnswer must follow.
func (t *beliefs) noteCall(key string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asking[key]++
}

// noteAnswer remembers which call a lease has answered, if a result has one.
func (t *beliefs) noteAnswer(call uint64, key string, result any) {
	if placed, isObject := result.(object); isObject {
		result = placed["leases"]
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if grants, _ := result.([]grant); len(grants) > 0 {
		if b := t.leases[grants[0].leaseName]; b != nil && !b.kept {
			if b.askers = append(b.askers, call); len(b.askers) > mostCalls {
				b.askers, b.kept = nil, true
			}
		}
	}
	if t.asking[key]--; t.asking[key] == 0 {
		delete(t.asking, key)
		waiting := t.unwanted[key]
		delete(t.unwanted, key)
		for _, b := range waiting {
			t.giveBack(b)
		}
	}
}

// withdraw takes a call from those that a lease has answered.
func (t *beliefs) withdraw(call uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range t.leases {
		if at := slices.Index(b.askers, call); at >= 0 {
			b.askers = slices.Delete(b.askers, at, at+1)
			t.giveBack(b)
		}
	}
}

// giveBack withdraws a lease unless a call has it, or puts that off while one may get it.
func (t *beliefs) giveBack(b *belief) {
	if len(b.askers) > 0 || b.kept {
		return
	}
	mates := b.lease.Mates()
	at := slices.IndexFunc(mates, func(mate *client.Lease) bool { return t.asking[mate.Key()] > 0 })
	if at < 0 {
		b.lease.Withdraw()
	} else if key := mates[at].Key(); !slices.Contains(t.unwanted[key], b) {
		t.unwanted[key] = append(t.unwanted[key], b)
	}
}
