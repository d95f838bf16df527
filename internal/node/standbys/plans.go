package standbys

import (
	"maps"
	"slices"
	"strings"
	"time"
	"unsafe"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/standby"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// team is the members of a pool that may hold the same keys, and so can do each other's standing by.
type team struct {
	members map[uint64]*standby.Member
	// prefixes has those of all members.
	prefixes map[string]bool
}

// teamName tells teams apart. It leaves out the keys of a member's own site, with whose cell it stands by anyway.
func teamName(e *enrolment) string {
	shared := slices.DeleteFunc(slices.Clone(e.Prefixes), func(prefix string) bool { return limits.FirstHome(prefix) == e.site })
	slices.Sort(shared)
	return strings.Join(shared, "\n")
}

// reaches reports whether a member may hold some key of these homes.
func (t *team) reaches(homes []*wire.HomeState) bool {
	for prefix := range t.prefixes {
		if reaches(prefix, homes) {
			return true
		}
	}
	return len(t.prefixes) == 0
}

func reaches(prefix string, homes []*wire.HomeState) bool {
	return strings.HasPrefix(prefix, limits.AnyHome) || slices.ContainsFunc(homes, func(home *wire.HomeState) bool {
		_, opened := limits.Opens(prefix, home.Name)
		return opened && home.Phase != wire.HomeState_MOVED && home.Phase != wire.HomeState_REFUSED
	})
}

// teams sorts the members by pool and by team.
func (v *Surveyor) teams() map[string]map[string]*team {
	fleet := v.config.Topology()
	region, _ := fleet.Region(fleet.RegionOf(v.config.Site))
	places := map[string]int{}
	for place, site := range region.Sites {
		places[site.Name] = place
	}
	type listKey struct {
		pool, site string
		first      *string
	}
	pools, names := map[string]map[string]*team{}, map[listKey]string{}
	owed := map[string][]group.ID{}
	for cell, c := range v.cells {
		for _, name := range c.owed {
			owed[name] = append(owed[name], cell)
		}
	}
	for session, e := range v.members {
		if pools[e.Pool] == nil {
			pools[e.Pool] = map[string]*team{}
		}
		// Members that were reported together share their list, which is gone through once.
		list := listKey{pool: e.Pool, site: e.site, first: unsafe.SliceData(e.Prefixes)}
		name, seen := names[list]
		if !seen {
			name = teamName(e)
			names[list] = name
		}
		if pools[e.Pool][name] == nil {
			pools[e.Pool][name] = &team{members: map[uint64]*standby.Member{}, prefixes: map[string]bool{}}
		}
		t := pools[e.Pool][name]
		if !seen {
			for _, prefix := range e.Prefixes {
				t.prefixes[prefix] = true
			}
		}
		t.members[session] = &standby.Member{
			Session: session, Capacity: int(e.Capacity), Site: e.site, Machine: machineOf(fleet, e.site),
			Home: group.ID(e.HomeCell), Inherited: map[group.ID]int{}, Current: e.plan,
			Place: places[e.site], Places: len(places), Prefixes: e.Prefixes, Promises: e.promises, Owed: owed[e.Origin],
		}
	}
	return pools
}

// replan works out every pool's plans and sends those that have changed.
func (v *Surveyor) replan(cells []group.ID) {
	v.mu.Lock()
	if time.Now().Before(v.planFrom) {
		v.mu.Unlock()
		return
	}
	pools, censuses := v.teams(), maps.Clone(v.cells)
	v.mu.Unlock()
	for _, cell := range cells {
		censuses[cell] = v.place(cell, censuses[cell])
	}

	for pool, teams := range pools {
		// What members have inherited is not noted yet, so all whose plans offer a cell something count.
		own := standby.Supply{}
		for _, t := range teams {
			for _, member := range t.members {
				own.Add(member)
			}
		}
		for _, t := range teams {
			demands := make([]standby.Demand, len(cells))
			for i, cell := range cells {
				c := censuses[cell]
				d := v.demand(cell, c, pool, t.members)
				if !t.reaches(c.homes) {
					d.Records = 0
				}
				d.Mixed = len(teams) > 1
				d.OthersHeirs, d.OthersRoom = othersOffer(c.pools[pool], d.Planner, own[cell].Heirs)
				demands[i] = d
			}
			var members []standby.Member
			for _, member := range t.members {
				members = append(members, *member)
			}
			v.publish(members, standby.Plans(members, demands))
		}
	}
}

// othersOffer is what a cell has in a region beyond a surveyor's own heirs, if that is more than a stray or two.
func othersOffer(pool *wire.Stats_Pool, region string, own int) (heirs, room int) {
	for _, share := range pool.GetShares() {
		if others := int(share.Heirs) - own; share.Region == region && 2*others > own {
			return others, int(share.Room) * others / int(share.Heirs)
		}
	}
	return 0, 0
}

// demand sums up a cell's account of a pool, and notes in members what each holds there. A member
// that is being drained is taken out, so that its plan stays as it is.
func (v *Surveyor) demand(cell group.ID, c census, name string, members map[uint64]*standby.Member) standby.Demand {
	fleet, pool := v.config.Topology(), c.pools[name]
	d := standby.Demand{
		Cell: cell, Region: c.leads, Voters: c.voters, Machines: c.machines, Planner: fleet.RegionOf(v.config.Site),
		Records: int(pool.GetRecords()), Largest: int(pool.GetLargest()), Slow: c.starved,
		LeftToNearer: c.at.Sub(c.providedAt[name]) < nearerFirst,
	}
	// A pool of this size most likely has members in the nearer regions too, which have yet to hear of new records.
	d.LeftToNearer = d.LeftToNearer || len(members) > crowdedRegion && c.at.Sub(c.filledAt[name]) < nearerFirst
	switch d.Planner {
	case c.leads:
		d.Role = standby.Leads
	case c.succeeds:
		d.Role = standby.Succeeds
	}
	for _, share := range pool.GetShares() {
		if share.Region != c.leads {
			d.Abroad += int(share.Held)
		}
		if share.Region == d.Planner {
			d.Local = int(share.Held)
		}
		d.Backing = d.Backing || share.Region == d.Planner && share.Heirs > 0
		if share.Region == c.succeeds {
			d.SuccessorRoom, d.SuccessorHeirs = int(share.Room), int(share.Heirs)
		}
	}
	var rooms []int
	for _, r := range pool.GetRooms() {
		region := fleet.RegionOf(r.Site)
		if r.Draining {
			if time.Since(c.ledAt) < drainsLast {
				delete(members, r.Session)
			}
			continue
		}
		free := max(int(r.Capacity)-int(r.Inherited), 0)
		if !r.Unfit {
			rooms = append(rooms, free)
		}
		if r.Silent {
			d.Silent = append(d.Silent, r.Session)
		} else if region != d.Planner && free > 0 && len(pool.Waiting) > 0 {
			d.Rivals = append(d.Rivals, standby.Offer{Region: region, Room: free, Capacity: int(r.TotalCapacity)})
		}
		if member := members[r.Session]; member != nil && r.Inherited > 0 {
			member.Inherited[cell] = int(r.Inherited)
		}
	}
	// A cell that has stopped answering can use no room.
	if time.Since(c.at) < answerWait+surveyPeriod && needsHelp(cell, pool, c.before[name], rooms, members) {
		d.At = c.at.Sub(v.began)
		for _, lots := range pool.Waiting {
			d.Waiting = append(d.Waiting, standby.Lots{
				Size: int(lots.Size), Count: int(lots.Count), Keys: lots.Keys, Held: lots.Held, Recalled: lots.Recalled, Expected: lots.Expected,
			})
		}
	}
	return d
}

// needsHelp is false for a cell that has room for what waits, was promised none of it, and is still dealing or has yet to begin.
func needsHelp(cell group.ID, pool, before *wire.Stats_Pool, rooms []int, members map[uint64]*standby.Member) bool {
	count := func(pool *wire.Stats_Pool) (all, due, largest int) {
		for _, lots := range pool.GetWaiting() {
			records := int(lots.Size) * int(lots.Count)
			if all, largest = all+records, max(largest, int(lots.Size)); !lots.Expected {
				due += records
			}
		}
		return all, due, largest
	}
	lacking, due, largest := count(pool)
	if lacking == 0 {
		return false
	}
	for _, member := range members {
		if _, promised := member.Promises[cell]; promised {
			return true
		}
	}
	for _, free := range rooms {
		lacking -= free - free%largest
	}
	_, wasDue, _ := count(before)
	return lacking > 0 || wasDue > 0 && due >= wasDue
}

func (v *Surveyor) publish(members []standby.Member, plans []standby.Plan) {
	v.mu.Lock()
	defer v.mu.Unlock()
	changed := map[string][]*wire.StandbyPlan{}
	for i, member := range members {
		if e := v.members[member.Session]; e != nil && (e.plan == nil || !maps.Equal(e.plan, plans[i])) {
			e.plan = plans[i]
			changed[e.site] = append(changed[e.site], EncodePlan(member.Session, e.plan))
		}
	}
	for site, plans := range changed {
		send(v.config.Network, site, &wire.StandbyMessage{FromSurveyor: true, Plans: plans})
	}
}
