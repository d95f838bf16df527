package cell

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// A record stays at its last owner's site, or else in its region, if an heir there has room. An heir that is about to fail as
// that owner did would cost the record a second failover, so only those count as near whose trouble would have shown by now.

// vicinity is a region with ended owners.
type vicinity struct {
	wire.Deal_Vicinity
	// ttl is the shortest that those had.
	ttl time.Duration
	// named counts its heirs by pool.
	named map[string]int
}

type vicinities map[string]*vicinity

// vicinitiesOf finds the regions of the owners that have ended or are about to. It leaves out those in which an owner
// renews and gets nothing else through: a standby may share that fault and not know.
func (c *Cell) vicinitiesOf(ending []lease.SessionID) vicinities {
	regions := vicinities{}
	if !c.state.Paces() {
		return regions
	}
	c.state.Bereft(ending, func(id lease.SessionID, site string, ttl time.Duration) {
		region := c.Geography.RegionOf(site)
		if regions[region] == nil {
			regions[region] = &vicinity{ttl: ttl, named: map[string]int{}}
		}
		v := regions[region]
		v.Owners, v.Sites, v.ttl = append(v.Owners, uint64(id)), append(v.Sites, site), min(v.ttl, ttl)
	})
	delete(regions, "")
	for site := range c.sitesWithCutOwners() {
		delete(regions, c.Geography.RegionOf(site))
	}
	return regions
}

// joinVicinity lists an heir as near, and reports whether it has.
func (c *Cell) joinVicinity(regions vicinities, heir lease.Session, tier uint32) bool {
	v := regions[c.Geography.RegionOf(heir.Site)]
	switch {
	case v == nil, tier >= slowTiers:
		return false
	case heir.TTL > v.ttl, c.regionWentDark(heir.Site):
		// With a longer TTL than the owner's it would not be missed yet.
		return false
	case v.named[heir.Pool] >= heirsPerPool && !slices.Contains(v.Sites, heir.Site):
		return false
	}
	v.Heirs = append(v.Heirs, uint64(heir.ID))
	v.named[heir.Pool]++
	return true
}

// regionWentDark reports whether a site's region has voters, and all are silent.
func (c *Cell) regionWentDark(site string) bool {
	dark := false
	for voter, ago := range c.VotersHeard {
		if c.Geography.RegionOf(voter) != c.Geography.RegionOf(site) {
			continue
		}
		if ago < c.Scaled(voterMissedAfter) {
			return false
		}
		dark = true
	}
	return dark
}

// withHeirs lists those that have any, for a deal of so many records. One site would be slower with many than its region is.
func (regions vicinities) withHeirs(records int) (listed []*wire.Deal_Vicinity) {
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		if v := regions[region]; len(v.Heirs) > 0 {
			if records >= manyRecords {
				clear(v.Sites)
			}
			listed = append(listed, &v.Deal_Vicinity)
		}
	}
	return listed
}
