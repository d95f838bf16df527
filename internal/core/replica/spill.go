package replica

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// spill is the log before that in memory which a leader still has on disk, for a follower that is catching
// up. Without it one whose copy outlasts the memory would start again for as long as the writes go on.
type spill struct {
	// keptAfter is the index after which the disk has been told to keep the log.
	keptAfter uint64
	// runs has only a position at first, after which the entries begin. It is empty if there are none.
	runs []run
	// read is what the disk last returned.
	read []*raftpb.Entry
}

// run is consecutive entries of one term.
type run struct {
	last, term uint64
	bytes      int
}

func (s *spill) holds(index uint64) bool {
	return len(s.runs) > 0 && index >= s.runs[0].last && index <= s.runs[len(s.runs)-1].last
}

func (s *spill) runOf(index uint64) int {
	i, _ := slices.BinarySearchFunc(s.runs, index, func(r run, index uint64) int { return cmp.Compare(r.last, index) })
	return i
}

func (s *spill) bytes() (bytes int) {
	for _, run := range s.runs {
		bytes += run.bytes
	}
	return bytes
}

// FirstIndex implements raft.Storage.
func (s *logStorage) FirstIndex() (uint64, error) {
	if len(s.spill.runs) > 0 {
		return s.spill.runs[0].last + 1, nil
	}
	return s.MemoryStorage.FirstIndex()
}

// Term implements raft.Storage.
func (s *logStorage) Term(index uint64) (uint64, error) {
	if s.spill.holds(index) {
		return s.spill.runs[s.spill.runOf(index)].term, nil
	}
	return s.MemoryStorage.Term(index)
}

// Entries implements raft.Storage.
func (s *logStorage) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	spill := &s.spill
	if !spill.holds(from-1) || !spill.holds(from) {
		return s.MemoryStorage.Entries(from, to, maxBytes)
	}
	if len(spill.read) == 0 || from-spill.read[0].GetIndex() >= uint64(len(spill.read)) {
		if spill.read = s.replica.Disk.ReadLog(from, spill.runs[spill.runOf(from)].term); len(spill.read) == 0 {
			spill.runs = nil
			return nil, raft.ErrCompacted
		}
	}
	entries, count := spill.read[from-spill.read[0].GetIndex():], 1
	to = min(to, spill.runs[spill.runOf(from)].last+1)
	for bytes := len(entries[0].Data); count < len(entries) && from+uint64(count) < to; count++ {
		if bytes += len(entries[count].Data); uint64(bytes) > maxBytes {
			break
		}
	}
	return entries[:count:count], nil
}

// spillOver notes which of the entries that leave the memory, and of those that have, are still awaited.
func (r *Replica) spillOver(leaving []*raftpb.Entry, awaited uint64) {
	s := &r.log.spill
	first, _ := r.log.MemoryStorage.FirstIndex()
	if last := first - 1 + uint64(len(leaving)); awaited >= last || awaited < s.keptAfter {
		s.runs, s.read = nil, nil
		return
	}
	if len(s.runs) == 0 {
		term, err := r.log.Term(first - 1)
		must(err)
		s.runs = []run{{last: first - 1, term: term}}
	}
	for i, entry := range leaving {
		if i == 0 || entry.GetTerm() != leaving[i-1].GetTerm() {
			s.runs = append(s.runs, run{term: entry.GetTerm()})
		}
		newest := &s.runs[len(s.runs)-1]
		newest.last, newest.bytes = entry.GetIndex(), newest.bytes+len(entry.Data)+entryOverheadBytes
	}
	i := s.runOf(awaited)
	if s.runs[i].last > awaited {
		s.runs = slices.Insert(s.runs, i, run{last: awaited, term: s.runs[i].term})
	}
	s.runs = s.runs[i:]
	s.runs[0].bytes = 0
}

// logToKeep is the index after which the disk should keep the log beyond a checkpoint, or the greatest if it should not.
// It does so for a follower that is a whole checkpoint behind, in at most half of the room that it has to spare.
func (r *Replica) logToKeep() uint64 {
	_, awaited := r.logNeeded()
	kept := r.log.spill.bytes() + r.footprint.kept
	if awaited > r.table.saved.Index || awaited < r.log.spill.keptAfter || kept > r.HeldLogBytes || r.log.spill.bytes()/2 > r.footprint.Disk {
		return math.MaxUint64
	}
	return awaited
}
