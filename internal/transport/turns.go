package transport

import (
	"sync"
	"time"
)

const (
	// A smaller batch fits a new connection's first window, and needs no turn.
	turnBytes = 16 << 10
	// On a longer path a connection spends most of its turn waiting for acknowledgements.
	turnRoundTrip                        = 3 * time.Millisecond
	leastTurns, turnTime, tolerableQueue = 2, 30 * time.Millisecond, 2 * time.Millisecond
)

// path is what the kernel has measured of a connection, or zero where it does not say.
type path struct {
	shortest, roundTrip time.Duration
	retransmitted       uint32
}

// turns lets only a few connections at a time send large batches of requests or answers to nearby
// sites. Sixty heirs' values at once overflow a narrow uplink, where the unlucky connections then
// stall for seconds and replication loses its window. While the path shows no queue, each turn that
// ends makes room for one more, so a wide link soon carries them all.
type turns struct {
	mu sync.Mutex
	// held may reach leastTurns plus extra.
	held, extra int
	waiting     []chan struct{}
}

// take waits for a turn. Turns are given in order.
func (t *turns) take() {
	granted := make(chan struct{})
	t.change(func() { t.waiting = append(t.waiting, granted) })
	<-granted
}

func (t *turns) release() { t.change(func() { t.held-- }) }

// learn takes the finding of a batch that has been sent.
func (t *turns) learn(congested bool) {
	t.change(func() {
		if congested {
			t.extra /= 2
		} else if len(t.waiting) > 0 {
			t.extra++
		}
	})
}

func (t *turns) change(edit func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	edit()
	for len(t.waiting) > 0 && t.held < leastTurns+t.extra {
		close(t.waiting[0])
		t.held, t.waiting = t.held+1, t.waiting[1:]
	}
	if t.held == 0 {
		t.extra = 0
	}
}

func (s *stream) needsTurn(batch []message) bool {
	if s.link.lane != LaneRequest {
		return false
	}
	bytes := 0
	for _, m := range batch {
		bytes += len(m.payload)
	}
	if bytes < turnBytes {
		return false
	}
	shortest := measure(s.socket.TCPConn).shortest
	return shortest > 0 && shortest < turnRoundTrip
}

func (s *stream) writeInTurn(batch []message) error {
	turns := &s.link.transport.turns
	turns.take()
	release := sync.OnceFunc(turns.release)
	defer release()
	defer time.AfterFunc(turnTime, release).Stop()

	before := measure(s.socket.TCPConn)
	if err := writeFrames(s.conn, s.socket, batch); err != nil {
		return err
	}
	awaitSent(s.socket.TCPConn)
	after := measure(s.socket.TCPConn)
	turns.learn(after.retransmitted != before.retransmitted || after.roundTrip > after.shortest+tolerableQueue)
	return nil
}
