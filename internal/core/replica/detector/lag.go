package detector

import (
	"time"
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

// NoteLag takes what the replica has applied, and whether it has neither a leader nor a majority.
func (d *Detector) NoteLag(applied uint64, cutOff bool) {
	l := &d.lag
	known := uint64(0)
	informed := l.keepsUp || d.ran > informedAfter
	for _, p := range d.peers {
		if p.Heard() {
			known = max(known, p.Heartbeat.Applied)
			informed = informed || p.Heartbeat.Leading
		}
	}
	timely := !d.Overdue(d.now-l.since, lagAfter)
	switch {
	case d.leads:
		*l = lag{since: d.now, keepsUp: true}
	case !informed:
	case applied < min(l.target, known):
		l.keepsUp = l.keepsUp && timely
	default:
		// To keep up with peers that were cut off too shows nothing. A replica that is back after 8 s, and hears of 500
		// entries that it lacks, is behind at once: its subscribers' grants would wait for all of those.
		hasShownIt := timely && !l.cutOff && (l.keepsUp || l.target > 0)
		*l = lag{target: known, since: d.now, keepsUp: applied >= known || hasShownIt}
	}
	l.cutOff = cutOff
}

// Behind reports whether the replica lacks what its peers had applied a few seconds ago.
func (d *Detector) Behind() bool { return !d.lag.keepsUp && !d.leads }
