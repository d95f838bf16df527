package replica

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/wire"
)

const (
	// However short its node is, a replica may build up this much log, or it could take no deletes.
	minUnsavedBytes = 2 << 20
	// Commands up to this size are the last to wait for room.
	largeCommandBytes = 64 << 10
)

// Use is what a replica uses, in bytes.
type Use struct {
	// Log is the entries in memory, and with them the values that no checkpoint has saved.
	Log int
	// The rest is the state machine's. Saved is the size of its state on disk, Index what it must keep
	// in memory, and Preloaded and Events what it keeps there by choice.
	Saved, Index, Preloaded, Events int
	// Past is what a Chronicler keeps for the next checkpoint, beyond the log.
	Past int
	// Borrowed is the log beyond Log that a loan pays for. Bursting asks for one.
	Borrowed int
	Bursting bool
}

// Allowance is what a node can spare for one replica, in bytes. It changes with what its others use.
type Allowance struct {
	// Log, Preloaded and Events bound the same fields of Use.
	Log, Preloaded, Events int
	// KeysTaken is the memory for keys that the node's other replicas use, of KeysLimit. A limit of zero is none.
	KeysTaken, KeysLimit int
	// Loan is how much more log a burst may build up, in memory that nothing else is using.
	Loan int
	// Disk bounds the log beyond the checkpoint. Slack is a log so short that it needs none.
	Disk, Slack int
	// Shortage is nil while the node lacks nothing.
	Shortage *wire.Shortage
	// Hushed is set while a failover needs the machine.
	Hushed bool
}

// Ample is the allowance of a replica that has a large machine to itself.
func Ample(Use) Allowance {
	return Allowance{Log: 1 << 30, Preloaded: math.MaxInt, Events: math.MaxInt, Disk: math.MaxInt, Slack: math.MaxInt}
}

// Sized is a Machine that knows what it uses.
type Sized interface {
	Use() Use
	// Confine changes no answer but how far back a watcher may start.
	Confine(allowed Allowance)
}

// footprint follows a replica's use of its node.
type footprint struct {
	Allowance
	// unapplied is the log after the applied index. It overstates that from when entries are replaced
	// until all are applied. kept is the log in memory that the checkpoint covers.
	unapplied, kept int
	// live is the size of the state, and savedLive its size at the last checkpoint. A machine that
	// is not Sized has neither.
	live, savedLive int
	// past is Use.Past, and keys is Use.Index.
	past, keys int
	// loan is Allowance.Loan during a burst. After one it shrinks as checkpoints pay it back.
	loan int
}

// unsavedLog is the log that no finished checkpoint covers.
func (r *Replica) unsavedLog() int {
	return r.table.savingBytes + r.table.unsavedBytes + r.footprint.unapplied
}

// unsavedLimit leaves a third of the memory for entries that followers may still need.
func (r *Replica) unsavedLimit() int {
	f := &r.footprint
	return max(min(f.Log/3*2+f.loan, f.Disk), minUnsavedBytes)
}

// logSpace is how much the log may grow before a checkpoint must have saved some of it.
func (r *Replica) logSpace() int { return r.unsavedLimit() - r.unsavedLog() }

// hasSpaceFor reports whether a leader may take a command of this size.
func (r *Replica) hasSpaceFor(bytes int) bool {
	if bytes > largeCommandBytes {
		return r.logSpace() > 0
	}
	return r.logSpace() > -r.unsavedLimit()/4
}

// sheds reports whether to drop a message, which Raft takes for loss. Entries that only wait to be
// committed are no reason to: it may take more entries to commit them.
func (r *Replica) sheds(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && len(message.Entries) > 0 && r.logSpace() < -r.unsavedLimit()/2 &&
		(r.table.saving != nil || !r.writer.Idle() || len(r.applying.batches) > 0)
}

// fit tells the node what the replica uses, and gives up what no longer fits.
func (r *Replica) fit() {
	f := &r.footprint
	var use Use
	sized, isSized := r.machine.(Sized)
	if isSized {
		use = sized.Use()
	}
	if r.applied >= r.appended {
		f.unapplied = 0
	}
	f.live, use.Log = use.Saved, f.kept+r.unsavedLog()+use.Past
	f.past, f.keys = use.Past, use.Index
	if fetch := r.snapshots.fetch; fetch != nil {
		use.Index = max(use.Index, fetch.keys)
	}
	// The first checkpoint after a burst must find as much room as any other.
	use.Bursting, use.Borrowed = r.Bursting(), min(f.loan, max(r.unsavedLog()-f.Log/6, 0))
	use.Log -= use.Borrowed
	if f.Allowance = r.Allow(use); isSized {
		sized.Confine(f.Allowance)
	}
	if f.loan = use.Borrowed; use.Bursting {
		f.loan = max(f.Loan, use.Borrowed)
	}
	if f.kept > r.keptLimit() {
		r.compact(0)
	}
}

// reserveKeys claims the memory for the keys of a copy that has just begun, and reports whether the node has it.
// Parents plan for that, but two may choose one site at once. A cell that has filled its voters is a little over their limit.
func (r *Replica) reserveKeys() bool {
	r.fit()
	f, keys := &r.footprint, r.snapshots.fetch.keys
	return keys == 0 || f.KeysLimit == 0 || f.KeysTaken+keys <= f.KeysLimit+f.KeysLimit/10
}

func (r *Replica) keptLimit() int {
	return min(max(r.footprint.Log-r.unsavedLog(), r.footprint.Log/3), r.KeptLogBytes)
}

// Shortage says why the group should not grow, or is nil. Any working voter's shortage counts, since
// each stores every write. But one whose disk is past saving must not hold back a sound majority.
func (r *Replica) Shortage() *wire.Shortage {
	of := func(site string) *wire.Shortage {
		if p := r.peer(site); p != nil {
			return p.Heartbeat.Shortage
		}
		return r.footprint.Shortage
	}
	var worst *wire.Shortage
	for _, site := range r.membership.FullSites {
		short := of(site)
		if short == nil || !r.sound(r.membership.Seat(site), site) || short.Disk == wire.Shortage_EXHAUSTED && r.membership.Majority(
			func(replica uint64, site string) bool {
				return r.sound(replica, site) && of(site).GetDisk() != wire.Shortage_EXHAUSTED
			}) {
			continue
		}
		if worst == nil || severity(short) > severity(worst) {
			worst = short
		}
	}
	return worst
}

// severity ranks a shortage of memory between a low disk and a full one. With only one of them named,
// a low disk elsewhere goes on to be full, and is then heeded.
func severity(shortage *wire.Shortage) int {
	if shortage.Memory {
		return 2*int(max(shortage.Disk, wire.Shortage_LOW)) + 1
	}
	return 2 * int(shortage.Disk)
}

// full reports whether the replica needs space that only an overdue checkpoint could make.
func (r *Replica) full() bool {
	return r.table.saving != nil && r.now-r.table.takenAt > detector.StallAfter && (r.logSpace() <= 0 || r.exhausted())
}

func (r *Replica) exhausted() bool {
	return r.footprint.Shortage.GetDisk() == wire.Shortage_EXHAUSTED || r.now < r.snapshots.diskFullUntil && r.detector.Behind()
}

// lagging is the opposite of having caught up, and being able to take more.
func (r *Replica) lagging() bool { return r.detector.Behind() || r.full() }
