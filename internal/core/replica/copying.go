package replica

import (
	"bytes"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// A copy's reader asks for the next chunk that it lacks, and says how many bytes from there on may be on their way.
// That is twice what has come in the last round trip, so it doubles until the link or the disk is full. A source of
// 0.7.0 sends only the chunk that is named, and a reader of 0.7.0 names nothing more.

// A chunk takes at most this part of the reader's window, so that some are on their way while it writes one.
const chunksPerWindow = 8

// sentChunk is one that the reader has not yet asked beyond.
type sentChunk struct {
	from, next []byte
	bytes      int
}

// nextChunk returns the request for the next chunk that a reader should be sent now, or nil.
func (v *openView) nextChunk(request *wire.SnapshotRequest) *wire.SnapshotRequest {
	i := slices.IndexFunc(v.sent, func(c sentChunk) bool { return bytes.Equal(c.from, request.From) })
	if i < 0 || request.Ahead == 0 {
		v.sent = nil
		return request
	}
	v.sent = v.sent[i:]
	last, onTheirWay := v.sent[len(v.sent)-1], 0
	for _, c := range v.sent {
		onTheirWay += c.bytes
	}
	if len(last.next) == 0 || onTheirWay+last.bytes > int(request.Ahead) {
		return nil
	}
	return &wire.SnapshotRequest{View: v.id, From: last.next, Bytes: request.Bytes}
}

// onChunkRequest sends another replica the chunks that it has room for, at once unless it is paced.
func (r *Replica) onChunkRequest(from string, request *wire.SnapshotRequest) {
	p := r.peer(from)
	for more := true; more; more = request.Ahead > 0 {
		if p != nil && (!p.appends.AdmitChunk(request) || r.putsOffCopy(p, request)) {
			return
		}
		next, view := request, r.snapshots.view(request.View)
		if view != nil {
			next = view.nextChunk(request)
		}
		// The transport would drop a chunk for which its queue has no room.
		if next == nil || next != request && r.Network.Backlog(from, PathBulk) > r.InflightBytes/3 {
			return
		}
		chunk := r.readChunk(from, next, false)
		if chunk == nil {
			return
		}
		size := chunk.SizeVT()
		r.send(from, PathBulk, &wire.Envelope{SnapshotChunk: chunk})
		if p != nil {
			p.appends.Spend(size)
		}
		if view == nil {
			return
		}
		view.sent = append(view.sent, sentChunk{bytes.Clone(next.From), chunk.Next, size})
	}
}

// takenChunk is one that the reader has begun to write.
type takenChunk struct {
	at    time.Duration
	bytes int
}

// requestAfter returns the request that follows a chunk, which has taken so long to come.
func (r *Replica) requestAfter(chunk *wire.SnapshotChunk, took time.Duration) *wire.SnapshotRequest {
	f, size := r.snapshots.fetch, chunk.SizeVT()
	f.taken = slices.DeleteFunc(f.taken, func(c takenChunk) bool { return r.now-c.at > r.distance(f.site) })
	f.taken = append(f.taken, takenChunk{r.now, size})
	lately := 0
	for _, c := range f.taken {
		lately += c.bytes
	}
	request := &wire.SnapshotRequest{View: chunk.View, From: chunk.Next, Ahead: 1}
	request.Bytes = min(nextChunkBytes(size, took), uint32(r.InflightBytes/chunksPerWindow))
	// A link that is slow over one chunk is full already.
	if took < chunkTime/2 {
		request.Ahead = uint32(min(2*lately+size/2, r.InflightBytes, r.CopiedChunks*r.ChunkBytes))
	}
	return request
}
