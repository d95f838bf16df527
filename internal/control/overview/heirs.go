package overview

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// obstacle is why records find no heir. The later ones are nearer to finding one.
type obstacle int

const (
	noStandby obstacle = iota
	noCertificate
	noCapacity
	bundleTooLarge
	tooFar
	noObstacle
)

// The words take the pool's name and one of the records' keys.
var obstacleWords = map[obstacle]string{
	noStandby:      "no controller of pool %[1]q stands by: start one with a capacity",
	noCertificate:  "the certificates of the heirs in pool %q do not cover keys such as %q: issue ones that do",
	noCapacity:     "the heirs in pool %q that may hold keys such as %q are full: add capacity",
	bundleTooLarge: "no heir in pool %q has room for the whole bundle of %q: raise one's capacity",
	tooFar:         "the heirs in pool %q that have room are far from the cell of %q: run some in a region where it has a voter",
	noObstacle:     "pool %[1]q has room for them, so they are being given out",
}

// standbys is the controllers of one pool and region whose certificates are alike.
type standbys struct {
	region   string
	prefixes []string
	// room is what they can take together, and largest what one of them can.
	room, largest int
}

// benches holds the standbys of each pool.
type benches map[string][]*standbys

func (b benches) seat(pool, region string, prefixes []string, room uint32) {
	i := slices.IndexFunc(b[pool], func(s *standbys) bool { return s.region == region && slices.Equal(s.prefixes, prefixes) })
	if i < 0 {
		i, b[pool] = len(b[pool]), append(b[pool], &standbys{region: region, prefixes: prefixes})
	}
	b[pool][i].room += int(room)
	b[pool][i].largest = max(b[pool][i].largest, int(room))
}

// trial gives records out on paper, as if one region were lost, or with "" none.
type trial struct {
	benches
	lost  string
	taken map[*standbys]int
}

// place gives out records that are like a sample, to standbys in the regions that are near. It
// returns how many are left, and why.
func (t *trial) place(pool string, sample *wire.Stats_Sample, records int, near func(region string) bool) (left int, why obstacle) {
	for _, s := range t.benches[pool] {
		switch room := s.room - t.taken[s]; {
		case s.region == t.lost:
		case len(s.prefixes) > 0 && !slices.ContainsFunc(s.prefixes, func(prefix string) bool { return limits.Covers(prefix, sample.Key) }):
			why = max(why, noCertificate)
		case room == 0:
			why = max(why, noCapacity)
		case s.largest < int(sample.Lot):
			why = max(why, bundleTooLarge)
		case !near(s.region):
			why = max(why, tooFar)
		case room >= records:
			t.taken[s] += records
			return 0, noObstacle
		default:
			t.taken[s], records, why = s.room, records-room, max(why, noCapacity)
		}
	}
	return records, why
}

// shares divides records evenly among their samples.
func shares(records int, samples []*wire.Stats_Sample) iter.Seq2[*wire.Stats_Sample, int] {
	return func(yield func(*wire.Stats_Sample, int) bool) {
		for i, sample := range samples {
			if !yield(sample, (records+i)/len(samples)) {
				return
			}
		}
	}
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

func (s shortfalls) largestFirst() []*shortfall {
	return slices.SortedFunc(maps.Values(s), func(a, b *shortfall) int {
		return cmp.Or(b.records-a.records, strings.Compare(a.pool, b.pool), int(a.why-b.why))
	})
}

func (s *shortfall) cause() string { return fmt.Sprintf(obstacleWords[s.why], s.pool, s.key) }

// prospects judges who could inherit what, from the first and last key of each holder's records.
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
}

func (c cellProspects) isNear(region string) bool { return c.near[region] }

func newProspects(cells []census, all []*controller, fleet *topology.Topology) *prospects {
	p := &prospects{fleet: fleet, spare: benches{}}
	for _, c := range all {
		if c.Capacity > 0 && !c.Draining {
			p.spare.seat(c.Pool, fleet.RegionOf(c.Site), c.prefixes, c.Spare)
		}
	}
	for _, cell := range cells {
		c := cellProspects{cell, benches{}, map[string]bool{}}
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
	found, t := shortfalls{}, trial{p.spare, "", map[*standbys]int{}}
	for _, cell := range p.cells {
		for _, pool := range cell.GetPools() {
			for sample, records := range shares(int(pool.Orphans), pool.Samples) {
				left, why := t.place(pool.Name, sample, records, cell.isNear)
				if left > 0 {
					found.add(pool.Name, why, sample.Key, left)
				}
				if left < records {
					found.add(pool.Name, noObstacle, sample.Key, records-left)
				}
			}
		}
	}
	return found
}

// judge fills in what would become of the records that a region's controllers hold, if it died now.
// Stops reports whether a cell would then lose its majority.
func (p *prospects) judge(region *kestrelv1.RegionStatus, stops func(cell string) bool) {
	lacking, whole := shortfalls{}, trial{p.spare, region.Name, map[*standbys]int{}}
	var late, stopped int
	for _, cell := range p.cells {
		atOnce := trial{cell.attached, region.Name, map[*standbys]int{}}
		for _, holder := range cell.GetControllers() {
			if p.fleet.RegionOf(holder.Controller.GetSite()) != region.Name {
				continue
			}
			region.Held += holder.Held
			switch pool := holder.Controller.GetPool(); {
			case pool == "":
				region.WithoutPool += holder.Held
			case stops(cell.name):
				stopped += int(holder.Held)
			default:
				for sample, records := range shares(int(holder.Held), holder.Samples) {
					left, _ := atOnce.place(pool, sample, records, cell.isNear)
					late += left
					if left, why := whole.place(pool, sample, records, cell.isNear); left > 0 {
						lacking.add(pool, why, sample.Key, left)
						region.WithoutHeir += uint32(left)
					}
				}
			}
		}
	}
	region.WithoutHeir += uint32(stopped)
	pooled := int(region.Held - region.WithoutPool)
	switch {
	case stopped > 0:
		region.Heirs, region.HeirsDetail = kestrelv1.RegionStatus_LACKING, fmt.Sprintf("%d of %s would wait, because their cells would lose their majority", stopped, Count(pooled, "record"))
	case len(lacking) > 0:
		region.Heirs = kestrelv1.RegionStatus_LACKING
		region.HeirsDetail = fmt.Sprintf("%d of %s would find no heir, because outside it %s", region.WithoutHeir, Count(pooled, "record"), lacking.largestFirst()[0].cause())
	case slices.ContainsFunc(p.cells, func(c cellProspects) bool { return c.Stats == nil }):
		region.HeirsDetail = "unknown, since some cells did not answer"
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
