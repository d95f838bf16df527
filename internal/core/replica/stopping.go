package replica

import "slices"

// StandDown says that the node is stopping. A follower resigns at once. A leader first waits a tick to hear who else
// is stopping: a whole region often does, and a successor there would be gone before it had served.
func (r *Replica) StandDown() {
	if !r.Leading() || !slices.ContainsFunc(r.peers, r.couldLead) {
		r.Resign()
	} else if r.resignsAt == 0 {
		r.resignsAt = r.now + r.Scaled(TickPeriod)
	}
}

func (r *Replica) resignIfDue() {
	if r.resignsAt != 0 && r.now >= r.resignsAt && !r.resigned {
		r.Resign()
	}
}
