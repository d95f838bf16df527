package transport

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/internal/net/socket"
)

// Only a few connections at a time send large batches of requests or answers to nearby sites. Sixty
// heirs' values at once overflow a narrow uplink: the unlucky connections then stall for seconds, and
// replication over the same link loses its window.
const (
	// A smaller batch about fits a new connection's first window, and needs no turn.
	turnBytes = 16 << 10
	// On a longer path a new connection spends its turn waiting for acknowledgements. So leastTurns
	// connections send at once, and one more for each turnStep of their round trip, up to nearRoundTrip.
	leastTurns    = 2
	turnStep      = 500 * time.Microsecond
	nearRoundTrip = 10 * time.Millisecond
	// A connection that is stuck, or whose peer has died, sends on outside its turn after turnTime.
	turnTime = 100 * time.Millisecond
	// A batch that has waited for turnPatience goes without one, or each stuck peer would add to the
	// wait. That is twice what a full cell's values take at 100 Mbit/s.
	turnPatience = 3 * time.Second
	// allTurns is the weight of the semaphore that the turns share.
	allTurns = 1 << 20
)

// turnWeight is the share of all turns that a batch must hold, or zero if it needs none.
func (s *stream) turnWeight(bytes int) int64 {
	if s.link.lane != LaneRequest || bytes < turnBytes {
		return 0
	}
	roundTrip := socket.ReadProgress(s.socket.TCPConn).LeastRoundTrip
	if roundTrip == 0 || roundTrip > nearRoundTrip {
		return 0
	}
	return allTurns / int64(leastTurns+roundTrip/turnStep)
}

// writeInTurn holds a turn until the batch has left the machine, or for turnTime.
func (s *stream) writeInTurn(batch []message, weight int64) error {
	if weight == 0 {
		return writeFrames(s.conn, s.socket, batch)
	}
	turns := s.link.transport.turns
	ctx, cancel := context.WithTimeout(context.Background(), turnPatience)
	defer cancel()
	if turns.Acquire(ctx, weight) != nil {
		return writeFrames(s.conn, s.socket, batch)
	}
	release := sync.OnceFunc(func() { turns.Release(weight) })
	defer release()
	defer time.AfterFunc(turnTime, release).Stop()
	if err := writeFrames(s.conn, s.socket, batch); err != nil {
		return err
	}
	awaitSent(s.socket.TCPConn)
	return nil
}
