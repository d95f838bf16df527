package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// A copy whose source is lost goes on from another, although that has another checkpoint. The reader starts from the first key
// again, and sends the digests of what it has. The source leaves out whatever matches, and the reader deletes the rest of its own.
//
// Say that the reader has a=1, b=2 and c=3, and the new source has a=1 and c=4. The chunk names a's digest and brings c=4, so b goes.

// A request names at most maxKnownKeys, and maxKnownChunks' worth of bytes.
const maxKnownKeys, maxKnownChunks = 8192, 2

// digest stands for a key and its value. Clients choose those, so it must resist collisions.
type digest [16]byte

func digestOf(key string, value []byte) digest {
	hash := sha256.New()
	hash.Write(append(binary.AppendUvarint(nil, uint64(len(key))), key...))
	hash.Write(value)
	return digest(hash.Sum(nil))
}

// digests is a set of them.
type digests map[digest]bool

func unpackDigests(packed []byte) digests {
	set := digests{}
	for one := range slices.Chunk(packed, len(digest{})) {
		if len(one) == len(digest{}) {
			set[digest(one)] = true
		}
	}
	return set
}

// find returns the digest of a key and value, if the set has it.
func (set digests) find(key string, value []byte) []byte {
	if len(set) == 0 {
		return nil
	}
	if d := digestOf(key, value); set[d] {
		return d[:]
	}
	return nil
}

// leftover is what copies that broke off have written to the next generation.
type leftover struct {
	// until is greater than all its keys, and empty if there are none.
	until string
	since time.Duration
}

// covers reports whether it may have keys from one on.
func (l leftover) covers(from []byte) bool { return string(from) < l.until }

// shelveFetch ends a copy that is not being written, and keeps its part for the next.
func (r *Replica) shelveFetch() {
	s := &r.snapshots
	if s.fetch != nil {
		s.leftover = leftover{max(s.leftover.until, string(s.fetch.request.GetFrom())), r.now}
	}
	s.fetch = nil
}

func (r *Replica) scanStaged(from []byte, visit func(key string, value []byte) bool) {
	staged := r.Disk.View(r.identity.Generation + 1)
	defer staged.Close()
	staged.Scan(string(from), visit)
}

// nameKnown tells the source what it need not send. Such chunks are asked for one at a time.
func (r *Replica) nameKnown(request *wire.SnapshotRequest) {
	if !r.snapshots.leftover.covers(request.From) || request.Known != nil {
		return
	}
	request.Ahead = 0
	keys, bytes := 0, 0
	r.scanStaged(request.From, func(key string, value []byte) bool {
		if keys == maxKnownKeys || bytes >= maxKnownChunks*r.ChunkBytes {
			request.KnownUntil = []byte(key)
			return false
		}
		d := digestOf(key, value)
		request.Known = append(request.Known, d[:]...)
		keys, bytes = keys+1, bytes+len(key)+len(value)
		return true
	})
}

// outdated returns the deletes of the leftover keys in a chunk's range that its source has not said to keep.
func (r *Replica) outdated(chunk *wire.SnapshotChunk) (deletes []Change) {
	if !r.snapshots.leftover.covers(chunk.From) {
		return nil
	}
	kept := unpackDigests(chunk.Kept)
	r.scanStaged(chunk.From, func(key string, value []byte) bool {
		if len(chunk.Next) > 0 && key >= string(chunk.Next) {
			return false
		}
		if kept.find(key, value) == nil {
			deletes = append(deletes, Change{Key: key})
		}
		return true
	})
	return deletes
}
