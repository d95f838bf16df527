package store

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/wire"
)

// place says where an entry of the log lies. A log may be larger than memory, if it was written
// with more, so a start first finds the entries and then reads those that it needs.
type place struct {
	index, term uint64
	segment     wal.Segment
	bytes       int
}

func compareIndex(p place, index uint64) int { return cmp.Compare(p.index, index) }

// survey checks the records of a log in order, and keeps the last identity and the entries' places.
type survey struct {
	identity *wire.Identity
	places   []place
	// segment is the newest that has a record. first is the oldest, or zero if the log still has its first write.
	first, segment wal.Segment
	seal           uint64
	spans          *spans
}

func (v *survey) visit(segment wal.Segment, encoded []byte) error {
	record := &wire.LogRecord{}
	readable := record.UnmarshalVTUnsafe(encoded) == nil && record.Identity != nil
	// Each record counts one write, so a damaged record in the middle of the log leaves a gap.
	follows := readable && (v.identity == nil || record.Identity.Writes == v.identity.Writes+1)
	switch {
	case segment == v.segment && (!follows || record.Seal != v.seal):
		// These are a reused file's old bytes, behind an append that was torn.
		return wal.ErrStale
	case !readable:
		return fmt.Errorf("log segment %d is intact, but this release cannot read it", segment)
	case !follows:
		// Damage ends a segment, so a gap shows only at the next one's start.
		return fmt.Errorf("%w: log segment %d", ErrCorrupt, segment)
	}
	if v.identity == nil && record.Identity.Writes > 1 {
		v.first = segment
	}
	v.identity, v.segment, v.seal = record.Identity, segment, record.Seal
	if record.Clear {
		v.places = nil
	}
	if len(record.Entries) > 0 {
		kept, _ := slices.BinarySearchFunc(v.places, record.Entries[0].Index, compareIndex)
		v.places = v.places[:kept]
	}
	for _, entry := range record.Entries {
		v.places = append(v.places, place{entry.Index, entry.Term, segment, len(entry.Data)})
	}
	v.spans.note(segment, record.Clear, raftlog.EntriesFromWire(record.Entries))
	return nil
}

// openLog finds the last identity and the entries after its checkpoint.
func (s *Store) openLog() (err error) {
	found := survey{spans: &s.spans}
	if s.log, err = wal.Open(s.Dir, s.whenSpace, found.visit); err != nil {
		return err
	}
	if err = found.checkEnd(s.log); err != nil {
		return err
	}
	if err = s.checkPostscript(found.identity.GetWrites()); err != nil {
		return err
	}
	s.seal = newSeal(found.seal)
	identity := found.identity
	checkpoint, err := s.checkpoint(identity.GetGeneration())
	if err != nil {
		return err
	}
	if checkpoint == nil && identity.GetGeneration() > 0 {
		return fmt.Errorf("%w: the log's checkpoint is missing", ErrCorrupt)
	}
	last := checkpoint.GetIndex()
	first, _ := slices.BinarySearchFunc(found.places, last+1, compareIndex)
	places := found.places[first:]
	for _, p := range places {
		if last++; p.index != last {
			return fmt.Errorf("%w: log entry %d is missing", ErrCorrupt, last)
		}
	}
	// The count of writes does not show the loss of the oldest segment, or of the newest checkpoint, if no entry is in a later segment.
	if reach := max(identity.GetReach(), identity.GetCommit()); reach > last {
		return fmt.Errorf("%w: the log has reached entry %d, and now ends at %d", ErrCorrupt, reach, last)
	}
	// Release 0.6.0 saved no reach.
	if broken := s.log.Broken(); identity.GetReach() == 0 && len(found.places) == 0 && len(broken) > 0 && broken[0] < found.first {
		return fmt.Errorf("%w: log segment %d has lost its start", ErrCorrupt, broken[0])
	}
	if s.end.reach = last; identity != nil {
		identity.Reach = 0
	}
	atEnd := func(segment wal.Segment) bool { return segment >= found.segment }
	s.saved = replica.Saved{Identity: identity, BrokenEnd: slices.ContainsFunc(s.log.Broken(), atEnd)}
	// The newest entries stay in memory: all that may not be committed, and what else fits.
	start, bytes := len(places), 0
	for start > 0 && (s.ReplayBytes == 0 || bytes < s.ReplayBytes || places[start-1].index > identity.Commit) {
		start--
		bytes += places[start].bytes
	}
	if start > 0 {
		s.saved.Backlog = &backlog{s, places[:start]}
	}
	s.saved.Entries, err = s.read(places[start:])
	return err
}

// read fetches consecutive entries.
func (s *Store) read(places []place) ([]*raftpb.Entry, error) {
	if len(places) == 0 {
		return nil, nil
	}
	entries := make([]*wire.Entry, len(places))
	for done := 0; done < len(places); {
		segment, sought := places[done].segment, done
		err := s.log.Read(segment, func(_ wal.Segment, encoded []byte) error {
			record := &wire.LogRecord{}
			if err := record.UnmarshalVT(encoded); err != nil {
				return err
			}
			for _, entry := range record.Entries {
				// An entry that a later one replaced has another term.
				if i := entry.Index - places[0].index; i < uint64(len(places)) && entry.Term == places[i].term && entries[i] == nil {
					entries[i] = entry
				}
			}
			for done < len(places) && entries[done] != nil {
				done++
			}
			if done == len(places) || places[done].segment != segment {
				return wal.ErrStale
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if done == sought {
			return nil, fmt.Errorf("%w: log segment %d changed while it was read", ErrCorrupt, segment)
		}
	}
	return raftlog.EntriesFromWire(entries), nil
}

// backlog implements replica.Backlog.
type backlog struct {
	store  *Store
	places []place
}

func (b *backlog) Next() ([]*raftpb.Entry, error) {
	count := 0
	for bytes := 0; count < len(b.places) && bytes < b.store.ReplayBytes; count++ {
		bytes += b.places[count].bytes
	}
	next := b.places[:count]
	b.places = b.places[count:]
	return b.store.read(next)
}

func (b *backlog) Save(write replica.StateWrite) { b.store.writeState([]replica.StateWrite{write}) }
