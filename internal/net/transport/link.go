package transport

import (
	"slices"
	"time"

	"example.com/kestrel/internal/net/socket"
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
	// changed wakes a dialler that waits.
	changed chan struct{}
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
	if l.current == nil && l.busy {
		select {
		case l.changed <- struct{}{}:
		default:
		}
	}
}

func (l *link) wakeAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.streams {
		s.wake()
	}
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

// statedRoundTrip is what the topology says of the way to the peer.
func (l *link) statedRoundTrip() time.Duration {
	options := &l.transport.options
	fleet := options.Topology()
	return fleet.RoundTrip(fleet.RegionOf(options.Site), fleet.RegionOf(l.peer.name))
}
