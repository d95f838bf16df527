package lease

import (
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A lease that comes to lie outside its session's prefixes is recalled. The session may have had the grant
// and believe in it, so the cell cannot end it at once. If it is not given back, the session's node has it
// withdrawn, and ends it a TTL later.

// allows reports whether a controller's prefixes cover a key.
func (s *State) allows(controller *wire.Controller, key string) bool {
	for _, prefix := range controller.GetPrefixes() {
		if s.covers(prefix, key) {
			return true
		}
	}
	return len(controller.GetPrefixes()) == 0
}

// covers reads a prefix as the entry's release did. Before 0.6.0 it was plain text, so that "nyc" covered nyc2/a.
func (s *State) covers(prefix, key string) bool {
	if s.has(wholePrefixes) {
		return limits.Covers(prefix, key)
	}
	return strings.HasPrefix(key, prefix) || s.has(tenantPrefixes) && limits.Covers(prefix, key)
}

// mayHold reports whether a session may be given records that it has not asked for.
func (s *State) mayHold(c *session, records ...*record) bool {
	return s.inRealm(c) && s.mayAskFor(c, records...)
}

// mayAskFor reports whether a session's prefixes cover all of some records.
func (s *State) mayAskFor(c *session, records ...*record) bool {
	return !slices.ContainsFunc(records, func(r *record) bool { return !s.allows(c.Controller, r.key) })
}

// recertify gives a session the prefixes of its new certificate.
func (s *State) recertify(c *session, prefixes []string) {
	// Frozen homes share the old description.
	c.Controller = detached(c.Controller)
	c.Controller.Prefixes = nil
	for _, prefix := range prefixes {
		c.Controller.Prefixes = append(c.Controller.Prefixes, strings.Clone(prefix))
	}
	s.unsaved.session(c.id)
	for _, r := range c.awaited() {
		s.turnAway(r, false, func(w waiter) bool { return w.session == c && !s.mayAskFor(c, r) })
	}
	for _, r := range s.outside(c) {
		s.recallOutside(r)
	}
}

// confine does what recertify does for one record, whoever holds or awaits it.
func (s *State) confine(r *record) {
	s.turnAway(r, false, func(w waiter) bool { return !s.mayAskFor(w.session, r) })
	if r.held() && !s.mayAskFor(r.owner.session, r) {
		s.recallOutside(r)
	}
}

func (s *State) recallOutside(r *record) {
	r.owner.Overreaching = s.has(confinedSessions)
	s.unsaved.session(r.owner.id)
	s.recall(r, succession{})
}

func (s *State) outside(c *session) (records []*record) {
	c.records.Ascend(func(r *record) bool {
		if !s.mayAskFor(c, r) {
			records = append(records, r)
		}
		return true
	})
	return records
}

// reclaim withdraws the leases that a session has not given back.
func (s *State) reclaim(c *session) {
	for _, r := range s.outside(c) {
		if r.withdrawn {
			continue
		}
		for _, mate := range s.heldLot(r) {
			s.withdraw(mate)
		}
	}
	c.Overreaching = false
	s.unsaved.session(c.id)
}
