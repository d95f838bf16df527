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
	// Room is counted in so many parts of the largest successor's, so that a few new sites move no voter.
	roomParts = 6
)

// backups are the regions in which a cell outlives its own. The successor then leads, and the third makes up the majority.
type backups struct{ successor, third string }

// backup is a region that can take part in another's failover.
type backup struct {
	name string
	// parts is its room. So many cells have it as their successor, and so many as their third.
	parts, successors, thirds int
}

// backupCycle returns the cycle in which a region's cells take their backups. Each region has either
// role as often as it has room, and every start of the cycle is in proportion too.
func backupCycle(fleet *topology.Topology, rank []string) (cycle []backups) {
	if len(rank) < 3 {
		return nil
	}
	near := nearBackups(fleet, rank)
	for _, each := range near {
		for range each.parts {
			successor := nextSeat(near, func(b *backup) int { return b.successors })
			successor.successors++
			cycle = append(cycle, backups{successor.name, chooseThird(fleet, rank, near, successor.name)})
		}
	}
	return cycle
}

// nearBackups lists a region's two backups, and any region as near.
func nearBackups(fleet *topology.Topology, rank []string) (near []*backup) {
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

// chooseThird takes the best backup that is not the successor, or in its turn another that slows no calm write and hardly the
// failover. With three backups at 80 ms, each is the third of as many cells. With one at 80 ms and two at 100, every cell needs that one.
func chooseThird(fleet *topology.Topology, rank []string, near []*backup, successor string) string {
	home, usual := rank[0], rank[1]
	if successor == usual {
		usual = rank[2]
	}
	calmWrite := func(third string) time.Duration {
		return min(fleet.RoundTrip(home, successor), fleet.RoundTrip(home, third))
	}
	able := slices.DeleteFunc(slices.Clone(near), func(b *backup) bool {
		slowsFailover := fleet.RoundTrip(successor, b.name) > fleet.RoundTrip(successor, usual)+successorTolerance
		return b.name == successor || slowsFailover || calmWrite(b.name) > calmWrite(usual)
	})
	if len(able) == 0 {
		return usual
	}
	third := nextSeat(able, func(b *backup) int { return b.thirds })
	third.thirds++
	return third.name
}

// nextSeat is Sainte-Laguë's method of sharing out seats.
func nextSeat(regions []*backup, taken func(*backup) int) *backup {
	return slices.MaxFunc(regions, func(a, b *backup) int { return cmp.Compare(a.parts*(2*taken(b)+1), b.parts*(2*taken(a)+1)) })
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
