package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

func (s *State) regionOf(site string) string {
	if s.RegionOf == nil {
		return ""
	}
	return s.RegionOf(site)
}

// sumOffers adds to a survey what each pool holds and can inherit in each region. After many handoffs
// thousands of sessions hold a record or two, so it names only those whose plans depend on it.
func (s *State) sumOffers(stats *wire.Stats) {
	pools := map[string]*wire.Stats_Pool{}
	for _, pool := range stats.Pools {
		pools[pool.Name] = pool
	}
	for _, c := range s.attached {
		if c.Controller.Pool == "" {
			continue
		}
		pool, held, room := pools[c.Controller.Pool], c.records.Len(), c.room()
		pool.Largest = max(pool.Largest, uint32(held))
		share := shareOf(pool, s.regionOf(c.Controller.Site))
		share.Held += uint64(held)
		if room > 0 {
			share.Room += uint64(room)
			share.Heirs++
		}
		if c.inherited == 0 && !c.Draining && !s.bearsOnWaiting(c, pool) {
			continue
		}
		pool.Rooms = append(pool.Rooms, &wire.Stats_Pool_Room{
			Session: uint64(c.id), Site: c.Controller.Site, Draining: c.Draining,
			Capacity: uint32(c.inherited + room), Inherited: uint32(c.inherited), TotalCapacity: c.TotalCapacity,
			Unfit: s.Unfit != nil && s.Unfit(c.id), Silent: s.silent(c),
		})
	}
}

// bearsOnWaiting reports whether lots wait that the session has room for, or must not be given room for.
func (s *State) bearsOnWaiting(c *session, pool *wire.Stats_Pool) bool {
	return len(pool.Waiting) > 0 && (c.room() > 0 || s.silent(c))
}

func shareOf(pool *wire.Stats_Pool, region string) *wire.Stats_Pool_Share {
	for _, share := range pool.Shares {
		if share.Region == region {
			return share
		}
	}
	share := &wire.Stats_Pool_Share{Region: region}
	pool.Shares = append(pool.Shares, share)
	return share
}

// owedIn names the controllers of some regions to which records are to fail back.
func (s *State) owedIn(regions []string) (origins []string) {
	for origin := range s.displaced {
		if slices.Contains(regions, s.regionOf(wire.SiteOfOrigin(origin))) {
			origins = append(origins, origin)
		}
	}
	slices.Sort(origins)
	return origins
}
