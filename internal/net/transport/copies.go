package transport

// TCP delivers nothing that follows a lost packet until that is repaired. With 1% loss and 80 ms, a cell's log then stands still
// for two fifths of the time. So on a lossy path each small batch also goes in datagrams, and the receiver takes whichever
// comes first. The connection still carries everything, so copies are never acknowledged or repeated, and only speed depends on them.

const (
	// maxCopyBytes is the largest batch that is copied.
	maxCopyBytes = 32 << 10
	// A connection copies at most so many bytes a second. The rest goes by TCP alone.
	copyRate = 2 << 20
	// Copies begin once so many looks have found the path lossy. The first may be in a burst, which no handshake for a key should delay.
	copyAfterLooks = 4
)

// allowCopies lets a connection on a lossy path send copies until its next look. With the small socket buffers of an untuned
// system they could crowd out renewals, and the peer's are taken to be like this node's.
func (s *stream) allowCopies() {
	hasWrites := s.link.lane == LaneLog || s.link.lane == LaneRequest
	if !hasWrites || s.loss.found < copyAfterLooks || !hasLargeBuffers() {
		return
	}
	if busy := s.link.transport.options.Busy; busy == nil || !busy() {
		s.copyBytes = int(lookPeriod.Seconds() * copyRate)
	}
}

// copy follows the writing of each batch of messages.
func (s *stream) copy(batch []message) {
	header := copyHeader{lane: s.link.lane, stamp: s.ours, first: s.numbered, messages: len(batch), bytes: framedLen(batch)}
	s.numbered = header.end()
	if header.bytes > min(s.copyBytes, maxCopyBytes) {
		return
	}
	s.copyBytes -= header.bytes
	for payload := range header.cut(batch) {
		if !s.link.peer.links[LaneDatagram].sendShard(payload) {
			s.copyBytes = 0
			return
		}
		s.link.transport.traffic(LaneDatagram, kindCopy).sent.add(len(payload))
	}
}

// sendShard asks for a key if there is none, and does not wait for it.
func (l *link) sendShard(payload []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	k := l.peer.keys.sending
	if k == nil || k.sent >= rekeyAfter {
		l.rekey()
		return false
	}
	return l.emit(message{kind: kindCopy, payload: payload})
}
