package replica

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/kestrel/internal/core/order"
	"example.com/kestrel/internal/wire"
)

// Past this many open views the oldest is closed, and its reader starts again.
const maxViews = 8

// A copy's first chunk is small, since nothing is known of the link.
const firstChunkBytes, leastChunkBytes = 64 << 10, 4 << 10

// snapshots copies the state between replicas. The receiver pulls some chunks while it writes the
// last into the next generation on its disk, so memory stays bounded and its old state stays whole until the
// one write that switches generations.
type snapshots struct {
	views    []*openView
	fetch    *fetch
	leftover leftover
	// slowness is by how much the last chunk took longer than it should.
	slowness time.Duration
	// diskFullUntil is set when a copy has used up the disk, or would not fit in memory.
	diskFullUntil time.Duration
	// leaderOnlyUntil is set when a copy begins at a follower. If another is soon needed, that one has not done.
	leaderOnlyUntil time.Duration
}

type openView struct {
	View
	id uint64
	// reader is the replica that copies the view, and empty for a backup.
	reader string
	usedAt time.Duration
	sent   []sentChunk
}

type fetch struct {
	site         string
	leader, term uint64
	request      *wire.SnapshotRequest
	// wantedAt and askedAt are when the request was first and last sent, and heardAt when a chunk last came.
	wantedAt, askedAt, heardAt time.Duration
	// appended is the replica's when the copy began, and index that of the checkpoint once a chunk has come.
	appended, index uint64
	// keys is the memory that the state will take, if the site is new to the group.
	keys int
	// writing is set while a chunk is on its way to the disk, staged from the last chunk on, and
	// installing once Raft has accepted the snapshot.
	writing, staged, installing bool
	// early has the next chunks, if they came before the last was written.
	early []*wire.SnapshotChunk
	taken []takenChunk
	// waiting describes a staged copy that Raft cannot be offered until a leader is known.
	waiting *wire.Checkpoint
	// orphaned says that the source has started again, and so no longer has the view.
	orphaned bool
	// announced is the index of the leader's checkpoint. paused says that the request waits here, and has not been sent.
	announced uint64
	paused    bool
	// copied counts the bytes of its chunks.
	copied int
	chore  order.Chore
}

// follows reports whether a chunk is the next that the copy lacks.
func (f *fetch) follows(chunk *wire.SnapshotChunk) bool {
	if f.request.View != 0 && f.request.View != chunk.View {
		return false
	}
	if n := len(f.early); n > 0 {
		return len(f.early[n-1].Next) > 0 && bytes.Equal(chunk.From, f.early[n-1].Next)
	}
	return bytes.Equal(chunk.From, f.request.From)
}

// loseSource has a copy from a site given up at the next tick. While it seems to go on, it holds off recovery elections and other leaders' copies.
func (s *snapshots) loseSource(site string) {
	if s.fetch != nil && s.fetch.site == site {
		s.fetch.orphaned = true
	}
}

func (s *snapshots) founding() bool { return s.fetch != nil && s.fetch.site == "" }

// readBy is the index of the view that a replica last read, or zero if none is open.
func (s *snapshots) readBy(site string) uint64 {
	var last *openView
	for _, view := range s.views {
		if view.reader == site && (last == nil || view.usedAt >= last.usedAt) {
			last = view
		}
	}
	if last == nil {
		return 0
	}
	return last.Checkpoint().GetIndex()
}

// view returns nil unless that view is open.
func (s *snapshots) view(id uint64) *openView {
	if i := slices.IndexFunc(s.views, func(view *openView) bool { return view.id == id }); i >= 0 {
		return s.views[i]
	}
	return nil
}

// readChunk returns nil if the view has been closed.
func (r *Replica) readChunk(reader string, request *wire.SnapshotRequest, salvage bool) *wire.SnapshotChunk {
	s := &r.snapshots
	id := request.View
	if id == 0 {
		if !r.hasState() || r.Witness() || s.fetch != nil && s.fetch.staged {
			return nil
		}
		if len(s.views) == maxViews {
			s.views[0].Close()
			s.views = s.views[1:]
		}
		id = r.randomID()
		opened := &openView{id: id, reader: reader}
		if salvage {
			opened.View = r.salvageView()
		} else {
			opened.View = r.Disk.View(r.table.generation)
		}
		s.views = append(s.views, opened)
	}
	view := s.view(id)
	if view == nil {
		return nil
	}
	view.usedAt = r.now
	chunk := &wire.SnapshotChunk{View: id, From: request.From, Checkpoint: view.Checkpoint()}
	size, limit := 0, min(r.ChunkBytes, cmp.Or(int(request.Bytes), r.ChunkBytes))
	known := unpackDigests(request.Known)
	view.Scan(string(request.From), func(key string, value []byte) bool {
		if size >= limit || len(request.KnownUntil) > 0 && key >= string(request.KnownUntil) {
			chunk.Next = []byte(key)
			return false
		}
		if kept := known.find(key, value); kept != nil {
			chunk.Kept = append(chunk.Kept, kept...)
			return true
		}
		chunk.Keys = append(chunk.Keys, []byte(key))
		chunk.Values = append(chunk.Values, bytes.Clone(value))
		size += len(key) + len(value)
		return true
	})
	return chunk
}

