package lineage

import "example.com/kestrel/internal/wire"

// A node's replicas share its disk and its memory, so what exposes one exposes all, though their own peers have seen nothing.
//
// The node saves its count of exposures before the replica that found one goes on, and each replica saves how many it has acted on.
// Say that C's disk is exposed in cell 1 and catches up there, while cell 2 has no majority. After a restart nothing exposes
// the disk again, but C's replica of cell 2 still knows.

// Exposures counts how often a node's disk was found to have gone back, and how often with its proofs.
type Exposures struct{ Disks, Proofs uint64 }

// Add adds to the count, and returns the total.
func (e *Exposures) Add(more Exposures) Exposures {
	e.Disks += more.Disks
	e.Proofs += more.Proofs
	return *e
}

// Expose takes a peer's mark that the replica's log falls short of, and reports whether that is news. If this very
// run has applied what it lacks, its proof has gone back with its disk, as in a machine that is restored with its
// memory. What another run has applied says nothing against a replica that is proven.
func (e *Evidence) Expose(mark *wire.HighWater, proven bool) bool {
	found := Exposures{Disks: 1}
	if mark.Lineage == e.identity.Lineage {
		found.Proofs = 1
	} else if e.WentBack() || proven {
		return false
	}
	e.exposures(found)
	return true
}

// Disprove says that the disk is behind its own mark.
func (e *Evidence) Disprove() { e.exposures(Exposures{Disks: 1}) }

// StartEmpty says that the replica has no state, so that nothing which spoke against the node's disk concerns it.
func (e *Evidence) StartEmpty() {
	e.identity.HeededDisks = e.exposures(Exposures{}).Disks
	e.identity.Suspicion = wire.Suspicion_NO_SUSPICION
}

// StartIn names the machine, and takes what the start has found. Proof of the disk makes both harmless.
func (e *Evidence) StartIn(machine uint64, proven, brokenEnd bool) {
	switch {
	case proven:
	case brokenEnd:
		e.identity.Suspicion = wire.Suspicion_BROKEN_END
	case e.identity.Machine != 0 && e.identity.Machine != machine:
		e.identity.Suspicion = wire.Suspicion_OTHER_MACHINE
	}
	e.unsaved = e.identity.Machine != machine
	e.identity.Machine = machine
}

// HeedExposures takes what any of the node's replicas has found, and reports whether this run's proof is in doubt.
// A replica that has a vote beyond doubt has caught up, so nothing speaks against its disk any more.
func (e *Evidence) HeedExposures(proven func() bool) (doubted bool) {
	own, total := e.identity, e.exposures(Exposures{})
	doubted = total.Proofs > own.HeededProofs
	if total.Disks > own.HeededDisks {
		own.HeededDisks = total.Disks
		own.WentBack = true
		e.urgent = true
	}
	accused := own.WentBack || own.Suspicion != wire.Suspicion_NO_SUSPICION
	if accused && !doubted && proven() {
		own.WentBack = false
		own.Suspicion = wire.Suspicion_NO_SUSPICION
		e.urgent = true
	}
	return doubted
}

// WentBack is true from an exposure of the node's disk until the replica is proven again.
func (e *Evidence) WentBack() bool { return e.identity.WentBack }

// Urgent reports whether what speaks against the disk has changed since the last call of Saving.
func (e *Evidence) Urgent() bool { return e.urgent }
