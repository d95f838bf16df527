package sim

import "example.com/kestrel/internal/wire"

func (l *ledger) applyComparison(step *wire.ComparisonStep) {
	l.w.tell("cell %d takes a step of a comparison: %v", l.cell, step)
	if step.Agreed != 0 {
		l.agreements++
	}
	if step.FenceFloor != 0 {
		l.state.RaiseFences(step.FenceFloor)
	}
}

// reviewLikeness fails if a healthy replica is said to differ. It empties the disk of one that has stopped, as a node does, and reports that.
func (m *member) reviewLikeness() (stopped bool) {
	l, s := m.ledger(), m.site
	likeness := m.core.Status().Likeness
	if likeness == wire.Likeness_ODD && !l.spoiled[s] || likeness == wire.Likeness_UNDECIDED && len(l.spoiled) == 0 {
		s.w.fail(replicasAgree, "%v is healthy, and takes itself to be %v", m, likeness)
	}
	if likeness != wire.Likeness_ODD || !m.core.Forked() {
		return false
	}
	s.w.tell("%v sets its odd state aside", m)
	if m.core.Close(); m.disk.views != 0 {
		s.w.fail(coreRests, "%v left %d views open", m, m.disk.views)
	}
	delete(l.spoiled, s)
	m.stopped, s.members[m.cell], s.images[m.cell], s.marks[m.cell] = true, nil, nil, mark{}
	return true
}
