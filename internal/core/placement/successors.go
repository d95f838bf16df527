package placement

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
)

const (
	// A region's cells are shared among the regions that are near enough, of so many of its best. Its steward watches those.
	maxSuccessors = 5
	// A further successor may be this much farther from the first backup than the second backup is,
	// because the failover pays for that round trip three times.
	successorTolerance = 15 * time.Millisecond
	// Room is counted in so many parts of the largest successor's, and size in so many of the largest region's. So a few new sites move no voter.
	roomParts, sizeParts = 6, 12
	// A cell has so many full voters in its successor region, for one in the third.
	successorSeats = 2
)

// backups are the regions in which a cell outlives its own. The successor then leads, and the third makes up the majority.
type backups struct{ successor, third string }

// backup is a region that can take part in another's failover.
type backup struct {
	name string
	// parts is its room. So many cells have it as their successor.
	parts, successors int
}

// backupCycles returns, for each region, the cycle in which its cells take their backups. Every start of a cycle is in proportion too.
//
// Successors have the heirs, so a region's are shared by their room alone. That gives too much to a region that is near many.
// The thirds make up for it: each goes where the fleet's backups are fewest for the region's size.
func backupCycles(fleet *topology.Topology, rankOf func(home string) []string) map[string][]backups {
	type turn struct {
		home string
		// at is the turn's place in its cycle, from 0 to 1, and cells how many take it.
		at, cells float64
	}
	var turns []turn
	size, near := sizesOf(fleet), map[string][]*backup{}
	for _, region := range fleet.Regions {
		near[region.Name] = nearBackups(fleet, rankOf(region.Name))
		length := 0.0
		for _, each := range near[region.Name] {
			length += float64(each.parts)
		}
		for i := range int(length) {
			turns = append(turns, turn{region.Name, (float64(i) + 0.5) / length, size[region.Name] / length})
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.at, b.at) })

	cycles, seats, thirds := map[string][]backups{}, map[string]float64{}, map[[2]string]float64{}
	for _, t := range turns {
		successor := nextSuccessor(near[t.home])
		seats[successor] += successorSeats * t.cells
		// The thirds of one region fail over together, and so count twice.
		crowding := func(region string) float64 {
			return (seats[region] + thirds[[2]string{t.home, region}] + t.cells) / size[region]
		}
		able := ableThirds(fleet, rankOf(t.home), near[t.home], successor)
		third := slices.MinFunc(able, func(a, b string) int { return cmp.Compare(crowding(a), crowding(b)) })
		seats[third] += t.cells
		thirds[[2]string{t.home, third}] += t.cells
		cycles[t.home] = append(cycles[t.home], backups{successor, third})
	}
	return cycles
}

func sizesOf(fleet *topology.Topology) map[string]float64 {
	sizes, largest := map[string]float64{}, 1
	for _, region := range fleet.Regions {
		largest = max(largest, len(region.Sites))
	}
	for _, region := range fleet.Regions {
		sizes[region.Name] = float64(max((sizeParts*len(region.Sites)+largest/2)/largest, 1))
	}
	return sizes
}

// nearBackups lists a region's two backups, and any region as near.
func nearBackups(fleet *topology.Topology, rank []string) (near []*backup) {
	if len(rank) < 3 {
		return nil
	}
	var regions []topology.Region
	largest := 0
	for _, name := range rank[1:min(len(rank), 1+maxSuccessors)] {
		region, _ := fleet.Region(name)
		asNear := fleet.RoundTrip(rank[1], name) <= fleet.RoundTrip(rank[1], rank[2])+successorTolerance
		if asNear && len(region.Sites) >= 2 {
			regions = append(regions, region)
			largest = max(largest, len(region.Sites))
		}
	}
	for _, region := range regions {
		near = append(near, &backup{name: region.Name, parts: (roomParts*len(region.Sites) + largest/2) / largest})
	}
	return near
}

// ableThirds lists the best backup that is not the successor, and others that slow no calm write and hardly the
// failover. With three backups at 80 ms, any will do. With one at 80 ms and two at 100, every cell needs that one.
func ableThirds(fleet *topology.Topology, rank []string, near []*backup, successor string) (able []string) {
	home, usual := rank[0], rank[1]
	if successor == usual {
		usual = rank[2]
	}
	for _, b := range near {
		slowsFailover := fleet.RoundTrip(successor, b.name) > fleet.RoundTrip(successor, usual)+successorTolerance
		if b.name != successor && !slowsFailover && !slowsWrites(fleet, home, backups{successor, usual}, b.name) {
			able = append(able, b.name)
		}
	}
	if len(able) == 0 {
		return []string{usual}
	}
	return able
}

// slowsWrites reports whether another third region would make a calm write wait longer. That needs only the nearer backup.
func slowsWrites(fleet *topology.Topology, home string, usual backups, third string) bool {
	return min(fleet.RoundTrip(home, usual.successor), fleet.RoundTrip(home, third)) > fleet.RoundTrip(home, usual.third)
}

// nextSuccessor takes one by Sainte-Laguë's method of sharing out seats.
func nextSuccessor(near []*backup) string {
	next := slices.MaxFunc(near, func(a, b *backup) int { return cmp.Compare(a.parts*(2*b.successors+1), b.parts*(2*a.successors+1)) })
	next.successors++
	return next.name
}

// Succession returns, for a group's voters in their order, the region of the preferred leader and
// the one that leads once that is lost: the next with two voters, or else just the next.
func Succession(fleet *topology.Topology, voters []string) (leads, succeeds string) {
	var others []string
	for _, site := range voters {
		switch region := fleet.RegionOf(site); {
		case leads == "" || region == leads:
			leads = region
		case slices.Contains(others, region):
			return leads, region
		default:
			others = append(others, region)
		}
	}
	if len(others) == 0 {
		return leads, ""
	}
	return leads, others[0]
}
