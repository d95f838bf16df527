package replica

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// maxBirthmarks keeps a pedigree well within a datagram.
const maxBirthmarks = 32

// Pedigree reads the log in memory for what would show another replica that the two are of one group.
// Unless it is thorough, it hashes no state but a new group's, which is small.
func (r *Replica) Pedigree(thorough bool) *wire.Pedigree {
	saved := r.table.saved
	p := &wire.Pedigree{ContentTerm: saved.Term, ContentIndex: saved.Index}
	note := func(number uint64) {
		if number >= leastRandomID && len(p.Birthmarks) < maxBirthmarks && !slices.Contains(p.Birthmarks, number) {
			p.Birthmarks = append(p.Birthmarks, number)
		}
	}
	note(saved.Origin)
	for _, member := range saved.Membership.Members {
		note(member.Replica)
	}
	entries := r.Disk.ReadLog(saved.Index, saved.Term)
	entries = entries[:min(len(entries), 1):min(len(entries), 1)]
	if !r.Witness() && r.LastIndex() > saved.Index {
		later, err := r.log.Entries(saved.Index+1, r.LastIndex()+1, math.MaxUint64)
		must(err)
		entries = append(entries, later...)
	}
	for _, entry := range slices.Backward(entries) {
		normal := entry.GetType() == raftpb.EntryNormal
		if normal {
			note(decodeProposal(entry).Origin)
		}
		if (!normal || len(entry.Data) > 0) && entry.GetIndex() > p.ContentIndex {
			p.ContentTerm, p.ContentIndex = entry.GetTerm(), entry.GetIndex()
		}
	}
	if p.ContentIndex == saved.Index && r.table.saving == nil && (thorough || saved.Index == foundingIndex) {
		p.StateSum = r.stateSum()
	}
	return p
}

func (r *Replica) stateSum() uint64 {
	view, sum := r.Disk.View(r.table.generation), xxhash.New()
	defer view.Close()
	add := func(field []byte) {
		_, _ = sum.Write(binary.AppendUvarint(nil, uint64(len(field)))) // A hash takes every write.
		_, _ = sum.Write(field)
	}
	add(wire.Encode(r.table.saved.Membership))
	view.Scan("", func(key string, value []byte) bool {
		add([]byte(key))
		add(value)
		return true
	})
	return sum.Sum64()
}

// History describes the log to other replicas that cannot prove whose their disks are.
func (r *Replica) History() *wire.History {
	commit := min(r.identity.Commit, r.LastIndex())
	term, _ := r.log.Term(commit)
	return &wire.History{CommitTerm: term, CommitIndex: commit, CommitSum: r.sumOf(commit), LastSum: r.sumOf(r.LastIndex())}
}

// sumOf hashes an entry after the checkpoint, and is zero for any other.
func (r *Replica) sumOf(index uint64) uint64 {
	if r.Witness() || index <= r.table.saved.Index || index > r.LastIndex() {
		return 0
	}
	entries, err := r.log.Entries(index, index+1, math.MaxUint64)
	must(err)
	return xxhash.Sum64(entries[0].Data)
}

// Alien reports whether a peer's log and this replica's cannot be from one group, however old either disk is.
func (r *Replica) Alien(peer *wire.Heartbeat) bool {
	own, theirs := r.History(), peer.History
	differs := func(term, index, sum uint64) bool {
		ownTerm, err := r.log.Term(index)
		ownSum := r.sumOf(index)
		return err == nil && ownTerm == term && sum != 0 && ownSum != 0 && sum != ownSum
	}
	if theirs.GetCommitIndex() == 0 || own.CommitIndex == 0 {
		return false
	}
	// The committed log has one term at each index, and its terms never fall.
	if term, err := r.log.Term(theirs.CommitIndex); err == nil && theirs.CommitIndex <= own.CommitIndex && term != theirs.CommitTerm ||
		theirs.CommitIndex > own.CommitIndex && theirs.CommitTerm < own.CommitTerm || theirs.CommitIndex < own.CommitIndex && theirs.CommitTerm > own.CommitTerm {
		return true
	}
	return differs(theirs.CommitTerm, theirs.CommitIndex, theirs.CommitSum) || differs(peer.LastTerm, peer.LastIndex, theirs.LastSum)
}
