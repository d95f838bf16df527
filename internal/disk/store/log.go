package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/wire"
)

// Writes that have built up share a sync up to about this size, which bounds the buffer and the segment.
const maxSyncBytes = 4 << 20

// spans remembers the highest index in each segment, to know when the segment may go.
type spans struct {
	mu   sync.Mutex
	list []span
}

type span struct {
	segment wal.Segment
	last    uint64
	writes  int
}

func (s *spans) note(segment wal.Segment, cleared bool, entries []*raftpb.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cleared {
		s.list = nil
	}
	if n := len(s.list); n == 0 || s.list[n-1].segment != segment {
		s.list = append(s.list, span{segment: segment})
	}
	current := &s.list[len(s.list)-1]
	current.writes++
	if n := len(entries); n > 0 {
		current.last = max(current.last, entries[n-1].GetIndex())
	}
}

// firstNeeded is the oldest segment with entries after a checkpoint. The newest is always needed,
// for its identity.
func (s *spans) firstNeeded(checkpoint uint64) wal.Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.list) > 1 && s.list[0].last <= checkpoint {
		s.list = s.list[1:]
	}
	if len(s.list) == 0 {
		return 0
	}
	return s.list[0].segment
}

// reaching lists the segments that may hold an index.
func (s *spans) reaching(index uint64) (segments []wal.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, span := range s.list {
		if span.last >= index {
			segments = append(segments, span.segment)
		}
	}
	return segments
}

// PaddedBytes is about the least that the log's writes take on disk, however small they are.
func (s *Store) PaddedBytes() (bytes int) {
	s.spans.mu.Lock()
	defer s.spans.mu.Unlock()
	for _, span := range s.spans.list {
		// Writes that shared a sync share their padding.
		bytes += min(span.writes*wal.LeastAppendBytes, wal.SegmentBytes)
	}
	return bytes
}

// ReadLog reads to the end of the entry's segment. What it cannot read, a snapshot makes up for.
func (s *Store) ReadLog(index, term uint64) []*raftpb.Entry {
	var entries []*wire.Entry
	for _, segment := range s.spans.reaching(index) {
		var first *wire.LogRecord
		err := s.log.Read(segment, func(_ wal.Segment, encoded []byte) error {
			record := &wire.LogRecord{}
			if record.UnmarshalVTUnsafe(encoded) != nil || first != nil && record.Seal != first.Seal {
				return wal.ErrStale
			}
			first = cmp.Or(first, record)
			for _, entry := range record.Entries {
				if entry.Index == index+uint64(len(entries)) && entry.Term == term {
					entries = append(entries, entry)
				}
			}
			return nil
		})
		if err != nil || len(entries) > 0 {
			break
		}
	}
	return raftlog.EntriesFromWire(entries)
}

// truncateLog starts to remove the segments that a checkpoint has made needless, and waits for that only if the disk needs
// their room. Each takes a sync or two, and the log that was kept for a peer may be hundreds of them.
func (s *Store) truncateLog(checkpoint uint64) {
	removed := make(chan struct{})
	s.removals.push(s.spans.firstNeeded(checkpoint), func() { close(removed) })
	if !s.Shared.short() {
		return
	}
	select {
	case <-removed:
	case <-s.ctx.Done():
	}
}

func (s *Store) removeSegments(before []wal.Segment) {
	s.check(s.whenSpace(func() error { return s.log.Remove(slices.Max(before)) }))
}

func (s *Store) writeLog(writes []replica.LogWrite) {
	s.end.Lock()
	defer s.end.Unlock()
	for len(writes) > 0 {
		var records []wal.Record
		bytes := 0
		for ; len(records) < len(writes) && bytes < maxSyncBytes; bytes += records[len(records)-1].SizeVT() {
			write := writes[len(records)]
			if n := len(write.Entries); n > 0 {
				s.end.reach = write.Entries[n-1].GetIndex()
			} else if write.Clear {
				s.end.reach = write.Identity.Commit
			}
			write.Identity.Reach = s.end.reach
			records = append(records, &wire.LogRecord{
				Identity: write.Identity, Clear: write.Clear, Entries: raftlog.EntriesToWire(write.Entries), Seal: s.seal, Synced: writes[0].Identity.Writes - 1,
			})
		}
		segment, err := s.log.Append(records)
		s.check(err)
		s.check(s.mark.set(writes[len(records)-1].Identity))
		s.end.at, s.end.unattested = time.Now(), writes[len(records)-1].Identity.Writes
		if segment != s.end.segment {
			s.end.segment = segment
			s.check(s.attest())
		}
		for _, write := range writes[:len(records)] {
			s.spans.note(segment, write.Clear, write.Entries)
		}
		s.Shared.wrote(bytes)
		writes = writes[len(records):]
	}
}
