package transport

import (
	"time"

	"example.com/kestrel/internal/net/socket"
)

const (
	// A connection that writes is looked at every lookPeriod.
	lookPeriod = 400 * time.Millisecond
	// Its path keeps up if it delivers within so many round trips, in which a repair fits, or else by the next look.
	deliveryRoundTrips = 3
	// Its losses are counted over its last countedPackets at most.
	countedPackets = 4000
	// A path is lossy once it has lost leastLost of those, and between one in rarestLoss and one in commonestLoss.
	// Any more is congestion or a fault, and more packets would make that worse.
	leastLost                 = 3
	rarestLoss, commonestLoss = 1000, 25
)

// lossWatch finds out whether a connection's path is lossy: it drops packets now and then, and yet carries all that it is given.
// A path that is full, or has stopped carrying TCP, is not.
type lossWatch struct {
	lookAt        time.Time
	last          socket.Progress
	packets, lost int
	// found counts the looks that have found the path lossy.
	found int
	// The first owed bytes should have arrived by owedAt. The path is behind if the last such had not.
	owed   int64
	owedAt time.Time
	behind bool
}

func (w *lossWatch) due(now time.Time) bool { return !now.Before(w.lookAt) }

// look takes the kernel's account, and reports whether the path is lossy.
func (w *lossWatch) look(seen socket.Progress, now time.Time) bool {
	w.lookAt = now.Add(lookPeriod)
	w.packets += int(seen.Packets - w.last.Packets)
	// The count falls when the peer says that a packet was not lost after all.
	w.lost = max(w.lost+int(int32(seen.Lost-w.last.Lost)), 0)
	for w.packets > countedPackets {
		w.packets /= 2
		w.lost /= 2
	}
	if !now.Before(w.owedAt) {
		w.behind = seen.Acknowledged < w.owed
		w.owed = seen.Written
		w.owedAt = now.Add(deliveryRoundTrips * seen.LeastRoundTrip)
	}
	w.last = seen
	light := max(leastLost, w.packets/rarestLoss) <= w.lost && w.lost <= w.packets/commonestLoss
	if w.behind || seen.TimedOut || !light {
		return false
	}
	w.found++
	return true
}

// watch is called before each write. It fails if the connection should be given up.
func (s *stream) watch(now time.Time) error {
	if !s.loss.due(now) {
		return nil
	}
	t, seen := s.link.transport, socket.ReadProgress(s.socket.TCPConn)
	s.copyBytes = 0
	if s.loss.look(seen, now) {
		t.lossyAt.Store(new(now))
		s.allowCopies()
	}
	err := s.gap.check(s.socket.TCPConn, seen, now)
	s.allowExtra(s.gap.extra)
	return err
}
