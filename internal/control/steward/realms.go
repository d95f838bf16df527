package steward

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// A region has two kinds of cells: those of its realm, and those of none. Each kind is counted, filled and evened out by itself.

// CellsOf lists a region's cells of a realm, or of none.
func CellsOf(own *wire.Map, realm string) []*wire.Quorum {
	return slices.DeleteFunc(slices.Clone(own.Quorums), func(q *wire.Quorum) bool { return q.Realm != realm })
}

// realm is that of the steward's region.
func (v *view) realm() string {
	return directory.Region(v.atlas.Root(), group.ID(v.own.Group)).GetRealm()
}

// leastRealmCells is one as soon as the realm has a home anywhere, so that a move or a recovery finds a cell in each of its regions.
func (v *view) leastRealmCells() int {
	if !directory.Inhabited(v.atlas.Root(), v.realm()) {
		return 0
	}
	return max(int(v.own.LeastRealmCells), 1)
}

// addRealmCells waits for the region's other cells. Those may need the next serial numbers, and sites outside the realm.
func (r *repairer) addRealmCells(v *view, change *wire.Change) {
	if wanted := v.leastRealmCells(); wanted > 0 && len(CellsOf(v.own, "")) > 0 {
		r.addCells(v, change, v.realm(), wanted)
	}
}

func assignRealmHomes(v *view, change *wire.Change) {
	if realm := v.realm(); realm != "" {
		assignHomes(v, change, realm)
	}
}

// keepInRealms drops any entry that gives a realm's cell a new voter outside. The planner makes none, but a copy cannot be taken back.
func keepInRealms(v *view, change *wire.Change) {
	change.Quorums = slices.DeleteFunc(change.Quorums, func(next *wire.Quorum) bool {
		before := directory.Quorum(v.own, group.ID(next.Group))
		return slices.ContainsFunc(next.Desired, func(site string) bool {
			return !v.staying.Admits(cmp.Or(before.GetRealm(), next.Realm), site) && !slices.Contains(before.GetDesired(), site)
		})
	})
}

// decideApart is decide for each kind of cell.
func (b *balancer) decideApart(v *view) (wantedCells, wantedRealmCells int, moves []plannedMove) {
	plain := CellsOf(v.own, "")
	if len(plain) == len(v.own.Quorums) {
		wantedCells, moves = b.decide(v, plain, v.leastCells())
		return wantedCells, 0, moves
	}
	confined := CellsOf(v.own, v.realm())
	wantedCells, moves = b.among(plain).decide(v, plain, v.leastCells())
	wantedRealmCells, more := b.among(confined).decide(v, confined, v.leastRealmCells())
	return wantedCells, wantedRealmCells, append(moves, more...)
}

// among is the balancer with only the homes of some cells.
func (b *balancer) among(cells []*wire.Quorum) *balancer {
	narrowed := *b
	narrowed.homes = maps.Clone(b.homes)
	maps.DeleteFunc(narrowed.homes, func(_ string, home *homeLoad) bool {
		return !slices.ContainsFunc(cells, func(q *wire.Quorum) bool { return group.ID(q.Group) == home.cell })
	})
	return &narrowed
}

// RealmOf names the realm of a home that a cell serves. The root's map and the cell's region's each tell, and either may be stale here.
func (s *Steward) RealmOf(home string, cell group.ID) (string, error) {
	atlas := s.Maps.Atlas()
	if quorum := atlas.Quorum(cell); quorum != nil {
		return quorum.Realm, nil
	}
	if entry := directory.Home(atlas.Root(), home); entry != nil {
		return entry.Realm, nil
	}
	return "", fmt.Errorf("%w: this site's maps have neither home %s nor %v yet", route.ErrRefused, home, cell)
}

// checkRealm refuses a move into or out of a realm.
func (s *Steward) checkRealm(home string, from group.ID, to directory.Placed) error {
	realm, err := s.RealmOf(home, from)
	if err == nil && realm != to.Realm {
		err = fmt.Errorf("%w: home %s belongs to %s, and %v keeps the homes of %s", route.ErrRefused, home, directory.ForRealm(realm), to.ID, directory.ForRealm(to.Realm))
	}
	return err
}
