package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/wire"
)

// lag follows whether a replica keeps up with its group. Heartbeats pass where entries do not, so being heard does
// not show that. It bears on whom a replica serves, and on who should lead, but never on votes: overload would
// take those from every voter at once.
type lag struct {
	// target is what some peer had applied at the time since.
	target uint64
	since  time.Duration
	// keepsUp is false until the replica has shown it.
	keepsUp bool
	// cutOff says that the replica was, when it last looked.
	cutOff bool
}

func (r *Replica) noteLag() {
	l, known, informed := &r.lag, uint64(0), r.lag.keepsUp || r.ran > informedAfter
	for _, p := range r.peers {
		if r.hears(p) {
			known, informed = max(known, p.heartbeat.Applied), informed || p.heartbeat.Leading
		}
	}
	switch timely := !r.overdue(r.now-l.since, lagAfter+r.ownDelay()); {
	case r.role == raft.StateLeader:
		*l = lag{since: r.now, keepsUp: true}
	case !informed:
	case r.applied < min(l.target, known):
		l.keepsUp = l.keepsUp && timely
	default:
		// To keep up with peers that were cut off too shows nothing. A replica that is back after 8 s, and hears of 500
		// entries that it lacks, is behind at once: its subscribers' grants would wait for all of those.
		hasShownIt := timely && !l.cutOff && (l.keepsUp || l.target > 0)
		*l = lag{target: known, since: r.now, keepsUp: r.applied >= known || hasShownIt}
	}
	l.cutOff = r.cutOff()
}

// behind reports whether the replica lacks what its peers had applied a few seconds ago.
func (r *Replica) behind() bool { return !r.lag.keepsUp && r.role != raft.StateLeader }

// full reports whether the replica needs room that only an overdue checkpoint could make.
func (r *Replica) full() bool {
	return r.table.saving != nil && r.now-r.table.takenAt > stallAfter && (r.logRoom() <= 0 || r.exhausted())
}

func (r *Replica) exhausted() bool {
	return r.footprint.Shortage.GetDisk() == wire.Shortage_EXHAUSTED || r.now < r.snapshots.noRoomUntil && r.behind()
}

// lagging is the opposite of having caught up, and being able to take more.
func (r *Replica) lagging() bool { return r.behind() || r.full() }
