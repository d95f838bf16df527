package transport

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"
)

// After a dial, the next one waits for a pause that doubles from the least to the most until a
// connection works.
const (
	leastRedialPause = 25 * time.Millisecond
	mostRedialPause  = 500 * time.Millisecond
	// A link that has long been failing, and has nothing to send, waits up to this much more. When
	// a region returns, its thousands of kept connections then do not all shake hands at once.
	idleRedialSpread = 15 * time.Second
	// So many dials for which no message waits may be under way. Hundreds would take turns on a busy node until all timed out.
	idleDials = 16
)

func (l *link) needsDial() bool {
	wanted := len(l.waiting) > 0 || l.keepers > 0 || l.padding > 0
	if l.lane == LaneDatagram {
		return l.peer.keys.stale || wanted && l.peer.keys.sending == nil
	}
	return wanted && l.current == nil
}

func (l *link) dialLoop() {
	for {
		plan, due := l.awaitDial()
		if !due {
			return
		}
		err := l.dial()
		if plan.idle {
			<-l.transport.idleDials
		}
		l.dialled(err)
		switch {
		case !errors.Is(err, syscall.ECONNREFUSED):
		case l.lane == LaneLog:
			l.transport.deliver(l.peer.name, l.lane, message{kind: KindGone})
		case l.lane == LaneRequest:
			l.transport.deliver(l.peer.name, l.lane, message{kind: KindRefused})
		}
	}
}

// dialPlan is how a link's next dial stands.
type dialPlan struct {
	// wait is how long it must be put off, whatever the budget.
	wait time.Duration
	// idle says that no message waits for it.
	idle    bool
	units   int
	leaving reserve
}

// planDial reports whether a dial is needed at all. The caller holds the lock.
func (l *link) planDial() (plan dialPlan, wanted bool) {
	plan = dialPlan{wait: time.Until(l.nextDial), units: connectUnits}
	// A voter learns of another's crash by dialling it.
	plan.idle = len(l.waiting) == 0 && l.lane != LaneLog && (l.lane != LaneDatagram || !l.peer.keys.stale)
	if l.failing {
		// It will likely find nobody again, and pays for a handshake only if it comes to one.
		plan.units -= handshakeUnits
	}
	if l.failing && len(l.waiting) == 0 {
		plan.wait = max(plan.wait, time.Until(l.nextIdleDial))
	}
	switch {
	case plan.idle && l.warming == 0:
		plan.leaving = forLater
	case l.lane == LaneSearch:
		plan.leaving = forSearch
	}
	return plan, l.needsDial() && l.transport.ctx.Err() == nil
}

// awaitDial returns when a dial is due and paid for, or needed no more. One that is idle has then taken a place in idleDials.
// Only those with a place wait for the budget, so that thousands do not keep asking.
func (l *link) awaitDial() (plan dialPlan, due bool) {
	t := l.transport
	changed := make(chan struct{}, 1)
	for placed, putOff := false, false; ; {
		l.mu.Lock()
		l.changed = changed
		plan, due = l.planDial()
		l.busy = due
		l.mu.Unlock()
		if swamped := t.options.Swamped; swamped != nil && (plan.idle || l.lane == LaneSearch) && swamped() {
			plan.wait = max(plan.wait, mostRedialPause)
		}
		if placed && (!due || !plan.idle || plan.wait > 0) {
			<-t.idleDials
			placed = false
		}
		if !due {
			return plan, false
		}
		if plan.wait <= 0 && placed == plan.idle {
			if plan.wait = t.budget.draw(plan.units, plan.leaving); plan.wait == 0 {
				return plan, true
			}
			if !putOff {
				putOff = true
				t.dialsPutOff.Add(1)
			}
		}
		var rested <-chan time.Time
		var place chan struct{}
		if plan.wait > 0 {
			rested = time.After(plan.wait)
		} else {
			place = t.idleDials
		}
		select {
		case place <- struct{}{}:
			placed = true
		case <-t.ctx.Done():
		case <-changed:
		case <-rested:
		}
	}
}

func (l *link) dialled(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// In TLS 1.3 a client's handshake succeeds before the server has judged its certificate, so
	// only the peer's greeting ends the back-off.
	l.pause = min(max(2*l.pause, leastRedialPause), mostRedialPause)
	l.nextDial = time.Now().Add(l.pause)
	if err == nil && l.failing {
		l.transport.budget.draw(handshakeUnits, needed)
	}
	if err == nil {
		l.failing, l.failingSince = false, time.Time{}
		return
	}
	l.transport.dialFailures.Add(1)
	l.nextIdleDial = time.Now().Add(rand.N(min(time.Since(cmp.Or(l.failingSince, time.Now())), idleRedialSpread) + 1))
	l.failingSince = cmp.Or(l.failingSince, time.Now())
	if l.current == nil {
		l.transport.abandoned.Add(uint64(len(l.waiting)))
		l.release(l.take(nil))
		l.padding, l.warming = 0, 0
	}
	if l.lane == LaneDatagram {
		l.peer.keys.stale = false
	}
	if !l.failing && l.transport.ctx.Err() == nil {
		l.transport.logDialFailure(l, err)
	}
	l.failing = true
}
