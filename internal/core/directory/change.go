package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// MaxHomes bounds the homes of a fleet, and with them the size of a map.
const MaxHomes = 50_000

// ErrStale says that a change was worked out from another version of the map, and did nothing.
var ErrStale = errors.New("the map has changed meanwhile")

// Changed returns the map after a change. Maps and their entries are never modified, only replaced.
func Changed(old *wire.Map, change *wire.Change) (*wire.Map, error) {
	switch {
	case change.Version != old.Version:
		return nil, ErrStale
	case old.Version == 0 && change.Found.GetVersion() > 0:
		return change.Found, nil
	case old.Version == 0 || change.Found != nil:
		return nil, errors.New("a directory is founded once, by its first change")
	case old.Sealed:
		return nil, errors.New("the region is being retired")
	case old.AwaitsRestore && old.Restored == 0 && change.Restored == 0 && len(change.Homes) > 0:
		return nil, errors.New("the cluster awaits its restore, before which a new home would repeat old fences")
	}
	next := &wire.Map{
		Group:      old.Group,
		Version:    old.Version + 1,
		Quorums:    upsert(old.Quorums, change.Quorums, (*wire.Quorum).GetGroup),
		Homes:      upsert(old.Homes, change.Homes, (*wire.HomeEntry).GetName),
		Sites:      upsert(old.Sites, change.Sites, (*wire.SiteEntry).GetName),
		Regions:    upsert(old.Regions, change.Regions, (*wire.RegionEntry).GetGroup),
		Settings:   old.Settings,
		Sealed:     change.Seal,
		LeastCells: max(old.LeastCells, change.LeastCells),
		FenceFloor: max(old.FenceFloor, change.FenceFloor),
		Format:     max(old.Format, change.Format),
		Restored:   cmp.Or(change.Restored, old.Restored),
		Retired:    upsert(old.Retired, change.Retired, (*wire.RetiredCell).GetGroup),

		AwaitsRestore: old.AwaitsRestore && (change.Restored == 0 || change.RestoresMore),
		Incarnation:   cmp.Or(old.Incarnation, change.Incarnation),
		RetiredSites:  upsert(old.RetiredSites, change.RetiredSites, func(name string) string { return name }),

		Charters:         upsert(old.Charters, change.Charters, (*wire.Charter).GetGroup),
		SpentGenerations: old.SpentGenerations,
		Turn:             old.Turn,

		Cells:         upsert(old.Cells, change.Cells, func(cell uint64) uint64 { return cell }),
		ListsAllCells: old.ListsAllCells || change.ListsAllCells,
		Quotas:        cmp.Or(change.Quotas, old.Quotas),

		LeastRealmCells: max(old.LeastRealmCells, change.LeastRealmCells),
	}
	keepRealms(old, next)
	if len(change.Turn) > 0 {
		next.Turn = change.Turn
	}
	if change.Settings != nil {
		next.Settings = change.Settings
	}
	next.Sites = slices.DeleteFunc(next.Sites, func(s *wire.SiteEntry) bool { return slices.Contains(change.RemoveSites, s.Name) })
	next.Quorums = slices.DeleteFunc(next.Quorums, func(q *wire.Quorum) bool { return slices.Contains(change.RemoveQuorums, q.Group) })
	if err := errors.Join(checkQuorums(old, next, change), checkHomes(old, next), checkCharters(old, change)); err != nil {
		return nil, err
	}
	return next, nil
}

// upsert keeps each old entry at its position.
func upsert[T any, K comparable](old, changed []T, key func(T) K) []T {
	all := slices.Clone(old)
	if len(changed) == 0 {
		return all
	}
	positions := make(map[K]int, len(all))
	for i, entry := range all {
		positions[key(entry)] = i
	}
	for _, entry := range changed {
		if i, found := positions[key(entry)]; found {
			all[i] = entry
		} else {
			positions[key(entry)] = len(all)
			all = append(all, entry)
		}
	}
	return all
}

