package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
)

// obstacle is why records find no heir. The later ones are nearer to finding one.
type obstacle int

const (
	noStandby obstacle = iota
	outsideRealm
	noCertificate
	noCapacity
	bundleTooLarge
	tooFar
	noObstacle
)

// The words take the pool's name and one of the records' keys.
var obstacleWords = map[obstacle]string{
	noStandby:      "no controller of pool %[1]q stands by: start one with a capacity",
	outsideRealm:   "the heirs in pool %q are outside the realm of keys such as %q: run some inside",
	noCertificate:  "the certificates of the heirs in pool %q do not cover keys such as %q: issue ones that do",
	noCapacity:     "the heirs in pool %q that may hold keys such as %q are full: add capacity",
	bundleTooLarge: "no heir in pool %q has room for the whole bundle of %q: raise one's capacity",
	tooFar:         "the heirs in pool %q that have room are far from the cell of %q: run some in a region where it has a voter",
	noObstacle:     "pool %[1]q has room for them, so they are being given out",
}

// shortfalls counts the records that find no heir, by pool and obstacle.
type shortfalls map[shortfallKind]*shortfall

type shortfallKind struct {
	pool string
	why  obstacle
}

type shortfall struct {
	shortfallKind
	records int
	key     string
}

func (s shortfalls) add(pool string, why obstacle, key string, records int) {
	kind := shortfallKind{pool, why}
	if s[kind] == nil {
		s[kind] = &shortfall{shortfallKind: kind, key: key}
	}
	s[kind].records += records
}

// stranded drops the records that have found an heir.
func (s shortfalls) stranded() shortfalls {
	maps.DeleteFunc(s, func(kind shortfallKind, _ *shortfall) bool { return kind.why == noObstacle })
	return s
}

func (s shortfalls) total() (records int) {
	for _, each := range s {
		records += each.records
	}
	return records
}

func (s shortfalls) largestFirst() []*shortfall {
	return slices.SortedFunc(maps.Values(s), func(a, b *shortfall) int {
		return cmp.Or(b.records-a.records, strings.Compare(a.pool, b.pool), int(a.why-b.why))
	})
}

func (s *shortfall) cause() string { return fmt.Sprintf(obstacleWords[s.why], s.pool, s.key) }

// prospects judges who could inherit what.
type prospects struct {
	fleet *topology.Topology
	cells []cellProspects
	// spare is the controllers' whole capacity, before it is divided among the cells.
	spare benches
}

type cellProspects struct {
	census
	// attached is the room that heirs offer this cell now.
	attached benches
	// near holds the regions whose controllers stand by with the cell, or would if it needed them.
	near map[string]bool
	// foreign holds those outside its realm.
	foreign map[string]bool
}

// lots lists those of the cell's lots that have a pool, and whose holders' sites match. An orphan has no site.
func (c cellProspects) lots(match func(site string) bool) (found []lots) {
	for _, holdings := range c.GetHoldings() {
		if holdings.Pool != "" && match(holdings.Site) {
			for _, alike := range holdings.Lots {
				found = append(found, lots{alike, holdings.Pool, c.near, c.foreign})
			}
		}
	}
	return found
}

// count returns how many records the controllers of some sites hold, and how many of those have a pool.
// Without the cell's whole list, a record's pool is taken to be its holder's.
func (c cellProspects) count(match func(site string) bool) (held, pooled int) {
	add := func(site, pool string, records uint32) {
		if match(site) {
			held, pooled = held+int(records), pooled+int(records)*min(len(pool), 1)
		}
	}
	if !c.GetHoldingsComplete() {
		for _, holder := range c.GetControllers() {
			add(holder.Controller.GetSite(), holder.Controller.GetPool(), holder.Held)
		}
		return held, pooled
	}
	for _, holdings := range c.Holdings {
		for _, alike := range holdings.Lots {
			add(holdings.Site, holdings.Pool, alike.Size*alike.Count)
		}
	}
	return held, pooled
}

