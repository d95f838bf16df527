// Package balance decides which of a pool's records move where, so that each controller holds a part in proportion to its capacity.
//
// It keeps nothing on disk, and bears on no promise of safety: only a cell moves a lease, and only once its owner has released it.
package balance

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Member is one session of a pool, summed over the cells.
type Member struct {
	Session              uint64
	Name, Site, BaseSite string
	Realm                string
	Prefixes             []string
	// Held and Inherited count a record that is on its way as its next owner's.
	Capacity, Held, Inherited int
	// Leaving and Arriving are the records that a rebalance has recalled from it, and for it.
	Leaving, Arriving int
	Draining          bool
	// Heard says that some cell would let it inherit.
	Heard bool
	// In has its part in each cell to which it is attached, by that cell's place in the census.
	In map[int]*wire.PoolAnswer_Member

	// The rest is set by a plan. Share is how many records it should hold.
	Share float64
	// Room is how many more records may set out from it or to it in this step.
	Room  int
	group []*Member
}

// Members adds up the answers of some cells, of which any may be nil. They come by site, then by name.
func Members(census []*wire.PoolAnswer) []*Member {
	members := map[uint64]*Member{}
	for cell, answer := range census {
		for _, part := range answer.GetMembers() {
			m := members[part.Session]
			if m == nil {
				m = &Member{
					Session: part.Session, Name: part.Name, Site: part.Site, BaseSite: part.BaseSite, Prefixes: part.Prefixes,
					Realm: part.Realm, In: map[int]*wire.PoolAnswer_Member{},
				}
				members[m.Session] = m
			}
			m.In[cell] = part
			m.Capacity = max(m.Capacity, int(part.Capacity))
			m.Held, m.Inherited = m.Held+int(part.Held), m.Inherited+int(part.Inherited)
			m.Leaving, m.Arriving = m.Leaving+int(part.Leaving), m.Arriving+int(part.Arriving)
			m.Draining, m.Heard = m.Draining || part.Draining, m.Heard || !part.Unfit
		}
	}
	return slices.SortedFunc(maps.Values(members), func(a, b *Member) int {
		return cmp.Or(strings.Compare(a.Site, b.Site), strings.Compare(a.Name, b.Name), cmp.Compare(a.Session, b.Session))
	})
}

// String is name@site.
func (m *Member) String() string { return m.Name + "@" + m.Site }

// Spare is how many more records the member would inherit.
func (m *Member) Spare() int {
	if m.Draining {
		return 0
	}
	return max(m.Capacity-m.Inherited, 0)
}

// Meets reports whether the member may hold any key under some prefixes.
func (m *Member) Meets(prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(theirs string) bool {
		return len(m.Prefixes) == 0 || slices.ContainsFunc(m.Prefixes, func(own string) bool {
			// A node heads each list with "/", which is the prefix of no key.
			return own != "/" && limits.Meet(own, theirs)
		})
	})
}

func (m *Member) mayHold(keys []string) bool {
	return len(m.Prefixes) == 0 || !slices.ContainsFunc(keys, func(key string) bool {
		return !slices.ContainsFunc(m.Prefixes, func(prefix string) bool { return limits.Covers(prefix, key) })
	})
}
