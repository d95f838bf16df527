package lease

import (
	"strings"

	"example.com/kestrel/internal/wire"
)

// A realm's cell gives a controller outside only what that asks for, as it would let it read. No failover, drain,
// handoff, rebalance or failback sends a record there.

func (s *State) setRealm(realm string) {
	if realm != "" && s.saved.Realm == "" {
		s.saved.Realm = strings.Clone(realm)
	}
}

func (s *State) inRealm(c *session) bool {
	return s.saved.Realm == "" || c.Controller.GetRealm() == s.saved.Realm
}

// noteRealm follows a session that has moved to another node, or whose region has joined a realm.
func (s *State) noteRealm(c *session, operation *wire.Operation, controller *wire.Controller) {
	if operation.Renewal < c.Renewal || c.Controller.Realm == controller.Realm {
		return
	}
	// Frozen homes share the old description.
	c.Controller = detached(c.Controller)
	c.Controller.Realm, c.Renewal = strings.Clone(controller.Realm), operation.Renewal
	s.unsaved.session(c.id)
}

// inRealmWords qualifies "controller" in an error.
func (s *State) inRealmWords() string {
	if s.saved.Realm == "" {
		return ""
	}
	return " in realm " + s.saved.Realm
}
