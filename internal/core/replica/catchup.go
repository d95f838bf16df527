package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/wire"
)

// pacing is how a leader fares. When a region returns, every leader has a backlog for its voters
// there. Sent at full speed from machines that are already full, it starves the renewals on them.
type pacing struct {
	strainedAt time.Duration
	// rate is the log's recent growth in bytes a second, and volume the replica's at the last tick.
	rate, volume int
}

// catchUp paces the log and the snapshot of a peer that lags, and that the quorum does not need.
type catchUp struct {
	paced bool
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
	for _, p := range r.peers {
		lags := !r.caughtUp(p.heartbeat.Replica)
		if !lags || !r.hears(p) || p.keptUpAt == 0 {
			p.keptUpAt = r.now
		}
		p.paced = lags && quorate && r.now-r.pacing.strainedAt < strainedFor && r.now-p.keptUpAt < pacedFor
	}
}

func (r *Replica) paces(p *peer) bool { return p.paced && r.role == raft.StateLeader }

func (r *Replica) spendPace(p *peer, bytes int) {
	p.nextPieceAt = r.now + min(time.Duration(bytes)*time.Second/time.Duration(r.pacing.rate+r.pacing.rate/4+catchUpRate), maxPause)
}

// sendPaced sends a paced peer what is due, and returns when the rest will be.
func (r *Replica) sendPaced(p *peer) time.Duration {
	if r.now >= p.nextPieceAt && len(p.stream) > 0 {
		count, bytes := 0, 0
		for ; count < len(p.stream) && bytes < maxHeldBytes; count++ {
			for _, entry := range p.stream[count].Entries {
				bytes += len(entry.Data) + 1
			}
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
	for p.streamBytes > 2*maxAppendBytes && len(p.stream) > 1 {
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
	}
	if chunk := r.readChunk(from, request, false); chunk != nil {
		if r.send(from, PathBulk, &wire.Envelope{SnapshotChunk: chunk}); p != nil {
			r.spendPace(p, chunk.SizeVT())
		}
	}
}
