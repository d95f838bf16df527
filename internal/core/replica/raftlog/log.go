package raftlog

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// EntryOverheadBytes is roughly what an entry costs in memory beyond its data.
const EntryOverheadBytes = 200

// Log is the synced tail of the log, in memory. The disk's copy is read at start, and for the spill.
type Log struct {
	*raft.MemoryStorage
	readDisk func(index, term uint64) []*raftpb.Entry
	spill    spill
	// notedTerm and notedIndex are zero but in a witness.
	notedTerm, notedIndex uint64
}

// New returns an empty log. readDisk returns a synced entry and some that follow it in its term, or none if that is gone.
func New(readDisk func(index, term uint64) []*raftpb.Entry) *Log {
	return &Log{MemoryStorage: raft.NewMemoryStorage(), readDisk: readDisk}
}

// Reset empties the log, for a checkpoint at an index to take its place.
func (l *Log) Reset(index uint64) {
	l.MemoryStorage = raft.NewMemoryStorage()
	l.spill = spill{keptAfter: index}
	l.Note(0, 0)
}

// Note gives a witness's log an end, without the entries. Only Last goes by it, and Raft does not.
func (l *Log) Note(term, index uint64) { l.notedTerm, l.notedIndex = term, index }

// Last names the last entry.
func (l *Log) Last() (term, index uint64) {
	if l.notedIndex != 0 {
		return l.notedTerm, l.notedIndex
	}
	index, err := l.LastIndex()
	must(err)
	term, err = l.Term(index)
	must(err)
	return term, index
}

// KeepAfter notes the index after which the disk has been told to keep the log.
func (l *Log) KeepAfter(index uint64) { l.spill.keptAfter = index }

// KeptAfter returns that index.
func (l *Log) KeptAfter() uint64 { return l.spill.keptAfter }

// Bytes is what some entries cost in memory.
func Bytes(entries []*raftpb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry.Data) + EntryOverheadBytes
	}
	return bytes
}

// spill is the log before that in memory which a replica still has on disk, for a peer that is catching
// up. Without it one whose copy outlasts the memory would start again for as long as the writes go on.
type spill struct {
	// keptAfter is the index after which the disk has been told to keep the log.
	keptAfter uint64
	// spans has only a position at first, after which the entries begin. It is empty if there are none.
	spans []span
	// terms has a position, and then the spans that have left the memory since, awaited or not. A peer that
	// was silent for a while may await them again. Their sizes are not counted.
	terms []span
	// read is what the disk last returned. It may end in entries that a later term has replaced.
	read []*raftpb.Entry
}

// span is consecutive entries of one term.
type span struct {
	last, term uint64
	bytes      int
}

func (s *spill) covers(index uint64) bool {
	return len(s.spans) > 0 && index >= s.spans[0].last && index <= s.spans[len(s.spans)-1].last
}

func (s *spill) spanOf(index uint64) int {
	i, _ := slices.BinarySearchFunc(s.spans, index, func(r span, index uint64) int { return cmp.Compare(r.last, index) })
	return i
}

// hasRead reports whether read has an entry. Only its index and its term together name one.
func (s *spill) hasRead(index, term uint64) bool {
	if len(s.read) == 0 || s.read[0].GetTerm() != term {
		return false
	}
	return index-s.read[0].GetIndex() < uint64(len(s.read))
}

// noteTerms takes the entries that leave the memory, and the position that they follow.
func (s *spill) noteTerms(edge span, leaving []*raftpb.Entry) {
	if len(s.terms) == 0 || s.terms[len(s.terms)-1] != edge {
		s.terms = []span{edge}
	}
	for _, entry := range leaving {
		if n := len(s.terms); n == 1 || s.terms[n-1].term != entry.GetTerm() {
			s.terms = append(s.terms, span{term: entry.GetTerm()})
		}
		s.terms[len(s.terms)-1].last = entry.GetIndex()
	}
	for len(s.terms) > 1 && s.terms[1].last <= s.keptAfter {
		s.terms = s.terms[1:]
	}
}

// SpilledBytes is the size of the entries that are only on disk.
func (l *Log) SpilledBytes() (bytes int) {
	for _, each := range l.spill.spans {
		bytes += each.bytes
	}
	return bytes
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	if len(l.spill.spans) > 0 {
		return l.spill.spans[0].last + 1, nil
	}
	return l.MemoryStorage.FirstIndex()
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	if l.spill.covers(index) {
		return l.spill.spans[l.spill.spanOf(index)].term, nil
	}
	return l.MemoryStorage.Term(index)
}

// Entries implements raft.Storage.
func (l *Log) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	spill := &l.spill
	if !spill.covers(from-1) || !spill.covers(from) {
		return l.MemoryStorage.Entries(from, to, maxBytes)
	}
	wanted := spill.spans[spill.spanOf(from)]
	if !spill.hasRead(from, wanted.term) {
		if spill.read = l.readDisk(from, wanted.term); !spill.hasRead(from, wanted.term) {
			spill.spans = nil
			return nil, raft.ErrCompacted
		}
	}
	entries, count := spill.read[from-spill.read[0].GetIndex():], 1
	to = min(to, wanted.last+1)
	for bytes := len(entries[0].Data); count < len(entries) && from+uint64(count) < to; count++ {
		if bytes += len(entries[count].Data); uint64(bytes) > maxBytes {
			break
		}
	}
	return entries[:count:count], nil
}

// Spill notes which of the entries that leave the memory, and of those that have, are still awaited.
func (l *Log) Spill(leaving []*raftpb.Entry, awaited uint64) {
	s := &l.spill
	first, _ := l.MemoryStorage.FirstIndex()
	term, err := l.Term(first - 1)
	must(err)
	edge := span{last: first - 1, term: term}
	s.noteTerms(edge, leaving)
	if last := edge.last + uint64(len(leaving)); awaited >= last || awaited < max(s.keptAfter, s.terms[0].last) {
		s.spans, s.read = nil, nil
		return
	}
	if len(s.spans) == 0 {
		s.spans = []span{edge}
	}
	if start := s.spans[0].last; awaited < start {
		earlier := slices.IndexFunc(s.terms, func(each span) bool { return each.last >= start })
		s.spans = slices.Concat(s.terms[:earlier], s.spans)
	}
	for i, entry := range leaving {
		if i == 0 || entry.GetTerm() != leaving[i-1].GetTerm() {
			s.spans = append(s.spans, span{term: entry.GetTerm()})
		}
		newest := &s.spans[len(s.spans)-1]
		newest.last, newest.bytes = entry.GetIndex(), newest.bytes+len(entry.Data)+EntryOverheadBytes
	}
	i := s.spanOf(awaited)
	if s.spans[i].last > awaited {
		s.spans = slices.Insert(s.spans, i, span{last: awaited, term: s.spans[i].term})
	}
	s.spans = s.spans[i:]
	s.spans[0].bytes = 0
}

// must stops the process on an error that only broken internal state can cause.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("raftlog: broken invariant: %w", err))
	}
}
