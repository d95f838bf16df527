package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"example.com/kestrel/internal/wire"
)

// logNeeded returns the index after which some live follower wants the log from memory, and that after which
// a peer needs it that is making progress, through a snapshot or through the log. Either may be the greatest index.
//
// Every replica keeps the second, since any may lead before that peer has caught up. Say that D copies A's
// checkpoint 100, and B takes over at entry 900. Without entries 101 to 900, B could only have D copy it all again.
func (r *Replica) logNeeded() (wanted, awaited uint64) {
	wanted, awaited = math.MaxUint64, math.MaxUint64
	first, _ := r.log.FirstIndex()
	for _, p := range r.peers {
		awaited = min(awaited, r.awaitedBy(p, max(first-1, r.log.KeptAfter())))
	}
	if r.role != raft.StateLeader {
		return wanted, awaited
	}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := r.peer(r.membership.Site(id))
		if p == nil || r.membership.IsWitness(id) {
			return
		}
		// The follower need not be heard: it sends no heartbeat while it loads a large snapshot.
		if copied := r.snapshots.readBy(p.Site); copied > progress.Match && copied+1 >= first {
			awaited = min(awaited, copied)
		} else if p.Heard() && progress.Match+1 >= first {
			wanted = min(wanted, progress.Match)
			if r.advances(p) {
				awaited = min(awaited, progress.Match)
			}
		}
	})
	return min(wanted, awaited), awaited
}

func (r *Replica) advances(p *peer) bool { return r.now-p.advancedAt < snapshotPatience }

// awaitedBy is the index after which a peer needs the log by its own word. It is the greatest
// if the peer keeps up, stands still, or needs more than the entries after keptAfter.
func (r *Replica) awaitedBy(p *peer, keptAfter uint64) uint64 {
	said := p.Heartbeat
	index := said.LastIndex
	switch {
	case !r.advances(p), said.Witness, said.CopyIndex == nil && !said.Lagging:
		return math.MaxUint64
	case said.GetCopyIndex() > 0:
		index = said.GetCopyIndex()
	case said.CopyIndex != nil:
		// Its source has yet to choose the checkpoint.
		index = keptAfter
	}
	if index < keptAfter {
		return math.MaxUint64
	}
	return index
}

// putsOffCopy reports whether the first request for a large copy now waits for a new checkpoint. The other voters
// may have dropped the log after this replica's last one, but keep all that they have once they hear of the copy.
// A follower's last one may be older than the leader's log, however small the state.
// If that takes so long that the request is repeated, the last one will do.
func (r *Replica) putsOffCopy(p *peer, request *wire.SnapshotRequest) bool {
	repeated := p.opening != nil
	p.opening = nil
	if request.View != 0 || repeated || r.applied == r.table.saved.Index || r.footprint.live <= r.ChunkBytes && r.role == raft.StateLeader {
		return false
	}
	p.opening = request
	r.table.waiting = append(r.table.waiting, func() {
		if p.opening == request {
			r.onChunkRequest(p.Site, request)
		}
	})
	return true
}

// logToKeep is the index after which the disk should keep the log beyond a checkpoint, or the greatest if it should not. It does so
// for a peer that copies the state, is a whole checkpoint behind or may soon need more than the memory keeps, in at most half
// of the room that it has to spare.
func (r *Replica) logToKeep() uint64 {
	_, awaited := r.logNeeded()
	copied := slices.ContainsFunc(r.peers, func(p *peer) bool { return p.Heartbeat.GetCopyIndex() == awaited })
	if awaited > r.table.saved.Index && !copied && !r.outgrowsMemory(awaited) || awaited < r.log.KeptAfter() {
		return math.MaxUint64
	}
	padded := 0
	if r.PaddedBytes != nil {
		padded = r.PaddedBytes()
	}
	if max(r.log.SpilledBytes()+r.footprint.kept, padded) > r.KeptLogBytes || max(r.log.SpilledBytes(), padded)/2 > r.footprint.Disk {
		return math.MaxUint64
	}
	return awaited
}

// outgrowsMemory reports whether a leader's log after an index is a good part of the least that it keeps in memory.
// On a node of 256 MB that is under a second of heavy writes, and a follower that fell further behind would need a snapshot.
func (r *Replica) outgrowsMemory(index uint64) bool {
	bytes, _ := r.appliedAfter(index)
	return bytes > r.footprint.Log/3/4
}
