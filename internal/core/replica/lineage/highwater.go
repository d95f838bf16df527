package lineage

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// Each replica saves the highest index that it has heard each peer apply, and tells the peer. A replica applies only what it
// has synced, and never drops a committed entry. So a log that ends before its high-water mark, by index or by term, is on a disk that has gone back.
//
// Say that D heard C apply entry 90, and C comes back with a log that ends at 70. Nobody may then vouch for C. With a log that ends
// at 90 it may still lack entry 91, which it saved while D was away. So the marks expose disks, and prove none.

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
	e.identity.HighWaters = append(e.identity.HighWaters, &wire.HighWater{Site: siteHash(site), Lineage: run.GetLineage(), Applied: said.Applied, Term: said.AppliedTerm})
	e.unsaved = true
}

// Unsaved reports whether a mark or the machine has changed since the last call of Saving.
func (e *Evidence) Unsaved() bool { return e.unsaved }

// Saving says that the identity is being written.
func (e *Evidence) Saving() { e.unsaved, e.urgent = false, false }
