package topology

import "fmt"

// RealmOf names the realm of a site's region. It is empty if that has none, or the site is unknown.
func (t *Topology) RealmOf(site string) string { return t.regions[t.RegionOf(site)].Realm }

// Admits reports whether a site may keep a realm's records. Any may keep those of no realm.
func (t *Topology) Admits(realm, site string) bool { return realm == "" || t.RealmOf(site) == realm }

// Within returns the fleet with only a realm's regions, which may be none.
func (t *Topology) Within(realm string) *Topology {
	return t.Edited(func(site *Site) bool { return t.Admits(realm, site.Name) })
}

func (r Region) validateRealm() error {
	if err := CheckName(r.Realm); r.Realm != "" && err != nil {
		return fmt.Errorf("realm: %w", err)
	}
	return nil
}

// CheckInside says why a site may not pass a realm's records on, or returns nil.
func (t *Topology) CheckInside(realm, site string) error {
	if t.Admits(realm, site) {
		return nil
	}
	for inside := range t.Within(realm).Sites() {
		return fmt.Errorf("site %s is outside realm %s: ask a node inside, such as that of %s at %s", site, realm, inside.Name, inside.Addr)
	}
	return fmt.Errorf("there is no realm %.64q", realm)
}
