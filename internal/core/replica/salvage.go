package replica

import (
	"math"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
)

// Salvageable is a Machine whose state can be read out of a group that has lost its majority.
type Salvageable interface {
	// Blank returns another machine of its kind, ready for Load.
	Blank() Machine
}

// salvageView is the state after the whole log, committed or not: the last entries that were
// acknowledged are seldom known to be. It leaves the replica as it is, in case the majority returns.
// No checkpoint may be under way.
func (r *Replica) salvageView() View {
	view := r.Disk.View(r.table.generation)
	kind, ok := r.machine.(Salvageable)
	if !ok || r.LastIndex() <= r.table.saved.Index {
		return view
	}
	machine, scratch := kind.Blank(), &table{disk: r.Disk, generation: r.table.generation}
	must(machine.Load(scratch, r.scanner(view)))
	entries, err := r.log.Entries(r.table.saved.Index+1, r.LastIndex()+1, math.MaxUint64)
	must(err)
	format := max(Format(r.table.saved.Format), BaseFormat)
	setFormat(machine, format)
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			// An expiry that this voided must not fence the writes that followed it.
			if leased, ok := machine.(Leased); ok && changesVoters(decodeChange(entry)) {
				leased.VotersChanged(entry.GetIndex())
			}
			continue
		}
		switch proposal := decodeProposal(entry); {
		case proposal.Term != entry.GetTerm() || proposal.Desired != nil:
		case proposal.Comparison != nil:
			raiseFences(machine, proposal.Comparison.FenceFloor)
		default:
			applyAs(machine, &format, proposal, entry.GetIndex(), false)
		}
	}
	machine.Save()
	return overlay{view, Sorted(scratch.take())}
}

// overlay is a view with changes, in key order, laid over it.
type overlay struct {
	View
	changes []Change
}

func (o overlay) Scan(from string, visit func(string, []byte) bool) {
	first, _ := slices.BinarySearchFunc(o.changes, from, func(c Change, key string) int { return strings.Compare(c.Key, key) })
	changes, more := o.changes[first:], true
	next := func() {
		more = changes[0].Value == nil || visit(changes[0].Key, changes[0].Value)
		changes = changes[1:]
	}
	o.View.Scan(from, func(key string, value []byte) bool {
		replaced := false
		for more && len(changes) > 0 && changes[0].Key <= key {
			replaced = changes[0].Key == key
			next()
		}
		more = more && (replaced || visit(key, value))
		return more
	})
	for more && len(changes) > 0 {
		next()
	}
}
