package replication

import (
	"cmp"
	"math"
	"time"

	"example.com/kestrel/internal/wire"
)

// A paced snapshot leaves in about so many chunks a second.
const piecesPerSecond = 10

// When a region returns, every leader has a backlog for its voters
// there. Sent at full speed it starves the renewals on a full machine, and the cell's writes on a narrow link.
//
// So a peer gains on a growing log ever faster, for as long as commits are on time. That is 1.6 MB/s at first and
// 3.2 MB/s after 2 s. A tick with a late commit halves it, and a strained node allows only the least.

// catchUp paces the log and the snapshot of a peer that lags, and that the quorum does not need.
type catchUp struct {
	paced bool
	// gain is how many bytes a second the peer may gain on the log.
	gain int
	// keptUpAt is when the peer last did not lag, or was away. The next piece may leave at nextPieceAt.
	keptUpAt, nextPieceAt time.Duration
	wanted                *wire.SnapshotRequest
}

// NoteVolume takes, at each tick, how many bytes the replica has applied, and the time since the last.
func (s *Sender) NoteVolume(volume int, elapsed time.Duration) {
	s.rate = (3*s.rate + int(float64(volume-s.volume)/elapsed.Seconds())) / 4
	s.volume = volume
}

// Conditions are how a leader and one peer fare at a tick.
type Conditions struct {
	// Lags says that the peer has not caught up, and Quorate that a quorum works without those that lag.
	Lags, Quorate bool
	// Strained says that the leader's node has lately been so, and CommitLate that a proposal is overdue.
	Strained, CommitLate bool
}

// PlanCatchUp sets the peer's pace until the next tick.
func (o *Outbox) PlanCatchUp(c Conditions) {
	now := o.sender.now
	if !c.Lags || !o.peer.Heard() || o.keptUpAt == 0 {
		o.keptUpAt = now
		o.gain = firstCatchUpRate
	}
	switch {
	case c.Strained:
		o.gain = catchUpRate
	case c.CommitLate:
		o.gain = max(o.gain/2, catchUpRate)
	default:
		o.gain = min(o.gain+o.gain/catchUpGrowth, math.MaxInt32/2)
	}
	competes := c.Strained || o.sender.rate > catchUpRate/4
	o.paced = c.Lags && c.Quorate && competes && now-o.keptUpAt < pacedFor
}

// Paced reports whether the peer gets its log no faster than its pace.
func (o *Outbox) Paced() bool { return o.paced && o.sender.source.Leads() }

// pace is in bytes a second.
func (o *Outbox) pace() int {
	return o.sender.rate + o.sender.rate/4 + max(o.gain, catchUpRate)
}

// Spend puts off the next piece by as long as so many bytes take at the peer's pace.
func (o *Outbox) Spend(bytes int) {
	o.nextPieceAt = o.sender.now + min(time.Duration(bytes)*time.Second/time.Duration(o.pace()), MaxPause)
}

// sendPaced sends a paced peer what is due, and returns when the rest will be.
func (o *Outbox) sendPaced() time.Duration {
	if o.sender.now >= o.nextPieceAt && len(o.messages) > 0 {
		if o.backedUp() {
			return o.awaitLink()
		}
		count, bytes := 0, 0
		for ; count < len(o.messages) && bytes < BatchBytes; count++ {
			bytes += entryBytes(o.messages[count])
		}
		rest, restBytes := o.messages[count:], o.bytes-bytes
		o.messages, o.bytes = o.messages[:count:count], bytes
		o.sendAll()
		o.messages, o.bytes = rest, restBytes
		o.Spend(bytes)
	}
	if len(o.messages) == 0 && o.wanted == nil {
		return never
	}
	return max(o.nextPieceAt, o.sender.now+time.Millisecond)
}

// sendBacklog sends in pieces what has built up for a peer that is no longer paced.
func (o *Outbox) sendBacklog() {
	for o.bytes > 2*MaxAppendBytes && len(o.messages) > 1 && !o.backedUp() {
		o.nextPieceAt = o.sender.now
		o.sendPaced()
	}
}

// AdmitChunk reports whether the peer's request for a chunk may be answered now, and if not keeps it. It may lower the size.
func (o *Outbox) AdmitChunk(request *wire.SnapshotRequest) bool {
	o.wanted = nil
	if !o.Paced() {
		return true
	}
	if o.sender.now < o.nextPieceAt {
		o.wanted = request
		return false
	}
	// A whole chunk at once would overflow a narrow link's queue, however long the pause after it.
	piece := uint32(max(o.pace()/piecesPerSecond, BatchBytes))
	request.Bytes = min(cmp.Or(request.Bytes, piece), piece)
	return true
}

// WantedChunk is the request that AdmitChunk has kept, or nil.
func (o *Outbox) WantedChunk() *wire.SnapshotRequest { return o.wanted }
