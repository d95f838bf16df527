package sim

import (
	"math/bits"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica/members"
)

// fullMajority is how many full disks have whatever a witness has noted.
const fullMajority = group.WithWitness / 2

// noted takes the position on a replica's disk, which is zero unless that is a witness's.
func (l *ledger) noted(m *member, at position) {
	if at.index == 0 {
		return
	}
	if holders := bits.OnesCount64(l.holders[at]); holders < fullMajority {
		l.w.fail(savedByMajority, "%v noted entry %d of term %d when %d sites had synced it", m, at.index, at.term, holders)
	}
	if known := l.witnessed[m.site]; at.term > known.term || at.term == known.term && at.index > known.index {
		l.witnessed[m.site] = at
	}
}

// witnessOf is one if a site that never had an entry has acknowledged it as a witness, and else zero.
func (l *ledger) witnessOf(at position) int {
	for s, noted := range l.witnessed {
		if l.holders[at]&(1<<s.number) == 0 && noted.term >= at.term && noted.index >= at.index {
			return 1
		}
	}
	return 0
}

func (l *ledger) checkWitnessCheckpoint(m *member, g *generation) {
	if index := g.checkpoint.Index; len(g.values) > 0 || index > l.last() || l.pages[index].entry.GetTerm() != g.checkpoint.Term {
		l.w.fail(replicasAgree, "the checkpoint of the witness %v at %d has a state, or is not committed", m, index)
	}
}

// checkWitnesses fails unless every majority has three full voters.
func (l *ledger) checkWitnesses() {
	set := members.New(l.membership)
	for _, half := range set.Halves() {
		if witnesses := count(half, set.IsWitness); witnesses > 1 || slices.ContainsFunc(half, set.IsWitness) && len(half) != group.WithWitness {
			l.w.fail(savedByMajority, "cell %d has %d witnesses among %d voters", l.cell, witnesses, len(half))
		}
	}
}

// reached is how far the replica has come.
func (m *member) reached() uint64 {
	if m.core.Witness() {
		return m.core.LastIndex()
	}
	return m.core.Applied()
}
