package sidecar

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// beliefs is what a program has been told of its leases. It keeps the package's first guarantee.
//
// The library's events come late, so they only say where to look. What is told is always a lease's present state.
type beliefs struct {
	out *outbox
	// valuesAhead says that the program takes values before their grant. sending is held from the first of them until that.
	valuesAhead bool
	sending     sync.Mutex

	// mu is held from reading a lease's state until the message is in the outbox.
	mu      sync.Mutex
	leases  map[leaseName]*belief
	bundles map[bundleName]*bundle
	// finishing keeps each recalled lease's bundle from being released, even if the lease has ended. It is nil once the program is gone.
	finishing map[leaseName]func()
	// asking counts the running calls that name each key, and unwanted has the leases whose withdrawal waits for them.
	asking   map[string]int
	unwanted map[string][]*belief
	lost     lostLeases
	clock    reading
	// deadline is the last one sent, and latest the highest under which any lease was believed.
	deadline, latest clock.Instant
	// doubting says that a lease has been found in doubt since the last full scan began.
	doubting bool
	// closing has every lease recalled.
	closing bool
}

// belief is one lease as the program knows it.
type belief struct {
	lease  *client.Lease
	bundle *bundle
	// told is the last event, with Resumed for a grant that is not in doubt.
	told client.EventKind
	// leaving counts the program's unanswered releases and deletes, during which it does not believe.
	leaving int
	// noticed says that the library's Granted has come, which would otherwise introduce an ended lease again.
	noticed bool
	// askers are the calls that the lease has answered, and that have not been withdrawn. With more than can
	// run at once, the program has taken an answer, so the lease is kept and they are forgotten.
	askers []uint64
	kept   bool
}

type bundleName struct{ home, label string }

// bundle holds the leases that a handoff takes together. A lease without a label has one to itself.
type bundle struct {
	name     bundleName
	members  []*belief
	handoffs int
}

func (b *belief) ended() bool { return b.told == client.Lost || b.told == client.Released }

// undecided says that the lease may look released and yet resume.
func (b *belief) undecided() bool { return b.leaving > 0 || b.bundle.handoffs > 0 }

func newBeliefs(out *outbox, opening *request) *beliefs {
	return &beliefs{
		out: out, clock: opening.reading(), valuesAhead: opening.Revision > 0,
		leases: map[leaseName]*belief{}, bundles: map[bundleName]*bundle{}, finishing: map[leaseName]func(){},
		asking: map[string]int{}, unwanted: map[string][]*belief{},
	}
}

// notice is the session's Notify.
func (t *beliefs) notice(event client.Event) {
	if event.Kind == client.Granted {
		t.withRoom(event.Lease, func(ahead map[leaseName]bool) { t.introduce(event.Lease, ahead) })
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	b := t.leases[nameOf(event.Lease)]
	if b == nil {
		return
	}
	b.noticed = true
	if event.Kind == client.Recalled {
		// A lease in doubt shows its recall in no other way.
		t.tell(b, client.Recalled)
	}
	t.review(b)
}

func (t *beliefs) add(lease *client.Lease) *belief {
	name := bundleName{limits.HomeOf(lease.Key()), lease.Bundle()}
	b := &belief{lease: lease, bundle: t.bundles[name], told: client.Doubt}
	if b.bundle == nil {
		b.bundle = &bundle{name: name}
	}
	if name.label != "" {
		t.bundles[name] = b.bundle
	}
	b.bundle.members = append(b.bundle.members, b)
	t.leases[nameOf(lease)] = b
	return b
}

func (t *beliefs) forget(b *belief) {
	delete(t.leases, nameOf(b.lease))
	if b.told == client.Lost {
		t.lost.add(b)
	}
	b.bundle.members = slices.DeleteFunc(b.bundle.members, func(member *belief) bool { return member == b })
	if len(b.bundle.members) == 0 && t.bundles[b.bundle.name] == b.bundle {
		delete(t.bundles, b.bundle.name)
	}
}

// stateOf returns the event that leads to a lease's present state. With Resumed, the deadline is the lease's.
func (t *beliefs) stateOf(lease *client.Lease) (client.EventKind, clock.Instant) {
	deadline := clock.InstantOf(lease.Deadline)
	switch err := lease.Err(); {
	case errors.Is(err, client.ErrLost):
		return client.Lost, deadline
	case errors.Is(err, client.ErrReleased):
		return client.Released, deadline
	case errors.Is(err, client.ErrRecalled), t.closing:
		return client.Recalled, deadline
	case err != nil, lags(deadline, t.deadline):
		t.doubting = true
		return client.Doubt, deadline
	}
	return client.Resumed, deadline
}

// lags reports whether a deadline is about to pass while another is later. Say one cell's leases end in 40 ms and another's
// in 1.5 s. The first are put in doubt now, and the deadline is raised. If all end in 40 ms, all get their full time.
func lags(deadline, other clock.Instant) bool {
	return deadline.Before(other) && deadline.Left() < earlyDoubt
}

// review tells the program whatever has become of a lease.
func (t *beliefs) review(b *belief) {
	if b.undecided() {
		return
	}
	state, deadline := t.stateOf(b.lease)
	if state == client.Resumed {
		t.cover(deadline)
	}
	t.tell(b, state)
	if b.ended() && b.noticed {
		t.forget(b)
	}
}

func (t *beliefs) reviewAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range t.leases {
		t.review(b)
	}
}

