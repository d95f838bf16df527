package gateway

import "google.golang.org/protobuf/proto"

// realm is that in which both the controller and this node are, since the values that it inherits pass through both.
func (s *session) realm() string {
	fleet := s.server.config.Topology()
	realm := fleet.RealmOf(s.server.config.Site)
	if !fleet.Admits(realm, s.controller.BaseSite()) || !s.server.hasFormat8() {
		return ""
	}
	return realm
}

// reviewRealm follows a change of the topology. The next renewal tells the cells.
func (s *session) reviewRealm() {
	if known, realm := s.certified.Load(), s.realm(); known.Realm != realm {
		described := proto.CloneOf(known)
		described.Realm = realm
		s.certified.CompareAndSwap(known, described)
	}
}
