package permit

import "time"

// Delays says which step of their renewals has kept a node's sessions waiting. Each is the longest of some time.
type Delays struct {
	// Sent is between two renewals by their controller's clock, and Came the same by the node's.
	Sent, Came time.Duration
	// Answered is how long two sponsors took to answer one, and Touched how long a cell took to answer a touch.
	Answered, Touched time.Duration
	// Risky says that a step took two thirds of a session's TTL, or a touch until the next was due.
	Risky bool
}

// Longest is the longest of the steps.
func (d Delays) Longest() time.Duration { return max(d.Sent, d.Came, d.Answered, d.Touched) }

// TakeDelays returns those since the last call.
func (h *Holder) TakeDelays() Delays {
	taken := h.delays
	h.delays = Delays{}
	return taken
}

func (d *Delays) note(longest *time.Duration, took, ttl time.Duration) {
	*longest = max(*longest, took)
	d.Risky = d.Risky || 3*took > 2*ttl
}

// noteRenewal leaves out guests, which renew here only now and then.
func (d *Delays) noteRenewal(s *session, next renewal) {
	last := s.newest()
	if s.guest || next.sequence != last.sequence+1 || last.sequence == 0 {
		return
	}
	d.note(&d.Came, next.at-last.at, s.ttl)
	if !next.counted && !last.counted {
		d.note(&d.Sent, next.shows-last.shows, s.ttl)
	}
}

func (d *Delays) noteAnswer(now time.Duration, s *session) {
	for _, p := range s.panels {
		d.note(&d.Answered, p.waited(now), s.ttl)
	}
}

func (d *Delays) noteTouch(took time.Duration) {
	d.Touched = max(d.Touched, took)
	d.Risky = d.Risky || took > OverdueAfter
}
