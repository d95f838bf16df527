package cell

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
)

// shadowPatience is how long one way of judging has to follow the other.
const shadowPatience = 8 * time.Second

// Outcome is how permits and relays have judged an owner.
type Outcome string

const (
	// Agreed says that both ended it.
	Agreed Outcome = "agreed"
	// OnlyRelays ended it, while it had its supports.
	OnlyRelays Outcome = "only_relays"
	// OnlyWithdrawn says that it lost its supports, and the relays kept it.
	OnlyWithdrawn Outcome = "only_withdrawn"
	// OnlyRanOut says that its permits ran out, and the relays kept it.
	OnlyRanOut Outcome = "only_ran_out"
)

// Comparison is one owner that either way of judging would end.
type Comparison struct {
	Outcome
	// Lag, if they agreed, is how much later permits would have let an heir act.
	Lag time.Duration
}

// shadow is a leader's comparison of the permits, which it does not obey, with the relays.
type shadow struct {
	suspects    map[lease.SessionID]*suspect
	comparisons []Comparison
}

type suspect struct {
	lease.Session
	since time.Duration
	// Each way would let an heir act at a time, or zero.
	byPermits, byRelays time.Duration
	withdrawn, agreed   bool
}

func (c *Cell) suspect(id lease.SessionID) *suspect {
	if c.suspects[id] == nil {
		session, _ := c.state.Session(id)
		if session.Held == 0 || !c.Leading() {
			return &suspect{}
		}
		if c.suspects == nil {
			c.suspects = map[lease.SessionID]*suspect{}
		}
		c.suspects[id] = &suspect{Session: session, since: c.now}
	}
	return c.suspects[id]
}

// noteExpiry takes one that the relays have brought about.
func (c *Cell) noteExpiry(id lease.SessionID, beliefEnds time.Duration) {
	if c.mode != permit.Shadow {
		return
	}
	if s := c.suspect(id); s.byRelays == 0 {
		s.byRelays = max(beliefEnds, c.now)
	}
}

// sessionsAndSuspects keeps the sessions that the relays have ended in the register, until it has had its say.
func (c *Cell) sessionsAndSuspects(visit func(lease.Session) bool) {
	c.state.Sessions(visit)
	for _, id := range slices.Sorted(maps.Keys(c.suspects)) {
		if _, attached := c.state.Session(id); !attached {
			visit(c.suspects[id].Session)
		}
	}
}

func (c *Cell) compare(verdicts []permit.Verdict) {
	for _, verdict := range verdicts {
		// One that has been ended gets no more permits, which shows nothing.
		if s := c.suspect(verdict.Session); s.byPermits == 0 && (s.byRelays == 0 || verdict.Withdrawn) {
			s.byPermits = max(verdict.BeliefEnds, c.now)
			s.withdrawn = verdict.Withdrawn
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.suspects)) {
		s := c.suspects[id]
		if s.byPermits != 0 && s.byRelays != 0 && !s.agreed {
			s.agreed = true
			c.comparisons = append(c.comparisons, Comparison{Agreed, s.byPermits - s.byRelays})
		}
		if c.now-s.since < shadowPatience {
			continue
		}
		delete(c.suspects, id)
		session, _ := c.state.Session(id)
		switch {
		case s.agreed:
		case s.byRelays != 0:
			c.comparisons = append(c.comparisons, Comparison{Outcome: OnlyRelays})
		case session.Attachment != s.Attachment:
			// It has closed, or another leader has ended it.
		case s.withdrawn:
			c.comparisons = append(c.comparisons, Comparison{Outcome: OnlyWithdrawn})
		default:
			c.comparisons = append(c.comparisons, Comparison{Outcome: OnlyRanOut})
		}
	}
}

// TakeComparisons returns those that have been settled since the last call.
func (c *Cell) TakeComparisons() []Comparison {
	taken := c.comparisons
	c.comparisons = nil
	return taken
}
