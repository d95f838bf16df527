package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/wire"
)

// spans remembers the highest index in each segment, to know when the segment may go.
type spans struct {
	mu   sync.Mutex
	list []span
}

type span struct {
	segment wal.Segment
	last    uint64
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
	if n := len(entries); n > 0 {
		current := &s.list[len(s.list)-1]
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

func (s *Store) truncateLog(checkpoint uint64) {
	s.check(s.log.Remove(s.spans.firstNeeded(checkpoint)))
}

// openLog replays the records, and keeps the last identity and the entries after its checkpoint.
func (s *Store) openLog() (err error) {
	var identity *wire.Identity
	var entries []*raftpb.Entry
	var previous wal.Segment
	var seal uint64
	s.log, err = wal.Open(s.Dir, func(segment wal.Segment, encoded []byte) error {
		record := &wire.LogRecord{}
		readable := record.UnmarshalVT(encoded) == nil && record.Identity != nil
		// Each record counts one write, so a damaged record in the middle of the log leaves a gap.
		follows := readable && (identity == nil || record.Identity.Writes == identity.Writes+1)
		switch {
		case segment == previous && (!follows || record.Seal != seal):
			// These are a reused file's old bytes, behind an append that was torn.
			return wal.ErrStale
		case !readable:
			return fmt.Errorf("log segment %d is intact, but this release cannot read it", segment)
		case !follows:
			// Damage ends a segment, so a gap shows only at the next one's start.
			return fmt.Errorf("%w: log segment %d", ErrCorrupt, segment)
		}
		previous, seal = segment, record.Seal
		write := replica.LogWrite{Identity: record.Identity, Clear: record.Clear, Entries: replica.EntriesFromWire(record.Entries)}
		if identity = write.Identity; write.Clear {
			entries = nil
		}
		if len(write.Entries) > 0 {
			kept, _ := slices.BinarySearchFunc(entries, write.Entries[0].GetIndex(), compareIndex)
			entries = append(entries[:kept], write.Entries...)
		}
		s.spans.note(segment, write.Clear, write.Entries)
		return nil
	})
	if err != nil {
		return err
	}
	view := s.View(identity.GetGeneration())
	defer view.Close()
	checkpoint := view.Checkpoint()
	if checkpoint == nil && identity.GetGeneration() > 0 {
		return fmt.Errorf("%w: the log's checkpoint is missing", ErrCorrupt)
	}
	last := checkpoint.GetIndex()
	first, _ := slices.BinarySearchFunc(entries, last+1, compareIndex)
	for _, entry := range entries[first:] {
		if last++; entry.GetIndex() != last {
			return fmt.Errorf("%w: log entry %d is missing", ErrCorrupt, last)
		}
	}
	if identity.GetCommit() > last {
		return fmt.Errorf("%w: the log ends before its commit index", ErrCorrupt)
	}
	s.saved = replica.Saved{Identity: identity, Entries: entries[first:]}
	return nil
}

func compareIndex(entry *raftpb.Entry, index uint64) int { return cmp.Compare(entry.GetIndex(), index) }

// newSeal draws the secret of the segments that one run writes.
func newSeal() uint64 {
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	return binary.LittleEndian.Uint64(secret[:]) | 1
}

func (s *Store) writeLog(writes []replica.LogWrite) {
	records := make([]wal.Record, len(writes))
	for i, write := range writes {
		records[i] = &wire.LogRecord{Identity: write.Identity, Clear: write.Clear, Entries: replica.EntriesToWire(write.Entries), Seal: s.seal}
	}
	segment, err := s.log.Append(records)
	s.check(err)
	s.mark.set(writes[len(writes)-1].Identity)
	for _, write := range writes {
		s.spans.note(segment, write.Clear, write.Entries)
	}
}
