package replica

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/wire"
)

// History describes the log to other replicas that cannot prove whose their disks are.
func (r *Replica) History() *wire.History {
	commit := min(r.identity.Commit, r.LastIndex())
	term, _ := r.log.Term(commit)
	return &wire.History{CommitTerm: term, CommitIndex: commit, CommitSum: r.sumOf(commit), LastSum: r.sumOf(r.LastIndex())}
}

// sumOf hashes an entry after the checkpoint, and is zero for any other.
func (r *Replica) sumOf(index uint64) uint64 {
	if index <= r.table.saved.Index || index > r.LastIndex() {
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