// tell sends an event, unless it says nothing new. Only an end follows a recall.
func (t *beliefs) tell(b *belief, kind client.EventKind) {
	switch {
	case kind == b.told, b.ended():
		return
	case kind == client.Recalled && t.finishing != nil:
		t.finishing[nameOf(b.lease)] = b.lease.Linger()
	case b.told == client.Recalled && (kind == client.Doubt || kind == client.Resumed):
		return
	}
	b.told = kind
	t.out.send(leaseEvent{kind, nameOf(b.lease)})
}

// cover makes the deadline safe for a lease that the program is about to believe in.
func (t *beliefs) cover(deadline clock.Instant) {
	if t.deadline.IsZero() || deadline.Before(t.deadline) {
		t.setDeadline(deadline)
	}
}

func (t *beliefs) setDeadline(deadline clock.Instant) {
	if t.latest.Before(deadline) {
		t.latest = deadline
	}
	if deadline.Sub(t.deadline) != 0 {
		t.deadline = deadline
		t.sendDeadline()
	}
}

// sendDeadline sends zero while no lease is believed.
func (t *beliefs) sendDeadline() {
	var untilUs int64
	if !t.deadline.IsZero() {
		untilUs = max(t.clock.at(t.deadline.Time()), 0)
	}
	t.out.send(object{"event": "deadline", "until_us": untilUs})
}

// observe takes a new reading of the program's clock, and answers it.
func (t *beliefs) observe(latest reading) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// One that waited in the socket while the sidecar was paused would shorten the deadline by that pause.
	if now := time.Now(); t.clock.at(now) <= latest.at(now) {
		t.clock = latest
	}
	t.lost.age()
	t.sendDeadline()
}

func (t *beliefs) keepDeadline(ctx context.Context, session *client.Session) {
	for pause := scanPeriod; sleep.For(ctx, pause); {
		pause = scanPeriod
		if first := t.scan(session); !first.IsZero() && near(first) {
			pause = hurriedPeriod
		}
	}
}

func near(deadline clock.Instant) bool { return deadline.Left() < 2*scanPeriod }

// scan sets the deadline to the first of those of the leases that stay believed, and returns it.
func (t *beliefs) scan(session *client.Session) (first clock.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if all := clock.InstantOf(session.Deadline); !t.doubting && !t.closing && !near(all) {
		t.setDeadline(all)
		return all
	}
	var last clock.Instant
	for _, b := range t.leases {
		if deadline := clock.InstantOf(b.lease.Deadline); b.told == client.Resumed && last.Before(deadline) {
			last = deadline
		}
	}
	for _, b := range t.leases {
		if b.undecided() {
			continue
		}
		// The library has no event for the end of a doubt that was early.
		if b.told == client.Doubt {
			t.review(b)
		}
		if b.told != client.Resumed {
			continue
		}
		switch deadline := clock.InstantOf(b.lease.Deadline); {
		case deadline.IsZero():
			t.review(b)
		case lags(deadline, last):
			t.doubting = true
			t.tell(b, client.Doubt)
		case first.IsZero() || deadline.Before(first):
			first = deadline
		}
	}
	t.setDeadline(first)
	return first
}

func (t *beliefs) find(name leaseName) (*belief, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if b := t.leases[name]; b != nil && !b.ended() {
		return b, nil
	}
	return nil, fmt.Errorf("%w: the session has no lease of %q under fence %d", client.ErrFenced, name.Key, name.Fence)
}

// leave holds back the news of a lease during a release or delete. settle tells it, and must come before the answer.
func (t *beliefs) leave(b *belief) (settle func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	b.leaving++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		b.leaving--
		t.review(b)
	}
}

// handOff is leave for a whole bundle, with the leases that join it meanwhile.
func (t *beliefs) handOff(whole *bundle) (settle func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	whole.handoffs++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		whole.handoffs--
		for _, b := range slices.Clone(whole.members) {
			t.review(b)
		}
	}
}

// finished lets the library release a recalled lease.
func (t *beliefs) finished(name leaseName) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if done := t.finishing[name]; done != nil {
		delete(t.finishing, name)
		done()
	}
}

// recallAll recalls every lease, and any that is yet to come. So no later deadline is ever sent.
func (t *beliefs) recallAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closing = true
	for _, b := range t.leases {
		t.tell(b, client.Recalled)
	}
}

// leaveToClose ends a lease for the program alone, if the session is closing.
func (t *beliefs) leaveToClose(b *belief) (closing bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closing {
		t.tell(b, client.Released)
	}
	return t.closing
}

// timeLeft is for how long, after recallAll, the program may yet believe in a lease.
func (t *beliefs) timeLeft() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.finishing) == 0 {
		return 0
	}
	return max(t.latest.Left(), 0)
}

// unfinished reports whether the program has yet to finish with a recalled lease that can still be written.
func (t *beliefs) unfinished() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name := range t.finishing {
		if b := t.leases[name]; b != nil && !b.ended() {
			return true
		}
	}
	return false
}

// giveUp stops waiting for a program that is gone.
func (t *beliefs) giveUp() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, done := range t.finishing {
		done()
	}
	t.finishing = nil
}
