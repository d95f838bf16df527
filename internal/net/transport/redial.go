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
		needed, idle := l.awaitDial()
		if !needed {
			return
		}
		err := l.dial()
		if idle {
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

// awaitDial returns when a dial is due or needed no more. One that is idle has then taken a place in idleDials.
func (l *link) awaitDial() (needed, idle bool) {
	t := l.transport
	changed := make(chan struct{}, 1)
	for {
		l.mu.Lock()
		l.changed = changed
		l.busy = l.needsDial() && t.ctx.Err() == nil
		needed, wait := l.busy, time.Until(l.nextDial)
		idle := len(l.waiting) == 0 && (l.lane != LaneDatagram || !l.peer.keys.stale)
		if l.failing && len(l.waiting) == 0 {
			wait = max(wait, time.Until(l.nextIdleDial))
		}
		l.mu.Unlock()
		if !needed {
			return false, false
		}
		// A voter learns of another's crash by dialling it.
		idle = idle && l.lane != LaneLog
		if swamped := t.options.Swamped; swamped != nil && (idle || l.lane == LaneSearch) && swamped() {
			wait = max(wait, mostRedialPause)
		}
		var due <-chan time.Time
		var place chan struct{}
		switch {
		case wait > 0:
			due = time.After(wait)
		case idle:
			place = t.idleDials
		default:
			return true, false
		}
		select {
		case place <- struct{}{}:
			return true, true
		case <-t.ctx.Done():
		case <-changed:
		case <-due:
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
