package sim

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// cargo follows what is under way when a home moves, and must arrive with it.
type cargo struct {
	// drained has the owner's site for each lease that a drain reached while its home was served.
	drained map[leaseName]string
	// undone holds the sites whose drain has ever been undone. Either cell may have heard of that first.
	undone map[string]bool
	// overtaken holds the releases of grants that a move kept from their sessions, in the entry being applied.
	overtaken []*wire.Operation
}

// leaseName tells a lease from all others.
type leaseName struct {
	key   string
	fence uint64
}

// moveUnderWay moves a home just as the owner of one of its records is drained, or hands the record over.
func (o *operator) moveUnderWay() {
	w, home := o.w, pick(o.w, homes[cellCount:]...)
	inHome := func(h *holding) bool { return homeOf(h.key) == home }
	owner := find(w.controllers, func(c *controller) bool { return find(c.holdings, inHome) != nil })
	if owner == nil {
		return
	}
	h := find(owner.holdings, inHome)
	if w.chance(0.5) {
		drain := &wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Site: owner.spec.Site}}}
		o.submit(&operation{cell: h.cell, body: drain})
	} else {
		owner.run(func() {
			if owner.holding(h.key) == h {
				owner.release(h, &wire.Release{To: pick(w, w.controllers...).spec.Name})
			}
		})
	}
	o.freeze(home)
}

func (m *model) noteDrain(l *ledger, drain *wire.Drain) {
	if drain.Undo {
		m.undone[drain.Site] = true
		return
	}
	for _, key := range keys {
		r := m.records[key]
		owner, _ := l.state.Session(lease.SessionID(r.holder))
		if cell, served := m.servedBy[homeOf(key)]; served && cell == l.cell && r.owned && owner.Site == drain.Site {
			m.drained[leaseName{key, r.fence}] = drain.Site
		}
	}
}

// forgetDrains ends the drains of a session that has expired or closed.
func (m *model) forgetDrains(session uint64) {
	maps.DeleteFunc(m.drained, func(held leaseName, _ string) bool { return m.records[held.key].holder == session })
}

// checkDrainsArrived runs when a cell has come to serve a home.
func (m *model) checkDrainsArrived(l *ledger, home string) {
	maps.DeleteFunc(m.drained, func(held leaseName, site string) bool {
		r := m.records[held.key]
		return m.undone[site] || !r.owned || r.fence != held.fence
	})
	attached := l.stats().Controllers
	for _, key := range keys {
		r := m.records[key]
		if _, drained := m.drained[leaseName{key, r.fence}]; !drained || homeOf(key) != home {
			continue
		}
		holder := find(attached, func(c *wire.Stats_Attached) bool { return c.Session == r.holder && c.Controller.Pool != "" })
		if holder == nil {
			continue
		}
		if m.w.counts.DrainsMoved++; !holder.Draining {
			m.w.fail(movesCarry, "session %d was draining when %s left, and is not in cell %d", r.holder, home, l.cell)
		}
	}
}

// noteRelease runs before a release takes effect in the model.
func (m *model) noteRelease(op *wire.Operation) {
	// Whoever has written under a lease has seen it, and a recalled one is meant to leave.
	release := op.GetRelease()
	r := m.records[release.Key]
	unused := r.pushed && r.sequence == 0 && r.holder == op.Session
	if unused && release.Unseen {
		m.overtaken = append(m.overtaken, op)
	}
	// A grant that is given back takes its bundle along.
	if release.To != "" || unused && release.ToPool && !release.Unseen {
		m.noteRecall(release.Key)
	}
}

// noteRecall follows a revoke or a handoff that recalls a record with its bundle, for the releases later in the same entry.
func (m *model) noteRecall(key string) {
	recalled := m.records[key]
	for other, r := range m.records {
		if r == recalled || r.bundle != "" && r.bundle == recalled.bundle && r.holder == recalled.holder && homeOf(other) == homeOf(key) {
			r.pushed = false
		}
	}
}

// noteRevoke sees a grant arrive that a later operation of the same entry takes away. The session itself,
// and no namesake, must have been told so in that entry, and of a later lease than the one that it released.
func (m *model) noteRevoke(l *ledger, revoke *wire.Revoke, before map[uint64]lease.Session) {
	m.overtaken = slices.DeleteFunc(m.overtaken, func(op *wire.Operation) bool {
		if !revoke.GetForce() || revoke.Key != op.GetRelease().Key {
			return false
		}
		stream := &wire.StreamQuery{Session: op.Session, Attachment: before[op.Session].Attachment, After: before[op.Session].Newest}
		return slices.ContainsFunc(l.query(&wire.Query{Kind: &wire.Query_Stream{Stream: stream}}).Grants, func(told *wire.Grant) bool {
			return told.Kind == wire.Grant_REVOKED && told.Key == revoke.Key && told.Fence > op.GetRelease().Fence
		})
	})
}

// checkGrantsArrived runs after an entry. A handoff or an inheritance must reach its session although a move overtook it.
func (m *model) checkGrantsArrived(l *ledger) {
	for _, op := range m.overtaken {
		key := op.GetRelease().Key
		if _, served := m.servedBy[homeOf(key)]; !served {
			// The same entry froze the home again, so the model has not seen the outcome.
			continue
		}
		if _, attached := l.state.Session(lease.SessionID(op.Session)); !attached {
			// The same entry ended the session.
			continue
		}
		m.w.counts.GrantsOvertaken++
		if r := m.records[key]; !r.owned || r.holder != op.Session {
			m.w.fail(movesCarry, "%v left the record %+v with session %d", op, r.fact, r.holder)
		}
	}
	m.overtaken = nil
}
