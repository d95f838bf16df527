package gateway

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
)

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

// checkAliasRealm refuses an alias across a realm's border, since the record and the pointer each have the other's key.
func (g *Server) checkAliasRealm(key, alias string) error {
	if !slices.ContainsFunc(g.config.Topology().Regions, func(region topology.Region) bool { return region.Realm != "" }) {
		return nil
	}
	realm, known := g.reads.RealmOf(limits.HomeOf(key))
	switch its, alsoKnown := g.reads.RealmOf(limits.HomeOf(alias)); {
	case !known || !alsoKnown:
		return failure.New(kestrelv1.Failure_REFUSED, "this node knows no home of %q or of its alias %q: if that is new, ask again", key, alias)
	case its != realm && realm == "":
		return failure.Invalid("the alias %q belongs to realm %s, so its record %q must lie in a home of that realm", alias, its, key)
	case its != realm:
		return failure.Invalid("%q belongs to realm %s, so its alias %q must lie in a home of that realm", key, realm, alias)
	}
	return nil
}
