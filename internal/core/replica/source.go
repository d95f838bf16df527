package replica

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/core/order"
)

// Any voter's checkpoint is committed, so a copy may come from whichever is nearest. That spares the leader's link, and
// usually the backbone. A copy that no commit waits for is a chore at both its ends: the reader asks for more only
// while its own node and its source's have time to spare. See journal/quick-repair.md.

// chooseSource takes the leader that has announced a snapshot. After a recovery election only that one is known to be current.
func (r *Replica) chooseSource(leader string) string {
	if r.now < r.snapshots.leaderOnlyUntil || r.bound() || r.FleetFormat() < Format080 {
		return leader
	}
	able := slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool {
		said := p.Heartbeat
		current := said.HasState && said.InTouch && said.Led && said.Standing && said.NamesYou && !said.Lagging && said.CopyIndex == nil
		return p.Site == leader || !p.Exchanges() || !current || said.Tiredness >= late || r.distance(p.Site) > r.distance(leader)
	})
	if len(able) == 0 {
		return leader
	}
	r.snapshots.leaderOnlyUntil = r.now + leaderOnlyFor
	return slices.MinFunc(able, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(r.distance(a.Site), r.distance(b.Site)), cmp.Compare(a.Heartbeat.Tiredness, b.Heartbeat.Tiredness))
	}).Site
}

// mayAsk reports whether the copy's next request may leave now.
func (r *Replica) mayAsk() bool {
	f := r.snapshots.fetch
	source := r.peer(f.site)
	switch {
	case source == nil:
		return true
	case f.request.View == 0 && source.Heartbeat.Replica != f.leader && source.Heartbeat.Applied < f.announced && !source.Heartbeat.Leading:
		// Its checkpoint might not name this replica yet.
		return false
	case r.bound() || r.membership.Votes(r.identity.Replica):
		return true
	}
	return f.chore.May(r.now, max(r.Load(), order.Load(source.Heartbeat.Load)))
}

// sourceIsLost reports whether a copy's source has fallen silent or behind, while a leader could announce another.
func (r *Replica) sourceIsLost() bool {
	f := r.snapshots.fetch
	source := r.peer(f.site)
	if r.Leader() == "" || r.Leader() == f.site || r.snapshots.founding() {
		return false
	}
	return source == nil || !source.Heard() && source.SilentFor() > benchAfter || f.request.View == 0 && source.Heartbeat.Lagging
}