func (r *Replica) closeViews(unusedSince time.Duration) {
	r.snapshots.views = slices.DeleteFunc(r.snapshots.views, func(view *openView) bool {
		if reader := r.peer(view.reader); view.usedAt >= unusedSince || unusedSince != never && reader != nil && reader.Heard() && reader.Heartbeat.Copying == view.id {
			return false
		}
		view.Close()
		return true
	})
}

// Fetching reports whether a snapshot is coming in. Any replica's checkpoint is committed, so the
// copy goes on through a change of leader; it might otherwise never outlast one.
func (r *Replica) Fetching() bool {
	f := r.snapshots.fetch
	if f == nil || f.request.GetView() == 0 {
		return false
	}
	source := r.peer(f.site)
	return source != nil && source.Heard() && r.now-f.heardAt < chunkRetry/2+2*r.snapshots.slowness
}

// startFetch answers a leader's announcement of a snapshot.
func (r *Replica) startFetch(from string, announcement *raftpb.Message) {
	if index := announcement.GetIndex(); index != 0 && index <= r.applied {
		// Raft answers how far this replica has come.
		announcement.Snapshot = raftSnapshot(r.table.saved)
		r.step(announcement)
		return
	}
	current := r.snapshots.fetch
	if current != nil && current.waiting != nil && announcement.GetTerm() >= r.identity.Term {
		current.leader, current.term = announcement.GetFrom(), announcement.GetTerm()
		r.offerSnapshot(current.waiting)
		return
	}
	if announcement.GetTerm() < r.identity.Term || r.now < r.snapshots.diskFullUntil ||
		current != nil && (current.writing || current.staged || current.term >= announcement.GetTerm() || r.Fetching()) {
		return
	}
	r.shelveFetch()
	r.snapshots.fetch = &fetch{
		site: r.chooseSource(from), leader: announcement.GetFrom(), term: announcement.GetTerm(), announced: announcement.GetIndex(),
		request: &wire.SnapshotRequest{Bytes: firstChunkBytes}, wantedAt: r.now, heardAt: r.now, appended: r.appended,
	}
	if leader := r.peer(from); leader != nil {
		r.snapshots.fetch.keys = int(leader.Heartbeat.KeyBytes)
	}
	if !r.reserveKeys() {
		r.Logger.Warn("no memory for the keys of a copy of the state")
		r.snapshots.diskFullUntil = r.now + diskFullFor
		r.abandonFetch()
		return
	}
	// They must hear of it before they drop more of the log.
	for _, p := range r.peers {
		p.heartbeatDue = true
	}
	r.askForChunk()
}

// abandonFetch frees what has been copied.
func (r *Replica) abandonFetch() {
	r.snapshots.fetch, r.snapshots.leftover = nil, leftover{}
	r.Disk.Save(StateWrite{Generation: r.identity.Generation + 1, Clear: true}, func() {})
}

// copying is the view that the replica is reading at a site, or zero.
func (s *snapshots) copying(site string) uint64 {
	if s.fetch == nil || s.fetch.site != site {
		return 0
	}
	return s.fetch.request.GetView()
}

// copyIndex is nil unless a copy is under way.
func (s *snapshots) copyIndex() *uint64 {
	if s.fetch == nil || s.founding() {
		return nil
	}
	return new(s.fetch.index)
}

// nextChunkBytes asks for what the link carries in chunkTime.
func nextChunkBytes(last int, took time.Duration) uint32 {
	passed := float64(last) * chunkTime.Seconds() / max(took, chunkTime/16).Seconds()
	return uint32(min(max(passed, leastChunkBytes), math.MaxInt32))
}

func (r *Replica) askForChunk() {
	f := r.snapshots.fetch
	if f.paused = !r.mayAsk(); f.paused {
		return
	}
	f.askedAt = r.now
	r.nameKnown(f.request)
	r.send(f.site, PathBulk, &wire.Envelope{SnapshotRequest: f.request})
}

func (r *Replica) onChunk(from string, chunk *wire.SnapshotChunk) {
	f := r.snapshots.fetch
	if f == nil || f.staged || from != f.site || !f.follows(chunk) ||
		len(chunk.Keys) != len(chunk.Values) || chunk.GetCheckpoint().GetMembership() == nil || !r.reads(chunk.Checkpoint.Format) {
		return
	}
	if f.early = append(f.early, chunk); !f.writing {
		r.writeChunk()
	}
}

