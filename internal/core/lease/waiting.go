package lease

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A survey counts at most this many single records of one stretch of keys, or of one draining or silent session.
// Whoever may hold them has enough to do until the next.
const maxSurveyed = 32 * DealRecords

// A silent session with more records than this is judged by one, if nothing tells them apart.
const fewRecords = 128

// A session is expected to expire once it has been silent for expectAfter, which is past the default TTL.
// If it is still attached after expectUntil, other voters hear it.
const expectAfter, expectUntil = 2 * time.Second, limits.MaximumTTL + 5*time.Second

// silent reports whether a session is expected to expire. Dividing a pool's room anew can take longer
// than the longest TTL leaves of the promised time, so it must begin before.
func (s *State) silent(c *session) bool {
	if s.Unheard == nil {
		return false
	}
	unheard := s.Unheard(c.id)
	return unheard < expectUntil && (unheard >= expectAfter || s.Wanting > 0 && s.Missed != nil && s.Missed(c.id))
}

// stretches cuts the keys wherever some prefix begins or ends. A certificate with those prefixes
// covers all of a stretch or none of it.
type stretches []string

// afterPrefix, at the end of a prefix, sorts after every key that has the prefix: UTF-8 has no such byte.
const afterPrefix = "\xff"

func (s *State) stretchesOf(prefixes []string) stretches {
	cuts := stretches{"", afterPrefix}
	around := func(keys string) { cuts = append(cuts, keys, keys+afterPrefix) }
	for _, prefix := range prefixes {
		everywhere := strings.HasPrefix(prefix, limits.AnyHome)
		if !everywhere {
			around(prefix)
		}
		if !everywhere && strings.Contains(prefix, "/") {
			continue
		}
		// A key space stays one stretch, but for strangers in its midst, such as subscribers.eu.07 in "subscribers.".
		for home := range s.homes {
			if names, opened := limits.Opens(prefix, home); everywhere {
				around(home + "/" + names)
			} else if !opened && strings.HasPrefix(home, prefix) {
				around(home + "/")
			}
		}
	}
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

func (cuts stretches) of(key string) int {
	i, found := slices.BinarySearch(cuts, key)
	if found {
		return i
	}
	return i - 1
}

// tally counts the lots of one pool that need an heir, by size and by the stretches that they touch.
type tally struct {
	cuts  stretches
	kinds map[string]*wire.Stats_Lots
	lots  []*wire.Stats_Lots
	// name and keys are memory that add uses again.
	name []byte
	keys []string
}

func newTally(cuts stretches) *tally { return &tally{cuts: cuts, kinds: map[string]*wire.Stats_Lots{}} }

// add takes a lot in key order, and returns its kind.
func (t *tally) add(lot []*record, expected bool) *wire.Stats_Lots {
	owned := !expected && slices.ContainsFunc(lot, (*record).held)
	recalled := !expected && slices.ContainsFunc(lot, func(r *record) bool { return r.recalled })
	t.name, t.keys = binary.AppendUvarint(t.name[:0], uint64(len(lot))), t.keys[:0]
	last := -1
	for _, r := range lot {
		if stretch := t.cuts.of(r.key); stretch != last {
			t.name, t.keys, last = binary.AppendUvarint(t.name, uint64(stretch)+1), append(t.keys, r.key), stretch
		}
	}
	switch {
	case expected:
		t.name = append(t.name, 0, 0, 0)
	case recalled:
		t.name = append(t.name, 0, 0)
	case owned:
		t.name = append(t.name, 0)
	}
	kind := t.kinds[string(t.name)]
	if kind == nil {
		kind = &wire.Stats_Lots{Size: uint32(len(lot)), Keys: slices.Clone(t.keys), Held: owned && !recalled, Recalled: recalled, Expected: expected}
		t.kinds[string(t.name)], t.lots = kind, append(t.lots, kind)
	}
	kind.Count++
	return kind
}

// survey adds to a cell's statistics the lots that need an heir.
func (s *State) survey(prefixes []string, stats *wire.Stats) {
	cuts, tallies, seen := s.stretchesOf(prefixes), map[string]*tally{}, map[lotName]bool{}
	for _, pool := range stats.Pools {
		tallies[pool.Name] = newTally(cuts)
	}
	singles := 0
	// first reports whether a record is the first of its lot to be met.
	first := func(r *record) bool {
		if s.effort += scannedEffort; r.bundle == "" {
			singles++
			return true
		}
		met := seen[r.lotName()]
		seen[r.lotName()] = true
		return !met
	}
	for name, p := range s.pools {
		for i := 1; i < len(cuts) && p.orphans.Len() > 0; i++ {
			singles = 0
			p.orphans.AscendRange(&record{key: cuts[i-1]}, &record{key: cuts[i]}, func(r *record) bool {
				if first(r) {
					tallies[name].add(r.unownedLot(), false)
				}
				return singles < maxSurveyed
			})
		}
	}
	alike := len(prefixes) == 0 && !s.hasBundles()
	for _, c := range s.attached {
		if !c.Draining && (c.held == 0 || !s.silent(c)) {
			continue
		}
		if alike && s.tallyAtOnce(c, tallies) {
			continue
		}
		singles = 0
		c.records.Descend(func(r *record) bool {
			if first(r) && r.pool != "" {
				if lot := s.leavingLot(r); s.needsRoom(c, lot) {
					tallies[r.pool].add(lot, !c.Draining)
				}
			}
			return singles < maxSurveyed
		})
	}
	for _, pool := range stats.Pools {
		pool.Waiting = tallies[pool.Name].lots
	}
}

func (s *State) hasBundles() bool {
	for _, h := range s.homes {
		if len(h.bundles) > 0 {
			return true
		}
	}
	return false
}

// tallyAtOnce counts a silent session's records without visiting them, and reports whether it could. In a congested cell
// most sessions seem silent, and each surveyor asks every second. Records with waiters then count too, which only asks for more room.
func (s *State) tallyAtOnce(c *session, tallies map[string]*tally) bool {
	if c.Draining || c.held <= fewRecords {
		return false
	}
	newest, _ := c.records.Max()
	lot := []*record{newest}
	if newest.pool == "" || newest.pool != c.Controller.Pool || !s.needsRoom(c, lot) {
		return false
	}
	tallies[newest.pool].add(lot, true).Count += uint32(min(c.held, maxSurveyed) - 1)
	return true
}

// leavingLot lists, in key order, what will reach the next owner together with a held record.
func (s *State) leavingLot(r *record) []*record {
	return matching(r.mates(), func(mate *record) bool {
		return mate.owner.session == r.owner.session || mate.gathering && mate.lastOwner == r.owner.id
	})
}

// needsRoom reports whether a session's lot can leave only for an heir's capacity.
func (s *State) needsRoom(c *session, lot []*record) bool {
	if successor := s.successorOf(c); successor != nil && c.replacedBy(successor) && s.mayHold(successor, lot...) {
		return false
	}
	return !s.goesToWaiters(lot)
}
