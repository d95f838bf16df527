package verdict

// The rules in this file are about records that are created with a value, and bundles that move as one.

import (
	"fmt"
	"slices"

	"example.com/kestrel/audit/record"
)

// fenceCreations gives a create that ended without a lease the first fence under which its value was seen.
func (t *timeline) fenceCreations() {
	first := map[string]uint64{}
	for _, s := range t.sightings {
		if known := first[s.Value]; s.valued && (known == 0 || s.Fence < known) {
			first[s.Value] = s.Fence
		}
	}
	for _, e := range t.entries {
		if e.Detail == record.Created && e.Fence == 0 {
			e.Fence = first[e.Value]
		}
	}
}

// checkCreations demands that nobody sees a record empty if every call for it either brings a value
// or asks that it exists.
func (t *timeline) checkCreations() {
	if _, class := record.Split(t.key); class != record.Made && class != record.Chain && class != record.Left {
		return
	}
	for _, s := range t.sightings {
		if s.valued && s.Version == 0 {
			t.broken("never-blank", "the record was seen without a value", s.Entry)
		}
	}
}

// goesWithItsChain reports whether an entry ends a lease because its controller hands the chain on.
func goesWithItsChain(e *record.Entry) bool {
	_, class := record.Split(e.Key)
	return class == record.Chain && e.Kind == record.Event && e.Detail == "released"
}

// checkChains demands that no controller may act on a part of a chain, and no list shows one with two owners.
func (c *checker) checkChains() {
	owned := map[string]*record.Entry{}
	for _, e := range c.history {
		home, class := record.Split(e.Key)
		switch {
		case class != record.Chain:
		case e.Mates > 0:
			if c.Counts["chain grants judged"]++; e.Mates != record.ChainLength {
				c.broken("whole-bundle", fmt.Sprintf("a controller may act on %d of a bundle's %d records", e.Mates, record.ChainLength), e)
			}
		case e.Kind == record.Get && e.Owner != "":
			list := fmt.Sprint(home, " ", e.Process, " ", int64(e.Call))
			if other := owned[list]; other != nil && other.Owner != e.Owner {
				c.broken("whole-bundle", "one list shows the bundle with two owners", e, other)
			}
			owned[list] = e
		}
	}
}

// checkDrains demands that a record that was drained to a controller goes to that one. The guest has
// no pool, so a fault of either controller may leave the record without an owner.
func (c *checker) checkDrains() {
	for _, e := range c.kinds[record.DrainTo] {
		if e.Outcome != record.OK {
			continue
		}
		t := c.keys[e.Key]
		next := slices.IndexFunc(t.sightings, func(s sighting) bool { return s.Fence > e.Fence && s.Owner != "" })
		lost := slices.ContainsFunc(t.entries, func(l *record.Entry) bool { return l.Detail == "lost" && l.Fence == e.Fence })
		if lost || slices.ContainsFunc(c.kinds[record.Round], func(round *record.Entry) bool {
			return overlaps(round, e.Call-promised, e.Return+promised/5) && !slices.Contains(round.Claims.Safe, e.Owner)
		}) {
			continue
		}
		if c.Counts["drains judged"]++; next < 0 || t.sightings[next].Owner != e.Owner {
			c.broken("drains-to", "the drain succeeded, and its successor did not get the record", e)
		}
	}
}
