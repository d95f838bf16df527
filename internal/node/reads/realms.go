package reads

import "example.com/kestrel/internal/core/directory"

// RealmOf goes by the map of the home's region or else by the root's, since either may be the newer here.
func (s *Server) RealmOf(home string) (realm string, known bool) {
	if s.config.Maps == nil {
		return "", true
	}
	atlas := s.config.Maps.Atlas()
	cell, _ := s.config.Caller.Table().Home(home)
	if quorum := atlas.Quorum(cell); quorum != nil {
		return quorum.Realm, true
	}
	entry := directory.Home(atlas.Root(), home)
	return entry.GetRealm(), entry != nil
}
