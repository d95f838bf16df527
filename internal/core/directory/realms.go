package directory

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A realm has cells of its own. Each is founded inside it, and only such a cell is given its homes. So no disk outside
// has ever had a byte of them, and the other cells of its regions are placed as freely as before.

// keepRealms gives each entry that a change has replaced the realm that it had, whatever the change says.
func keepRealms(old, next *wire.Map) {
	for i, before := range old.Homes {
		if next.Homes[i].Realm != before.Realm {
			next.Homes[i] = proto.CloneOf(next.Homes[i])
			next.Homes[i].Realm = before.Realm
		}
	}
	for i, before := range old.Quorums {
		if next.Quorums[i].Realm != before.Realm {
			next.Quorums[i] = proto.CloneOf(next.Quorums[i])
			next.Quorums[i].Realm = before.Realm
		}
	}
}

// HomeRealms gives the realm of each home that the root's map lists. That of most is empty.
func (a Atlas) HomeRealms() map[string]string {
	realms := make(map[string]string, len(a.Root().GetHomes()))
	for _, home := range a.Root().GetHomes() {
		realms[home.Name] = home.Realm
	}
	return realms
}

// CellRealms gives the realm of each cell that has one.
func (a Atlas) CellRealms() map[group.ID]string {
	realms := map[group.ID]string{}
	for _, m := range a {
		for _, quorum := range m.Quorums {
			if quorum.Realm != "" {
				realms[group.ID(quorum.Group)] = quorum.Realm
			}
		}
	}
	return realms
}

// Inhabited reports whether the root's map has a home of a realm.
func Inhabited(root *wire.Map, realm string) bool {
	return realm != "" && slices.ContainsFunc(root.GetHomes(), func(home *wire.HomeEntry) bool { return home.Realm == realm })
}

// CellSeed is what each founder of a cell that a region creates starts from.
func CellSeed(quorum *wire.Quorum) Seed {
	seed := Seed{ID: group.ID(quorum.Group), Voters: quorum.Voters}
	if quorum.Realm != "" {
		seed.Commands = [][]byte{wire.Encode(&wire.Command{Realm: quorum.Realm})}
	}
	return seed
}

// ForRealm describes a realm, or the lack of one, in an error.
func ForRealm(realm string) string {
	if realm == "" {
		return "no realm"
	}
	return "realm " + realm
}