func newProspects(cells []census, all []*controller, fleet *topology.Topology) *prospects {
	p := &prospects{fleet: fleet, spare: benches{}}
	for _, c := range all {
		if c.Capacity > 0 && !c.Draining {
			p.spare.seat(c.Pool, fleet.RegionOf(c.Site), c.prefixes, c.Spare)
		}
	}
	for _, cell := range cells {
		c := cellProspects{cell, benches{}, map[string]bool{}, map[string]bool{}}
		for _, region := range fleet.Regions {
			c.foreign[region.Name] = cell.realm != "" && region.Realm != cell.realm
		}
		for _, site := range cell.voters {
			c.near[fleet.RegionOf(site)] = true
		}
		for _, attached := range cell.GetControllers() {
			region := fleet.RegionOf(attached.Controller.GetSite())
			if c.near[region] = true; attached.Room > 0 {
				c.attached.seat(attached.Controller.GetPool(), region, attached.Controller.GetPrefixes(), attached.Room)
			}
		}
		p.cells = append(p.cells, c)
	}
	return p
}

// waiting says why the records that have no owner now find no heir.
func (p *prospects) waiting() shortfalls {
	var orphans []lots
	for _, cell := range p.cells {
		orphans = append(orphans, cell.lots(func(site string) bool { return site == "" })...)
	}
	return p.spare.try(orphans, "")
}

// judge fills in what would become of the records that a region's controllers hold, if it died now.
// Stops reports whether a cell would then lose its majority.
func (p *prospects) judge(region *kestrelv1.RegionStatus, stops func(cell string) bool) {
	inRegion := func(site string) bool { return site != "" && p.fleet.RegionOf(site) == region.Name }
	var moving []lots
	var late, stopped int
	unlisted := false
	for _, cell := range p.cells {
		held, pooled := cell.count(inRegion)
		region.Held, region.WithoutPool = region.Held+uint32(held), region.WithoutPool+uint32(held-pooled)
		if unlisted = unlisted || held > 0 && !cell.GetHoldingsComplete(); pooled > 0 && stops(cell.name) {
			stopped += pooled
			continue
		}
		own := cell.lots(inRegion)
		moving, late = append(moving, own...), late+cell.attached.try(own, region.Name).stranded().total()
	}
	lacking := p.spare.try(moving, region.Name).stranded()
	region.WithoutHeir = uint32(lacking.total() + stopped)
	pooled := int(region.Held - region.WithoutPool)
	switch {
	case stopped > 0:
		region.Heirs, region.HeirsDetail = kestrelv1.RegionStatus_LACKING, fmt.Sprintf("%d of %s would wait, because their cells would lose their majority", stopped, Count(pooled, "record"))
	case len(lacking) > 0:
		region.Heirs = kestrelv1.RegionStatus_LACKING
		region.HeirsDetail = fmt.Sprintf("%d of %s would find no heir, because outside it %s", region.WithoutHeir, Count(pooled, "record"), lacking.largestFirst()[0].cause())
		if unlisted {
			region.HeirsDetail = "at least " + region.HeirsDetail
		}
	case slices.ContainsFunc(p.cells, func(c cellProspects) bool { return c.Stats == nil }):
		region.HeirsDetail = "unknown, since some cells did not answer"
	case unlisted:
		region.HeirsDetail = "unknown, since some cells did not list all their records"
	case !p.spare.sure(moving, region.Name):
		region.HeirsDetail = "unknown: heirs have room for all " + Count(pooled, "record") + " only if each goes to the right one, so add capacity"
	case late > 0:
		region.Heirs, region.HeirsDetail = kestrelv1.RegionStatus_DELAYED, fmt.Sprintf("heirs have room for all %s, but %d would move some seconds later", Count(pooled, "record"), late)
	case pooled > 0:
		region.Heirs, region.HeirsDetail = kestrelv1.RegionStatus_READY, "heirs stand by for "+Count(pooled, "record")
	case region.Held == 0:
		region.HeirsDetail = "its controllers hold no records"
	}
	if region.WithoutPool > 0 {
		unpooled := Count(int(region.WithoutPool), "record") + " without a pool would go only to a controller in the queue"
		region.HeirsDetail = strings.TrimPrefix(region.HeirsDetail+"; "+unpooled, "; ")
	}
}