func checkQuorums(old, next *wire.Map, change *wire.Change) error {
	for _, quorum := range change.Quorums {
		id, before := group.ID(quorum.Group), Quorum(old, group.ID(quorum.Group))
		switch {
		case id == 0 || id.IsCell() == (group.ID(old.Group) == group.Root):
			return fmt.Errorf("%v cannot be the parent of %v", group.ID(old.Group), id)
		case len(quorum.Voters) == 0 || len(quorum.Desired) == 0:
			return fmt.Errorf("%v has no voters", id)
		case before == nil:
		case quorum.MembersIndex < before.MembersIndex:
			return fmt.Errorf("the membership of %v would go back", id)
		case quorum.Creating && (!before.Creating || !slices.Equal(quorum.Voters, before.Voters)):
			return fmt.Errorf("%v would be founded twice", id)
		}
	}
	for _, id := range change.RemoveQuorums {
		if Region(next, group.ID(id)).GetState() != wire.RegionEntry_RETIRED && Retired(next, group.ID(id)) == nil {
			return fmt.Errorf("%v is neither a retired cell nor the quorum of a retired region", group.ID(id))
		}
	}
	return nil
}

func checkCharters(old *wire.Map, change *wire.Change) error {
	for _, charter := range change.Charters {
		if before := CharterOf(old, group.ID(charter.Group)); before == nil || len(before.Disks) > 0 {
			return fmt.Errorf("%v awaits no charter", group.ID(charter.Group))
		}
	}
	return nil
}

// checkHomes lets a home change its place only under a higher epoch. The exception is the root
// handing a retired region's homes to its successor, which moves no data.
func checkHomes(old, next *wire.Map) error {
	if len(next.Homes) > MaxHomes {
		return fmt.Errorf("there would be %d homes: the limit is %d", len(next.Homes), MaxHomes)
	}
	for i, before := range old.Homes {
		after := next.Homes[i]
		if after.Epoch > before.Epoch || after.Epoch == before.Epoch && after.Group == before.Group {
			continue
		}
		region := Region(next, group.ID(before.Group))
		if after.Epoch < before.Epoch || region.GetState() != wire.RegionEntry_RETIRED || region.Successor != after.Group {
			return fmt.Errorf("home %s is in %v under epoch %d", before.Name, group.ID(before.Group), before.Epoch)
		}
	}
	return nil
}

// Find picks a group's map from a list, or returns nil.
func Find(maps []*wire.Map, id group.ID) *wire.Map {
	return first(maps, func(m *wire.Map) bool { return m.Group == uint64(id) })
}

// Quorum is a map's entry for a group, or nil.
func Quorum(m *wire.Map, id group.ID) *wire.Quorum {
	return first(m.GetQuorums(), func(q *wire.Quorum) bool { return q.Group == uint64(id) })
}

// Region is the root's entry for the region with this quorum, or nil.
func Region(root *wire.Map, id group.ID) *wire.RegionEntry {
	return first(root.GetRegions(), func(r *wire.RegionEntry) bool { return r.Group == uint64(id) })
}

// Retired is a map's entry for a retired cell, or nil.
func Retired(m *wire.Map, id group.ID) *wire.RetiredCell {
	return first(m.GetRetired(), func(r *wire.RetiredCell) bool { return r.Group == uint64(id) })
}

// Site is a region's entry for a site, or nil.
func Site(m *wire.Map, name string) *wire.SiteEntry {
	return first(m.GetSites(), func(s *wire.SiteEntry) bool { return s.Name == name })
}

// Home is a map's entry for a home, or nil.
func Home(m *wire.Map, name string) *wire.HomeEntry {
	return first(m.GetHomes(), func(h *wire.HomeEntry) bool { return h.Name == name })
}

func first[T any](entries []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(entries, match); i >= 0 {
		return entries[i]
	}
	return nil
}

// Empty reports whether a change would do nothing but raise the version.
func Empty(change *wire.Change) bool {
	return change.SizeVT() <= (&wire.Change{Version: change.GetVersion()}).SizeVT()
}
