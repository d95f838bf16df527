package transport

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
)

// A connection keeps so many copies, and so many bytes of them, that wait for an earlier message. It ignores any more.
const maxEarlyCopies, maxEarlyBytes = 128, 512 << 10

// arrivals hands on a connection's messages once and in order, whether the connection or a copy brings each first.
// Both ends number the messages by counting them, padding aside.
type arrivals struct {
	// turn is held while a handler runs. It comes before mu, which the reader of datagrams takes.
	turn sync.Mutex
	mu   sync.Mutex
	// next is the number of the first message that has not been handed on.
	next uint64
	// early has the copies that reach beyond that, in order.
	early []*assembly
	// draining is set while a goroutine hands on copies, and closed once the connection has ended.
	draining, closed bool
}

// receiveShard ignores a shard whose connection is unknown or has ended.
func (t *Transport) receiveShard(from *peer, payload []byte) {
	part, ok := parseShard(payload)
	if !ok {
		return
	}
	s := from.links[part.lane].findStream(part.stamp)
	if s == nil {
		return
	}
	a := &s.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	a.keep(part)
	s.drainIfReady()
}

func (l *link) findStream(theirs stamp) *stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.streams {
		if s.confirmed && s.theirs == theirs {
			return s
		}
	}
	return nil
}

// keep files a shard, if it may yet be of use. The caller holds mu.
func (a *arrivals) keep(part shard) {
	if a.closed || part.end() <= a.next {
		return
	}
	i, found := slices.BinarySearchFunc(a.early, part.first, func(c *assembly, first uint64) int { return cmp.Compare(c.first, first) })
	if !found {
		held := part.bytes
		for _, c := range a.early {
			held += c.bytes
		}
		if len(a.early) == maxEarlyCopies || held > maxEarlyBytes {
			return
		}
		a.early = slices.Insert(a.early, i, newAssembly(part.copyHeader))
	}
	a.early[i].add(part)
}

// ready reports whether a whole copy has the next message. The caller holds mu.
func (a *arrivals) ready() bool {
	return len(a.early) > 0 && a.early[0].first <= a.next && a.early[0].missing == 0
}

// drainIfReady leaves the handlers to another goroutine, so that no renewal waits for them. The caller holds mu.
func (s *stream) drainIfReady() {
	if a := &s.arrivals; !a.draining && a.ready() {
		a.draining = s.link.transport.spawn(s.drain)
	}
}

func (s *stream) drain() {
	for whole := s.arrivals.takeReady(); whole != nil; whole = s.arrivals.takeReady() {
		frames := frameReader{in: bytes.NewReader(whole.frames()), limit: whole.bytes}
		for number := whole.first; number < whole.end(); number++ {
			m, err := frames.next()
			if err != nil {
				break
			}
			if s.handOn(number, m) {
				s.link.transport.copiesFirst.Add(1)
			}
		}
	}
}

// takeReady ends the draining if it returns nil.
func (a *arrivals) takeReady() *assembly {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.draining = a.ready()
	if !a.draining {
		return nil
	}
	whole := a.early[0]
	a.early = slices.Delete(a.early, 0, 1)
	return whole
}

// handOn delivers a message if it is the next, and reports whether it was.
func (s *stream) handOn(number uint64, m message) bool {
	a := &s.arrivals
	a.turn.Lock()
	defer a.turn.Unlock()
	a.mu.Lock()
	isNext := number == a.next && !a.closed
	if isNext {
		a.next++
		a.early = slices.DeleteFunc(a.early, func(c *assembly) bool { return c.end() <= a.next })
		s.drainIfReady()
	}
	a.mu.Unlock()
	if isNext {
		s.link.transport.deliver(s.link.peer.name, s.link.lane, m)
	}
	return isNext
}

// close returns once no handler runs, so that nothing follows the news of a break.
func (a *arrivals) close() {
	a.turn.Lock()
	defer a.turn.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	a.early = nil
}
