package replica

import (
	"slices"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/replica/raftlog"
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

// highWater is nil for a site that has not been heard to apply anything.
func (r *Replica) highWater(site uint64) *wire.HighWater {
	for _, mark := range r.identity.HighWaters {
		if mark.Site == site {
			return mark
		}
	}
	return nil
}

// raiseHighWater takes what a peer says of itself. A run that has a vote has caught up, so it starts afresh.
func (r *Replica) raiseHighWater(p *peer) {
	site := siteHash(p.Site)
	lineage, old := p.run.GetLineage(), r.highWater(site)
	afresh := p.Heartbeat.Trust == wire.Trust_PROVEN && lineage != old.GetLineage()
	// The indexes of a disk that is unconfirmed may be another cluster's.
	if p.Heartbeat.Unconfirmed || !afresh && p.Heartbeat.Applied <= old.GetApplied() {
		return
	}
	// Writes that are under way share the list.
	stale := func(mark *wire.HighWater) bool { return mark == old || r.hasLeft(mark.Site) }
	r.identity.HighWaters = slices.DeleteFunc(slices.Clone(r.identity.HighWaters), stale)
	r.identity.HighWaters = append(r.identity.HighWaters, &wire.HighWater{Site: site, Lineage: lineage, Applied: p.Heartbeat.Applied})
	r.highWatersUnsaved = true
}

// checkHighWater takes what a peer says of this replica. If this very run has applied what it lacks, its proof has gone back
// with its disk, as in a machine that is restored with its memory. What another run has applied says nothing against a voter.
func (r *Replica) checkHighWater(p *peer) {
	if !r.behindHighWater(p) {
		return
	}
	mark, found := p.Heartbeat.HighWater, Exposures{Disks: 1}
	if mark.Lineage == r.identity.Lineage {
		found.Proofs = 1
	} else if r.wentBack || r.trust() == wire.Trust_PROVEN {
		return
	}
	r.Logger.Warn("the disk is older than a peer has seen it, and has lost writes", "peer", p.Site, "applied", mark.Applied, "log_ends", r.LastIndex())
	r.Exposures(found)
}

// heedExposures takes what any of the node's replicas has found, and reports whether this run's proof is in doubt.
// Its disk stays in doubt until it has a vote again.
func (r *Replica) heedExposures() bool {
	total := r.Exposures(Exposures{})
	doubted := total.Proofs > r.heeded.Proofs
	if total.Disks > r.heeded.Disks {
		r.wentBack = true
	}
	r.heeded.Disks = total.Disks
	if r.wentBack && !doubted && r.trust() == wire.Trust_PROVEN {
		r.wentBack = false
	}
	return doubted
}

// behindHighWater reports whether the disk passes for one that remembers, and lacks entries that the peer has heard the site apply.
func (r *Replica) behindHighWater(p *peer) bool {
	return !p.Heartbeat.Unconfirmed && p.Heartbeat.HighWater.GetApplied() > r.LastIndex() && r.remembers()
}

// saveHighWaters spends a write on them once no other has come along, unless the disk is slow or short of room.
func (r *Replica) saveHighWaters() {
	lastAt, lastTook := r.writer.Last()
	resting := r.writer.Idle() && r.now-lastAt > highWaterRest
	if r.highWatersUnsaved && resting && lastTook < detector.SlowWrite && r.footprint.Shortage == nil {
		r.writer.Append(raftlog.Write{}, nil)
	}
}
