package replica

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
)

// At most this many cycles' worth of committed entries wait to be applied.
const maxCyclesQueued = 32

// applying spreads committed entries over calls of Advance. A replica that applied a failover's
// burst in one would, on a busy machine, miss its heartbeats and be voted out in the middle of it.
type applying struct {
	// batches holds Raft's MsgStorageApply messages, and done counts the first one's applied entries.
	batches []*raftpb.Message
	done    int
	// bytes is the size of all the batches' entries.
	bytes int
	// spent is this cycle's work, in bytes of commands or their equivalent.
	spent int
}

func (a *applying) queue(batch *raftpb.Message) {
	a.batches, a.bytes = append(a.batches, batch), a.bytes+raftlog.Bytes(batch.Entries)
}

// goesOn reports whether the cycle has work left to do. A long queue ignores the budget: only a
// follower's slowness holds its leader back, and its log would otherwise grow without bound.
func (r *Replica) goesOn(budget int) bool {
	return !r.Forked() && (r.applying.spent < budget || r.applying.bytes > maxCyclesQueued*r.cycleBytes())
}

// cycleBytes is about how much work one cycle does, which is one call of Advance.
func (r *Replica) cycleBytes() int { return r.ChunkBytes / 2 }

// drain carries out all that Raft asks for, until it is at rest.
func (r *Replica) drain() { r.drainWithin(math.MaxInt) }

// drainWithin leaves committed entries for later once the cycle has done so much work.
func (r *Replica) drainWithin(budget int) {
	a := &r.applying
	for r.takeReady(); len(a.batches) > 0 && r.goesOn(budget); r.takeReady() {
		batch, resumed := a.batches[0], a.done > 0
		for ; a.done < len(batch.Entries) && r.goesOn(budget); a.done++ {
			if budget != math.MaxInt && r.savesAhead() {
				a.spent = max(a.spent, budget)
				return
			}
			r.apply(batch.Entries[a.done])
			a.spent += len(batch.Entries[a.done].Data)
			if gradual, ok := r.machine.(Gradual); ok {
				a.spent += gradual.TakeEffort()
			}
		}
		if a.done < len(batch.Entries) {
			return
		}
		a.batches[0], a.batches, a.done, a.bytes = nil, a.batches[1:], 0, a.bytes-raftlog.Bytes(batch.Entries)
		r.deliver(batch.Responses)
		if resumed {
			// The queries that waited for this batch must not wait for the next as well.
			a.spent = max(a.spent, r.cycleBytes())
		}
	}
}
