package lineage

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// Each replica saves the highest index that it has heard each peer apply, and tells the peer. A replica applies only what it
// has synced, and never drops a committed entry. So a log that ends before its high-water mark is on a disk that has gone back.
//
// Say that D heard C apply entry 90, and C comes back with a log that ends at 70. Nobody may then vouch for C. With a log that ends
// at 90 it may still lack entry 91, which it saved while D was away. So the marks expose disks, and prove none.
//
// A node's replicas share its disk and its memory, so what exposes one exposes all, though their own peers have seen nothing.

// Exposures counts how often a node's disk was found to have gone back since its process began, and how often with its proofs.
type Exposures struct{ Disks, Proofs uint64 }

// Add adds to the count, and returns the total.
func (e *Exposures) Add(more Exposures) Exposures {
	e.Disks += more.Disks
	e.Proofs += more.Proofs
	return *e
}

// HighWater is nil for a site that has not been heard to apply anything.
func (e *Evidence) HighWater(site string) *wire.HighWater {
	hash := siteHash(site)
	for _, mark := range e.identity.HighWaters {
		if mark.Site == hash {
			return mark
		}
	}
	return nil
}

// RaiseHighWater takes what a peer says of itself. A run that has a vote has caught up, so it starts afresh.
func (e *Evidence) RaiseHighWater(site string, run *wire.Run, said *wire.Heartbeat) {
	old := e.HighWater(site)
	afresh := said.Trust == wire.Trust_PROVEN && run.GetLineage() != old.GetLineage()
	// The indexes of a disk that is unconfirmed may be another cluster's.
	if said.Unconfirmed || !afresh && said.Applied <= old.GetApplied() {
		return
	}
	stale := func(mark *wire.HighWater) bool { return mark == old || e.hasLeft(mark.Site) }
	e.identity.HighWaters = slices.DeleteFunc(slices.Clone(e.identity.HighWaters), stale)
	e.identity.HighWaters = append(e.identity.HighWaters, &wire.HighWater{Site: siteHash(site), Lineage: run.GetLineage(), Applied: said.Applied})
	e.unsaved = true
}

// Unsaved reports whether a mark has been raised since the last call of Saving.
func (e *Evidence) Unsaved() bool { return e.unsaved }

// Saving says that the identity is being written.
func (e *Evidence) Saving() { e.unsaved = false }

// Expose takes a peer's mark that the replica's log falls short of, and reports whether that is news. If this very
// run has applied what it lacks, its proof has gone back with its disk, as in a machine that is restored with its
// memory. What another run has applied says nothing against a replica that is proven.
func (e *Evidence) Expose(mark *wire.HighWater, proven bool) bool {
	found := Exposures{Disks: 1}
	if mark.Lineage == e.identity.Lineage {
		found.Proofs = 1
	} else if e.wentBack || proven {
		return false
	}
	e.exposures(found)
	return true
}

// StartEmpty says that the replica has no state, so that earlier exposures of the node's disk do not concern it.
func (e *Evidence) StartEmpty() { e.heeded.Disks = e.exposures(Exposures{}).Disks }

// HeedExposures takes what any of the node's replicas has found, and reports whether this run's proof is in doubt.
func (e *Evidence) HeedExposures(proven func() bool) (doubted bool) {
	total := e.exposures(Exposures{})
	doubted = total.Proofs > e.heeded.Proofs
	if total.Disks > e.heeded.Disks {
		e.wentBack = true
	}
	e.heeded.Disks = total.Disks
	if e.wentBack && !doubted && proven() {
		e.wentBack = false
	}
	return doubted
}

// WentBack is true from an exposure of the node's disk until the replica is proven again.
func (e *Evidence) WentBack() bool { return e.wentBack }
