package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/wire"
)

// errFounding ends a call that can go on once a realm has a new cell.
var errFounding = errors.New("has no cell left that answers. One is founded as soon as enough of its sites run, if need be with empty data folders")

// shelf is a region's cells of one realm, or of none.
type shelf struct {
	region group.ID
	realm  string
}

// realm is that of a home's cell, or by the root's map if it has no cell here.
func (s *survey) realm(home string) string {
	s.realmsRead.Do(func() { s.realms = s.atlas.HomeRealms() })
	if a := s.accounts[s.holders[home].cell]; a != nil {
		return cmp.Or(a.GetRealm(), s.realms[home])
	}
	return s.realms[home]
}

// describe gives a home as a backup lists it.
func (s *survey) describe(home string) *kestrelv1.BackupHome {
	return &kestrelv1.BackupHome{Name: home, Region: s.region(home), Realm: s.realm(home)}
}

// checkScope refuses a backup of a realm that does not exist, or through a node outside it.
func (k *Keeper) checkScope(request *kestrelv1.ReadBackupRequest) error {
	if request.Realm != nil && request.Cell != "" {
		return invalidf("a cell's salvage has all its homes, whatever their realm")
	}
	if err := k.Topology().CheckInside(request.GetRealm(), k.Site); err != nil {
		return invalidf("%v", err)
	}
	return nil
}

// leaveOut passes over the homes of other realms than the backup's.
func (r *reading) leaveOut(s *survey) {
	if r.summary.Realm == nil {
		return
	}
	for _, name := range s.homes(func(name string, _ holder) bool { return !r.saved[name] && s.realm(name) != *r.summary.Realm }) {
		r.saved[name] = true
		r.summary.LeftOut = append(r.summary.LeftOut, s.describe(name))
	}
}

// checkRealms refuses a restore that would take a home out of its realm. One that had none may come into a realm.
func checkRealms(root *wire.Map, homes []*kestrelv1.BackupHome) error {
	realms := directory.Atlas{root}.HomeRealms()
	for _, home := range homes {
		switch realm, exists := realms[home.Name]; {
		case home.Realm == "":
		case exists && realm != home.Realm:
			return refusef("home %s belongs to realm %s, and this cluster has it in %s", home.Name, home.Realm, directory.ForRealm(realm))
		case len(regionsOf(root, home.Realm)) == 0:
			return invalidf("home %s belongs to realm %s, which no region of this cluster is in: give some that realm in the topology", home.Name, home.Realm)
		}
	}
	return nil
}

// checkRealmSizes refuses a restore that would wait for ever for a cell.
func (k *Keeper) checkRealmSizes(atlas directory.Atlas, homes []*kestrelv1.BackupHome) error {
	checked := map[string]bool{"": true}
	for _, home := range homes {
		if checked[home.Realm] || len(regionsOf(atlas.Root(), home.Realm)) == 0 {
			continue
		}
		if checked[home.Realm] = true; !placement.ForRealm(k.Topology(), home.Realm, atlas.Voters()).HasSites() {
			return refusef("home %s belongs to realm %s, which has too few running sites for a cell: it takes three", home.Name, home.Realm)
		}
	}
	return nil
}

func regionsOf(root *wire.Map, realm string) (names []string) {
	for _, region := range root.Regions {
		if region.Realm == realm && region.State == wire.RegionEntry_ACTIVE {
			names = append(names, region.Name)
		}
	}
	return names
}

// regionFor picks, of the regions that can take homes, the one to which a restore adds a home. It is zero if there is none.
// A realm's home goes to its own region or the named one if that is in the realm, and otherwise to any that is.
func regionFor(regions map[string]group.ID, root *wire.Map, home *kestrelv1.BackupHome, named string) group.ID {
	if home.Realm == "" {
		return cmp.Or(regions[home.Region], regions[named])
	}
	inside := slices.DeleteFunc(regionsOf(root, home.Realm), func(name string) bool { return regions[name] == 0 })
	for _, name := range []string{home.Region, named} {
		if slices.Contains(inside, name) {
			return regions[name]
		}
	}
	if len(inside) == 0 {
		return 0
	}
	return regions[inside[crc32.ChecksumIEEE([]byte(home.Name))%uint32(len(inside))]]
}

// targetFor is the cell to which a recovery gives the homes of a realm, or of none. It is zero until one is chosen.
func targetFor(recovery *wire.RetiredCell, realm string) group.ID {
	if realm == "" {
		return group.ID(recovery.Target)
	}
	for _, target := range recovery.RealmTargets {
		if target.Realm == realm {
			return group.ID(target.Cell)
		}
	}
	return 0
}

func setTarget(recovery *wire.RetiredCell, realm string, cell group.ID) {
	if realm == "" {
		recovery.Target = uint64(cell)
		return
	}
	others := slices.DeleteFunc(recovery.RealmTargets, func(target *wire.RealmTarget) bool { return target.Realm == realm })
	recovery.RealmTargets = slices.Insert(others, len(others), &wire.RealmTarget{Realm: realm, Cell: uint64(cell)})
}

// realmsOf lists the realms of some homes in order, with "" for those of none.
func (s *survey) realmsOf(homes []*kestrelv1.BackupHome) (realms []string) {
	for _, home := range homes {
		realms = append(realms, s.realm(home.Name))
	}
	slices.Sort(realms)
	return slices.Compact(realms)
}

// destination is what an operator's choice of a cell or region means for one of the realms whose homes are recovered.
// It counts for those that have a cell there. If none has, it counts for all, and so is refused.
func (s *survey) destination(to, realm string, all []string) string {
	suits := func(realm string) bool {
		return slices.ContainsFunc(s.atlas.Cells(), func(p directory.Placed) bool { return p.Realm == realm && named(p, to) })
	}
	if suits(realm) || slices.Contains(all, realm) && !slices.ContainsFunc(all, suits) {
		return to
	}
	return ""
}

// foundRealmCell has a region create a cell for a realm that has lost all its own, and returns why the call must be repeated.
func (k *Keeper) foundRealmCell(ctx context.Context, s *survey, realm string) error {
	var regions []group.ID
	for _, name := range regionsOf(s.atlas.Root(), realm) {
		regions = append(regions, group.ID(s.atlas.Region(name).Group))
	}
	answered := k.answering(ctx, regions)
	at := slices.IndexFunc(regions, func(id group.ID) bool { return answered[id] })
	if at < 0 {
		return refusef("realm %s has no cell left, and no region whose quorum could found one: add a region to it", realm)
	}
	err := k.Maps.Update(ctx, regions[at], func(m *wire.Map) (*wire.Change, error) {
		lost := slices.DeleteFunc(steward.CellsOf(m, realm), func(q *wire.Quorum) bool { return !s.silent(group.ID(q.Group)) })
		if int(m.LeastRealmCells) > len(lost) {
			return nil, nil
		}
		return &wire.Change{LeastRealmCells: uint32(len(lost) + 1)}, nil
	})
	return cmp.Or(err, fmt.Errorf("realm %s %w", realm, errFounding))
}

// orWaiting has a recovery's caller ask again while a cell is being founded.
func orWaiting(intake *kestrelv1.Intake, err error) (*kestrelv1.Intake, error) {
	if errors.Is(err, errFounding) {
		return &kestrelv1.Intake{Waiting: err.Error()}, nil
	}
	return intake, err
}
