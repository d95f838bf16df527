package relays

import (
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

// ends is a timer's deadline on the voter's clock, and in real time.
type ends struct{ clock, actual time.Duration }

func (e ends) later(other ends) ends {
	return ends{max(e.clock, other.clock), max(e.actual, other.actual)}
}

func (e ends) earlier(other ends) ends {
	return ends{min(e.clock, other.clock), min(e.actual, other.actual)}
}

// after is the deadline that is so far off.
func (v *Voter) after(left time.Duration) ends { return ends{v.clock + left, v.now + left} }

// unpaused is a deadline without the time that the voter's clock has missed.
func (v *Voter) unpaused(e ends) ends { return v.after(e.actual - v.now) }

// adoption is what moving homes have given a session's timer since its last renewal. The timer lasts as long as any part of it.
type adoption struct {
	// sequence is that of the renewal.
	sequence uint64
	// least is as long as the session may believe on this voter's word, or else the grace to find its way here.
	least ends
	terms map[termName]term
}

// termName tells one arrival of a home from all others.
type termName struct {
	home  string
	index uint64
}

// term is what one home has given: at first all that is allowed, and then less its silence.
type term struct {
	allowed time.Duration
	ends
}

// adopt starts a timer again for the homes that have arrived since its last update. Before that it had the
// adoption, if any, and believed until then.
func (v *Voter) adopt(t *timer, session Session, a *adoption, believesUntil time.Duration) {
	t.homeCameAt, t.newUntil = v.clock, longAgo
	// If the timer has missed an earlier arrival or the attachment, that is owed its whole TTL.
	if v.allow(t, 0); len(session.Arrivals) == 0 || session.ListedSince > max(t.Attachment, t.AdoptedAt) {
		return
	}
	if a == nil || a.sequence != t.sequence {
		a = &adoption{sequence: t.sequence, least: ends{actual: believesUntil}, terms: map[termName]term{}}
	}
	// The new term lasts a whole TTL unless another cell has found the session silent, and a pause here is then no excuse.
	t.adoption, a.least = a, v.unpaused(a.least).later(v.after(grace))
	for name, given := range a.terms {
		a.terms[name] = term{given.allowed, v.unpaused(given.ends)}
	}
	for _, each := range session.Arrivals {
		if each.Index > t.AdoptedAt {
			a.terms[termName{each.Home, each.Index}] = term{t.believesUntil - v.now, ends{t.deadline, t.believesUntil}}
		}
	}
}

// mostAfterSilence is the longest term, grace included, of a session that arrives silent. Only a long TTL lapses and so
// brings all its silence along. Any other may have spent a whole TTL before the freeze, which counts against the bound on a failover.
func (t *timer) mostAfterSilence() time.Duration {
	if t.TTL > LongTTL {
		return limits.MaximumTTL
	}
	return limits.MaximumTTL - t.TTL
}

// deduct takes from a timer the silence that its session has brought with moving homes, so that a move
// gives a dead owner no new TTL. The cell may learn of more silence later.
func (v *Voter) deduct(t *timer, arrivals []lease.Arrival) {
	a := t.adoption
	if a == nil || a.sequence != t.sequence {
		return
	}
	for _, each := range arrivals {
		name := termName{each.Home, each.Index}
		if given, found := a.terms[name]; found && each.Spent > 0 {
			a.terms[name] = term{given.allowed, given.earlier(v.after(min(given.allowed, t.mostAfterSilence()) - each.Spent))}
		}
	}
	last := a.least
	for _, given := range a.terms {
		last = last.later(given.ends)
	}
	if spent := t.deadline - last.clock; spent > 0 {
		// Renewals without proof must not win it back.
		t.provenAt, t.owesProofSince = min(t.provenAt, last.clock-t.TTL), t.owesProofSince-spent
	}
	t.deadline, t.believesUntil = min(t.deadline, last.clock), min(t.believesUntil, last.actual)
}
