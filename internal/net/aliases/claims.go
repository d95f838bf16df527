package aliases

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// claim is one pointer that is to be made.
type claim struct {
	step *wire.AliasStep
	// failure is set if it has not been.
	failure *wire.Pointed
	// change, and for a number take, is where the operation hears of it.
	change *wire.AliasChange
	take   *wire.AliasChange_Take
}

// claimsOf gives an operation its ticket, and lists what must be claimed under that.
func claimsOf(operation *wire.Operation, ticket uint64) (claims []*claim) {
	list := func(key string, change *wire.AliasChange) {
		if change == nil {
			return
		}
		change.Ticket = ticket
		for _, alias := range change.Add {
			claims = append(claims, &claim{change: change, step: &wire.AliasStep{Pointer: &wire.Pointer{Alias: alias, Target: key, Ticket: ticket}}})
		}
		for _, take := range change.Take {
			// From a random start, a number that has just been freed is seldom the next to go out.
			start := take.Numbers.First + rand.Uint64N(take.Numbers.Last-take.Numbers.First+1)
			pick := &wire.AliasStep{Kind: wire.AliasStep_PICK, Pointer: &wire.Pointer{Target: key, Ticket: ticket}, Numbers: take.Numbers, Start: start}
			claims = append(claims, &claim{change: change, take: take, step: pick})
		}
	}
	for _, m := range mutationsOf(operation) {
		list(m.Key, m.Aliases)
	}
	for _, unit := range operation.GetRevert().GetUnits() {
		for _, reversal := range unit.Records {
			list(reversal.Key, reversal.Wanted.GetGains())
		}
	}
	return claims
}

// report tells the operation the outcome.
func (c *claim) report() {
	switch {
	case c.take == nil:
		c.change.Failure = cmp.Or(c.change.Failure, c.failure)
	case c.failure == nil:
		c.take.Alias = c.step.Pointer.Alias
	default:
		c.take.Failure = c.failure
	}
}

func (c *claim) fail(outcome *wire.Pointed) {
	detail := outcome.Detail
	switch code := codeOf(outcome); {
	case code == wire.Code_ALIAS_TAKEN, code == wire.Code_NO_NUMBER:
	case c.take != nil:
		detail = fmt.Sprintf("no number can be taken under %q: %s", c.take.Numbers.Prefix, detail)
	default:
		detail = fmt.Sprintf("the alias %q cannot be added: %s", c.step.Pointer.Alias, detail)
	}
	c.failure = &wire.Pointed{Code: outcome.Code, Detail: detail, Pointer: &wire.Pointer{Alias: c.step.Pointer.Alias}}
}

// claim makes pointers, side by side. That is one round trip, or three where a pointer stands that its target does not list.
func (r *Registrar) claim(all []*claim, deadline time.Time) {
	for open := all; len(open) > 0; {
		steps := make([]*wire.AliasStep, len(open))
		for i, c := range open {
			steps[i] = c.step
		}
		var contested []*claim
		var standing []*wire.Pointer
		for i, outcome := range r.take(steps, deadline) {
			switch c := open[i]; {
			case codeOf(outcome) == wire.Code_OK:
				c.step.Pointer = cmp.Or(outcome.Pointer, c.step.Pointer)
			case outcome.Pointer != nil:
				contested, standing = append(contested, c), append(standing, outcome.Pointer)
			default:
				c.fail(outcome)
			}
		}
		open = r.contest(contested, standing, leads(all, contested), deadline)
	}
}

// leads reports whether an operation may still succeed, and holds the first of its aliases in key order.
// Of two that each hold a part of the same aliases, that one goes on and the other waits.
func leads(all, contested []*claim) bool {
	var first *claim
	for _, c := range all {
		if c.take == nil && c.failure != nil {
			return false
		}
		if c.take == nil && (first == nil || c.step.Pointer.Alias < first.step.Pointer.Alias) {
			first = c
		}
	}
	return !slices.Contains(contested, first)
}

// contest voids the pointers that stand in the way of some claims, and returns the claims that can be tried again.
func (r *Registrar) contest(claims []*claim, standing []*wire.Pointer, leading bool, deadline time.Time) (open []*claim) {
	for _, pointer := range standing {
		if !leading && issuedWithin(pointer.Ticket, headStart) {
			// That only asks whether the alias is listed, and kills no pointer that a write could be waiting on.
			pointer.Ticket = 0
		}
	}
	waits := false
	for i, outcome := range r.take(voids(standing), deadline) {
		switch c := claims[i]; codeOf(outcome) {
		case wire.Code_OK:
			c.step.Dead, open = standing[i], append(open, c)
			waits = waits || standing[i].Ticket == 0
		case wire.Code_ALIAS_TAKEN:
			c.fail(&wire.Pointed{Code: outcome.Code, Detail: fmt.Sprintf("%q is an alias of %q", standing[i].Alias, standing[i].Target)})
		default:
			c.fail(outcome)
		}
	}
	if waits {
		time.Sleep(rivalPause)
	}
	return open
}
