package replica

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// A replica can tell whether a peer has applied the same entries if that is no further behind than this.
const recentDigests = 256

// forks finds out whether the replica has applied other entries than its leader. That takes a loss beyond what the package
// guarantees against, such as a wrong vouch. Raft assumes that it cannot happen, and would let both go on answering.
//
// Each heartbeat names the last entry applied by its index, its term and a digest of all up to it. Say that B has applied 100 entries, of
// which the group has lost the last ten. If the leader's log ends at 95, it sees that B is beyond it, and tells B. If it has
// applied 120, B meets an append that has another term for its entry 100, or else applies entry 120 and finds another digest.
type forks struct {
	digest uint64
	// eraBegan is the index of the first entry applied in the present era, or zero. It shows a fork whose entries have left the log.
	eraBegan uint64
	recent   [recentDigests]landmark
	// awaited is the first entry that a leader has named and that the replica has yet to apply, or zero. namedBy is the lineage of that leader's run.
	awaited landmark
	namedBy uint64
	// contrary is the lineage of a run whose entries, and not its heartbeats, have shown it to differ.
	contrary uint64
	found    bool
}

// landmark names an entry that some replica takes to be committed. Its term and its digest are zero if unknown.
type landmark struct{ index, term, digest uint64 }

func (f *forks) restart(checkpoint *wire.Checkpoint) {
	*f = forks{digest: checkpoint.Digest, eraBegan: checkpoint.EraBegan, found: f.found}
	f.note(checkpoint.Index)
}

func (f *forks) note(index uint64) {
	f.recent[index%recentDigests] = landmark{index: index, digest: f.digest}
}

// Forked reports whether the replica has applied entries that its group has not, or is odd and can be spared. It then does nothing more.
// Its files may hold the only copy of acknowledged writes, and an empty replica must take its place.
func (r *Replica) Forked() bool { return r.forks.found }

// digest takes in an entry that has just been applied. All replicas begin at the same one.
func (r *Replica) digest(entry *raftpb.Entry) {
	f := &r.forks
	if r.format >= Format070 {
		chain := make([]byte, 0, 24)
		for _, word := range [...]uint64{f.digest, entry.GetTerm(), xxhash.Sum64(entry.Data)} {
			chain = binary.LittleEndian.AppendUint64(chain, word)
		}
		f.digest = xxhash.Sum64(chain)
	}
	f.note(r.applied)
	if f.awaited.index != r.applied {
		return
	}
	if r.contradicts(f.awaited) {
		f.contrary = f.namedBy
		r.judgeFork()
	}
	f.awaited = landmark{}
}

// contradicts reports whether no log can have both that entry and those which the replica has applied.
func (r *Replica) contradicts(other landmark) bool {
	if other.term == 0 || !r.hasState() {
		return false
	}
	// Terms never fall along a log.
	if other.index > r.applied {
		return other.term < r.appliedTerm
	}
	if began := r.forks.eraBegan; began != 0 && other.index >= began && EraOf(other.term) < EraOf(r.appliedTerm) {
		return true
	}
	if term, err := r.log.Term(other.index); other.term > r.appliedTerm || err == nil && term != other.term {
		return true
	}
	own := r.forks.recent[other.index%recentDigests]
	return own.index == other.index && own.digest != 0 && other.digest != 0 && own.digest != other.digest
}

// compareApplied takes a peer's heartbeat.
func (r *Replica) compareApplied(p *peer) {
	said := p.Heartbeat
	theirs := landmark{said.Applied, said.AppliedTerm, said.AppliedDigest}
	// A leader's log has all that was committed up to its term.
	beyondLog := r.role == raft.StateLeader && said.Term <= r.identity.Term && theirs.index > max(r.LastIndex(), r.appended)
	p.differs = theirs.term != 0 && (beyondLog || r.contradicts(theirs))
	if f := &r.forks; said.Leading && theirs.index > r.applied && (f.awaited.index == 0 || f.namedBy != p.run.GetLineage()) {
		f.awaited, f.namedBy = theirs, p.run.GetLineage()
	}
	r.judgeFork()
}

func (r *Replica) differsFrom(p *peer) bool {
	told := p.Heartbeat.Differs != 0 && p.Heartbeat.Differs == r.identity.Lineage
	return p.differs || told || r.forks.contrary != 0 && r.forks.contrary == p.run.GetLineage()
}

// judgeFork gives way to a leader that differs, if most of this replica's voters follow it. Its own word would
// not do: it may be an old disk from when the group had one voter.
func (r *Replica) judgeFork() {
	for _, leader := range r.peers {
		term := leader.Heartbeat.Term
		if !leader.Heartbeat.Leading || !r.differsFrom(leader) || !leader.Heard() || r.Leading() {
			continue
		}
		led := func(p *peer) bool { return p != nil && p.Heard() && p.Heartbeat.Led && p.Heartbeat.Term == term }
		rival := func(p *peer) bool { return p != leader && led(p) && p.Heartbeat.Leading }
		followed := r.membership.Majority(func(_ uint64, site string) bool { return led(r.peer(site)) })
		r.forks.found = r.forks.found || followed && !slices.ContainsFunc(r.peers, rival)
	}
}

// acrossFork reports whether Raft must not see a message, because its sender has another history. It would take
// the indexes in an answer for those of its own entries, and would acknowledge an append below its commit index unread.
func (r *Replica) acrossFork(sender *peer, message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgApp && message.GetTerm() >= r.identity.Term && message.GetIndex() <= r.applied {
		last := landmark{index: message.GetIndex(), term: message.GetLogTerm()}
		if n := min(uint64(len(message.Entries)), r.applied-last.index); n > 0 {
			last = landmark{index: last.index + n, term: message.Entries[n-1].GetTerm()}
		}
		if r.contradicts(last) {
			r.forks.contrary = sender.run.GetLineage()
			return true
		}
	}
	return r.differsFrom(sender)
}