// writeChunk saves the first of the chunks that have come, and asks for more.
func (r *Replica) writeChunk() {
	f := r.snapshots.fetch
	chunk := f.early[0]
	f.early = slices.Delete(f.early, 0, 1)
	// The node's other replicas need what is left of its disk.
	if r.footprint.Shortage.GetDisk() == wire.Shortage_EXHAUSTED {
		r.Logger.Warn("no room for a copy of the state")
		r.snapshots.diskFullUntil = r.now + diskFullFor
		r.abandonFetch()
		return
	}
	// The announcement was an old one, and the log has caught on since.
	if r.appended > f.appended {
		r.abandonFetch()
		return
	}
	f.index = chunk.Checkpoint.Index
	f.copied += chunk.SizeVT()
	took := r.now - f.wantedAt
	r.snapshots.slowness = min(max(took-chunkTime, 0), slowestChunk)
	write := StateWrite{Generation: r.identity.Generation + 1, Clear: len(chunk.From) == 0 && r.snapshots.leftover.until == "", Changes: r.outdated(chunk)}
	for i, key := range chunk.Keys {
		write.Changes = append(write.Changes, Change{string(key), append([]byte{}, chunk.Values[i]...)})
	}
	f.writing, f.staged = true, len(chunk.Next) == 0
	if f.staged {
		write.Checkpoint = chunk.Checkpoint
	} else {
		f.request = r.requestAfter(chunk, took)
		f.wantedAt = r.now
		r.askForChunk()
	}
	r.Disk.Save(write, func() {
		f.writing, f.heardAt = false, r.now
		if f.staged {
			r.offerSnapshot(chunk.Checkpoint)
		} else if len(f.early) > 0 {
			r.writeChunk()
		}
	})
}

// offerSnapshot lets Raft decide whether the staged state replaces the log. State writes finish
// in order and none starts while a snapshot is staged, so no checkpoint is under way.
func (r *Replica) offerSnapshot(checkpoint *wire.Checkpoint) {
	f := r.snapshots.fetch
	r.drain()
	if r.role == raft.StateFollower && r.leader != 0 && r.identity.Term > f.term {
		f.leader, f.term = r.leader, r.identity.Term
	}
	if f.waiting = nil; f.term < r.identity.Term && r.role != raft.StateLeader {
		// Raft would ignore it in the name of a former leader.
		f.waiting = checkpoint
		return
	}
	r.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &f.leader, To: new(r.identity.Replica), Term: &f.term,
		Snapshot: raftSnapshot(checkpoint),
	})
	r.drain()
	if !f.installing {
		r.abandonFetch()
	}
}

// reviewStaged offers a finished copy again. It holds up checkpoints and recovery elections, so it stays only while an
// ordinary election is likely to bring a leader.
func (r *Replica) reviewStaged() {
	f := r.snapshots.fetch
	if f == nil || f.waiting == nil {
		return
	}
	r.offerSnapshot(f.waiting)
	electing := slices.ContainsFunc(r.peers, r.offers) && r.now-f.heardAt < snapshotPatience
	if f.waiting != nil && !electing {
		r.abandonFetch()
	}
}

func (r *Replica) finishInstall() {
	f := r.snapshots.fetch
	r.snapshots.fetch, r.snapshots.leftover = nil, leftover{}
	must(r.load())
	r.abandonProposals()
	r.server.Reloaded()
	r.Logger.Info("installed a snapshot", "index", r.applied, "from", f.site, "bytes", f.copied)
}

// reviewFetch looks at a copy that waits for its next chunk.
func (r *Replica) reviewFetch(f *fetch) {
	switch s := &r.snapshots; {
	case f.orphaned || r.sourceIsLost():
		r.shelveFetch()
	case f.paused:
		f.wantedAt, f.heardAt = r.now, r.now
		r.askForChunk()
	case r.now-f.heardAt > snapshotPatience+2*s.slowness:
		// The source may be gone, or the link too slow for even one chunk.
		if source := r.peer(f.site); source != nil && source.Heard() && source.Heartbeat.Leading {
			s.slowness = min(s.slowness+chunkRetry, slowestChunk)
		}
		r.abandonFetch()
	case r.now-f.askedAt > chunkRetry+2*s.slowness:
		// The first answer may only be slow, and the next chunk would wait behind the second.
		f.request.Bytes, f.request.Ahead = leastChunkBytes, 0
		r.askForChunk()
	}
}

func (r *Replica) tickSnapshots() {
	r.closeViews(r.now - snapshotPatience)
	r.reviewStaged()
	if s := &r.snapshots; s.fetch == nil && s.leftover.until != "" && r.now-s.leftover.since > snapshotPatience {
		r.abandonFetch()
	}
	if f := r.snapshots.fetch; f != nil && !f.writing && !f.staged {
		r.reviewFetch(f)
	}
	if r.role != raft.StateLeader {
		return
	}
	// Announcing again is harmless, and makes up for a lost announcement or a failed fetch.
	var waiting []uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := r.peer(r.membership.Site(id))
		if progress.State == tracker.StateSnapshot && p != nil && r.now-p.announcedAt > time.Second {
			waiting = append(waiting, id)
		}
	})
	for _, id := range waiting {
		r.node.ReportSnapshot(id, raft.SnapshotFailure)
	}
}
