package replica

import (
	"cmp"
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/wire"
)

// A paced snapshot leaves in about so many chunks a second.
const piecesPerSecond = 10

// pacing is how a leader fares. When a region returns, every leader has a backlog for its voters
// there. Sent at full speed it starves the renewals on a full machine, and the cell's writes on a narrow link.
//
// So a peer gains on a growing log ever faster, for as long as commits are on time. That is 1.6 MB/s at first and
// 3.2 MB/s after 2 s. A tick with a late commit halves it, and a strained node allows only the least.
type pacing struct {
	strainedAt time.Duration
	// rate is the log's recent growth in bytes a second, and volume the replica's at the last tick.
	rate, volume int
}

// catchUp paces the log and the snapshot of a peer that lags, and that the quorum does not need.
type catchUp struct {
	paced bool
	// gain is how many bytes a second the peer may gain on the log.
	gain int
	// keptUpAt is when the peer last did not lag, or was away. The next piece may leave at nextPieceAt.
	keptUpAt, nextPieceAt time.Duration
	wanted                *wire.SnapshotRequest
}

// notePace runs at each tick, with the time since the last.
func (r *Replica) notePace(elapsed time.Duration) {
	s := &r.pacing
	if r.strained() {
		s.strainedAt = r.now
	}
	s.rate, s.volume = (3*s.rate+int(float64(r.volume-s.volume)/elapsed.Seconds()))/4, r.volume
}

// strained reports whether the node is often late, or has just stalled.
func (r *Replica) strained() bool { return r.Strained() || r.Longest > TickPeriod/2 }

// planCatchUp takes whether a quorum works without the peers that lag.
func (r *Replica) planCatchUp(quorate bool) {
	strained := r.now-r.pacing.strainedAt < strainedFor
	for _, p := range r.peers {
		lags := !r.caughtUp(p.Heartbeat.Replica)
		if !lags || !p.Heard() || p.keptUpAt == 0 {
			p.keptUpAt = r.now
			p.gain = firstCatchUpRate
		}
		switch {
		case strained:
			p.gain = catchUpRate
		case r.commitIsLate():
			p.gain = max(p.gain/2, catchUpRate)
		default:
			p.gain = min(p.gain+p.gain/catchUpGrowth, math.MaxInt32/2)
		}
		competes := strained || r.pacing.rate > catchUpRate/4
		p.paced = lags && quorate && competes && r.now-p.keptUpAt < pacedFor
	}
}

// commitIsLate reports whether a proposal has waited for longer than a lost packet and the disks explain.
func (r *Replica) commitIsLate() bool {
	pending := r.proposals.pending
	return len(pending) > 0 && r.now-pending[0].since > 2*r.steering.quorumRoundTrip+r.steering.diskDelay+TickPeriod/2
}

func (r *Replica) paces(p *peer) bool { return p.paced && r.role == raft.StateLeader }

// paceOf is in bytes a second.
func (r *Replica) paceOf(p *peer) int {
	return r.pacing.rate + r.pacing.rate/4 + max(p.gain, catchUpRate)
}

func (r *Replica) spendPace(p *peer, bytes int) {
	p.nextPieceAt = r.now + min(time.Duration(bytes)*time.Second/time.Duration(r.paceOf(p)), maxPause)
}

// sendPaced sends a paced peer what is due, and returns when the rest will be.
func (r *Replica) sendPaced(p *peer) time.Duration {
	if r.now >= p.nextPieceAt && len(p.stream) > 0 {
		if r.backedUp(p) {
			return r.awaitLink(p)
		}
		count, bytes := 0, 0
		for ; count < len(p.stream) && bytes < maxHeldBytes; count++ {
			bytes += entryBytes(p.stream[count])
		}
		rest, restBytes := p.stream[count:], p.streamBytes-bytes
		p.stream, p.streamBytes = p.stream[:count:count], bytes
		r.sendStream(p)
		p.stream, p.streamBytes = rest, restBytes
		r.spendPace(p, bytes)
	}
	if len(p.stream) == 0 && p.wanted == nil {
		return never
	}
	return max(p.nextPieceAt, r.now+time.Millisecond)
}

// sendBacklog sends in pieces what has built up for a peer that is no longer paced.
func (r *Replica) sendBacklog(p *peer) {
	for p.streamBytes > 2*maxAppendBytes && len(p.stream) > 1 && !r.backedUp(p) {
		p.nextPieceAt = r.now
		r.sendPaced(p)
	}
}

// onChunkRequest answers another replica's request for a chunk, at once unless it is paced.
func (r *Replica) onChunkRequest(from string, request *wire.SnapshotRequest) {
	p := r.peer(from)
	if p != nil {
		if p.wanted = nil; r.paces(p) && r.now < p.nextPieceAt {
			p.wanted = request
			return
		}
		if r.paces(p) {
			// A whole chunk at once would overflow a narrow link's queue, however long the pause after it.
			piece := uint32(max(r.paceOf(p)/piecesPerSecond, maxHeldBytes))
			request.Bytes = min(cmp.Or(request.Bytes, piece), piece)
		}
	}
	if chunk := r.readChunk(from, request, false); chunk != nil {
		if r.send(from, PathBulk, &wire.Envelope{SnapshotChunk: chunk}); p != nil {
			r.spendPace(p, chunk.SizeVT())
		}
	}
}
