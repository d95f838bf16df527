package sidecar

import (
	"cmp"
	"slices"

	"example.com/kestrel/client"
)

// A lease goes back once every call that it has answered is withdrawn, and no call is running that it or a mate may yet answer.

// lostPulses is for how many signs of life a lost lease is at least remembered. Unlike a clock, a count stops with the program.
const lostPulses = 200

// lostLeases are the acquired leases that were lost lately. A program that was paused may never have held one, and then withdraws its call.
type lostLeases struct {
	newer, older map[leaseName]*belief
	pulses       int
}

func (l *lostLeases) add(b *belief) {
	if name := nameOf(b.lease); !b.lease.Pushed() && l.find(name) == nil {
		if l.newer == nil {
			l.newer = map[leaseName]*belief{}
		}
		l.newer[name] = b
	}
}

func (l *lostLeases) find(name leaseName) *belief { return cmp.Or(l.newer[name], l.older[name]) }

// age takes a sign of life.
func (l *lostLeases) age() {
	if l.pulses++; l.pulses == lostPulses {
		*l = lostLeases{older: l.newer}
	}
}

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
		name := grants[0].leaseName
		if b := cmp.Or(t.leases[name], t.lost.find(name)); b != nil && !b.kept {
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
	for _, leases := range []map[leaseName]*belief{t.leases, t.lost.newer, t.lost.older} {
		for _, b := range leases {
			if at := slices.Index(b.askers, call); at >= 0 {
				b.askers = slices.Delete(b.askers, at, at+1)
				t.giveBack(b)
			}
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
