package transport

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"example.com/kestrel/internal/net/socket"
)

// After a dial, the next one waits for a pause that doubles from the least to the most until a
// connection works.
const (
	leastRedialPause = 25 * time.Millisecond
	mostRedialPause  = 500 * time.Millisecond
	// A link that has long been failing, and has nothing to send, waits up to this much more. When
	// a region returns, its thousands of kept connections then do not all shake hands at once.
	idleRedialSpread = 15 * time.Second
)

// link is one lane to one site: a queue, and the connections that come and go beneath it.
// On the datagram lane it has no connections, and dials only to agree on a key.
type link struct {
	transport *Transport
	peer      *peer
	lane      Lane

	// The queue's lock guards all that follows, and on the datagram lane the peer's keys.
	queue
	// streams are all read, but only current is written. There are two if both sites dialled at
	// once; each then writes its own, since changing over would reorder messages.
	streams []*stream
	current *stream
	keepers int
	// moved is what the streams had carried when they were last asked.
	moved int64
	// padding is how many bytes are still to be sent of a Warm of warming bytes.
	padding, warming                     int
	pause                                time.Duration
	nextDial, nextIdleDial, failingSince time.Time
	failing                              bool
}

func (l *link) send(m message) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil && l.transport.address(l.peer.name) == "" || !l.push(m) {
		return false
	}
	l.advance()
	return true
}

func (l *link) keep(change int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keepers += change
	l.advance()
}

func (l *link) warm(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes = min(bytes, maxQueueBytes); bytes <= l.warming || l.current != nil && bytes <= l.current.warmed {
		return
	}
	l.padding, l.warming = bytes, bytes
	l.advance()
}

func (l *link) countMoved() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.streams {
		seen := socket.ReadProgress(s.socket.TCPConn)
		l.moved, s.counted = l.moved+seen.MovedSince(s.counted), seen
	}
	return l.moved
}

// advance sets the writer or the dialler to work, if there is any. The caller holds the lock.
func (l *link) advance() {
	if l.current != nil {
		l.current.wake()
	} else if !l.busy && l.needsDial() {
		l.busy = l.transport.spawn(l.dialLoop)
	}
}

func (l *link) wakeAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.streams {
		s.wake()
	}
}

func (l *link) needsDial() bool {
	wanted := len(l.waiting) > 0 || l.keepers > 0 || l.padding > 0
	if l.lane == LaneDatagram {
		return l.peer.keys.stale || wanted && l.peer.keys.sending == nil
	}
	return wanted && l.current == nil
}

func (l *link) dialLoop() {
	for {
		l.mu.Lock()
		l.busy = l.needsDial() && l.transport.ctx.Err() == nil
		needed, wait := l.busy, time.Until(l.nextDial)
		if l.failing && len(l.waiting) == 0 {
			wait = max(wait, min(time.Until(l.nextIdleDial), mostRedialPause/5))
		}
		l.mu.Unlock()
		if !needed {
			return
		}
		if putsOff := l.transport.options.PutsOff; putsOff != nil && putsOff(l.lane) {
			wait = mostRedialPause
		}
		if wait > 0 {
			select {
			case <-l.transport.ctx.Done():
			case <-time.After(wait):
			}
			continue
		}
		err := l.dial()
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

// adopt starts to serve a connection whose handshake is done, unless it is no longer needed.
func (l *link) adopt(s *stream) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.transport
	s.ours = stamp(t.stamps.Add(1))
	// Trust is checked again under the lock, or a revocation or ousting during the handshake would be missed.
	if s.dialled() && l.current != nil || !t.options.Keyring.Trusts(s.proof) || l.peer.processes.ousted(s.theirs.process()) || !t.spawn(s.serve) {
		return false
	}
	l.streams = append(l.streams, s)
	// A peer adopts a connection that it dialled only while it has no other. So either it did that
	// before it took up our current one, and both are good, or it has lost our current one.
	if l.current == nil || l.current.confirmed && !s.theirs.precedes(l.current.theirs) {
		l.current = s
	}
	return true
}

func (l *link) confirm(s *stream, theirs stamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.confirmed, s.theirs, l.pause = true, theirs, 0
}

// retire ends the writing of a stream. The caller holds the lock.
func (l *link) retire(s *stream) {
	s.retired = true
	s.wake()
	if l.current != s {
		return
	}
	l.current = nil
	for _, other := range l.streams {
		if !other.retired {
			l.current = other
		}
	}
	l.advance()
}

func (l *link) remove(s *stream) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.streams = slices.DeleteFunc(l.streams, func(other *stream) bool { return other == s })
}

func (l *link) abortIf(doomed func(*stream) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.streams {
		if doomed(s) {
			s.abort()
			l.retire(s)
		}
	}
}

func (l *link) recheck() {
	keyring := l.transport.options.Keyring
	l.abortIf(func(s *stream) bool { return !keyring.Trusts(s.proof) })
	if l.lane == LaneDatagram {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.peer.keys.dropIf(func(k *key) bool { return !keyring.Trusts(k.proof) })
		l.advance()
	}
}

// sweep closes idle connections. A kept one gets a byte of padding instead, which tells the peer
// that it is in use, and finds out whether the peer still has it.
func (l *link) sweep() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.streams {
		s.idle++
		if s.active.Swap(false) {
			s.idle = 0
		}
		switch {
		case s.idle > 0 && s == l.current && l.keepers > 0:
			l.padding = max(l.padding, 1)
			s.wake()
		case s.idle >= idleSweeps:
			l.retire(s)
		}
	}
}
