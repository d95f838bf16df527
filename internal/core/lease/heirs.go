package lease

import (
	"cmp"
	"iter"
	"time"

	"example.com/kestrel/internal/wire"
)

const (
	// A deal with a window gives out nothing until there is room for so many records, since each heir's part costs messages.
	leastPacedDeal = 128
	// A window is divided into about so many runs for each site, within these bounds. Each run costs a page, a message to its heir,
	// and a frame to every voter, and a long one is read from disk in one pass.
	runsPerWindow, shortestPacedRun, longestPacedRun = 2, 8, 2 * shortestRead
)

// terms is how one deal chooses among its heirs.
type terms struct {
	// abridged says that the cell has heirs which the deal does not name.
	abridged bool
	// weighted says that heirs' weights count.
	weighted bool
	// window is zero unless the deal is paced. unwrittenAt then has each site's unwritten records.
	window      int
	unwrittenAt map[string]*int
	// vicinities has those of the ended owners that have heirs near them.
	vicinities map[SessionID]*vicinity
}

// vicinity is an owner's site, and the heirs in its region.
type vicinity struct {
	site  string
	heirs map[SessionID]bool
}

type heir struct {
	*session
	tier uint32
	// Heirs of one tier are filled in proportion to their weights.
	weight uint32
	// atSite is its site's entry in unwrittenAt.
	atSite *int
}

func (s *State) termsOf(named *wire.Deal) *terms {
	t := &terms{abridged: named.Abridged, weighted: s.has(pacedDeals)}
	if !s.has(pacedDeals) {
		return t
	}
	if t.window = int(named.Window); t.window > 0 {
		t.window += max(int(named.Outstanding)-s.Outstanding(), 0)
		t.unwrittenAt = map[string]*int{}
		for _, c := range s.attached {
			if t.unwrittenAt[c.Controller.Site] == nil {
				t.unwrittenAt[c.Controller.Site] = new(int)
			}
			t.burden(c, c.unwritten)
		}
	}
	t.vicinities = map[SessionID]*vicinity{}
	for _, region := range named.Vicinities {
		heirs := map[SessionID]bool{}
		for _, id := range region.Heirs {
			heirs[SessionID(id)] = true
		}
		for i := range min(len(region.Owners), len(region.Sites)) {
			t.vicinities[SessionID(region.Owners[i])] = &vicinity{region.Sites[i], heirs}
		}
	}
	return t
}

func (t *terms) heir(c *session, named *wire.Deal_Heir) heir {
	h := heir{session: c, tier: named.Tier, weight: c.Capacity, atSite: t.unwrittenAt[c.Controller.Site]}
	if t.weighted {
		h.weight = cmp.Or(named.Weight, c.Capacity)
	}
	return h
}

func (t *terms) burden(c *session, records int) {
	if t.window > 0 {
		*t.unwrittenAt[c.Controller.Site] += records
	}
}

// allowance is how many of so many records the window has room for.
func (t *terms) allowance(s *State, most int) int {
	if t.window == 0 {
		return max(most, 0)
	}
	room := t.window - s.Unwritten()
	unsettled, orphans := s.Backlog()
	if room < min(leastPacedDeal, t.window/2, unsettled+orphans) {
		return 0
	}
	return max(min(room, most), 0)
}

// runLength is how many records in a row go to one of some heirs.
func (t *terms) runLength(s *State, heirs []heir) int {
	if t.window == 0 {
		return s.runLength(len(heirs))
	}
	sites := map[*int]bool{}
	for _, h := range heirs {
		sites[h.atSite] = true
	}
	unsettled, orphans := s.Backlog()
	return min(max(min(t.window, unsettled+orphans)/(len(sites)*runsPerWindow), shortestPacedRun), longestPacedRun)
}

// vicinityOf is that of a lot's ended owner, or nil.
func (t *terms) vicinityOf(lot []*record) *vicinity {
	if owner := lot[0].owner.session; owner != nil {
		return t.vicinities[owner.id]
	}
	return nil
}

func ownSite(controller *wire.Controller) string {
	return cmp.Or(controller.GetOwnSite(), controller.GetSite())
}

// distance is 0 for an heir at an owner's site, 1 for one in its region, and otherwise 2. One site would be too slow for a paced burst.
func (t *terms) distance(h heir, from *vicinity) int {
	switch {
	case !from.heirs[h.id]:
		return 2
	case ownSite(h.Controller) == from.site && t.window == 0:
		return 0
	}
	return 1
}

// fill is what counts against an heir's weight when it is compared with another. In a paced deal that is what it has
// yet to write, and what its site has, since the node may be the slow part as well as the controller.
func (h heir) fill() uint64 {
	if h.atSite != nil {
		return uint64(h.unwritten + *h.atSite)
	}
	return uint64(h.inherited)
}

// prefers orders heirs by their distance from the last owner, by their tiers, and then by how full they are.
func (t *terms) prefers(a, b heir, from *vicinity) bool {
	if from != nil && t.distance(a, from) != t.distance(b, from) {
		return t.distance(a, from) < t.distance(b, from)
	}
	if a.tier != b.tier {
		return a.tier < b.tier
	}
	fillA, fillB := a.fill()*uint64(b.weight), b.fill()*uint64(a.weight)
	return fillA < fillB || fillA == fillB && t.window > 0 && a.inherited < b.inherited
}

// choose picks the keeper if it has room, and otherwise the preferred heir. The session from which the lot was revoked comes last.
func (d *dealer) choose(lot []*record, keeper *session) *session {
	var best heir
	var lastResort *session
	from := d.vicinityOf(lot)
	for _, h := range d.heirs {
		better := h.session == keeper || best.session == nil || d.prefers(h, best, from)
		if !better || h.room() < len(lot) || !d.mayHold(h.session, lot...) {
			continue
		}
		switch {
		case revokedFrom(h.session, lot...):
			lastResort = h.session
		case h.session == keeper:
			return keeper
		default:
			best = h
		}
	}
	return cmp.Or(best.session, lastResort)
}

// Paces reports whether deals may have a window, wanted records and vicinities.
func (s *State) Paces() bool { return s.has(pacedDeals) }

// Bereft visits the ended sessions that have records left, and some that are about to end.
func (s *State) Bereft(ending []SessionID, visit func(id SessionID, site string, ttl time.Duration)) {
	for c := range s.leavers(ending) {
		// A checkpoint does not describe an ended session.
		if c.Controller != nil && c.records.Len() > 0 {
			visit(c.id, ownSite(c.Controller), c.described.TTL)
		}
	}
}

// leavers yields the ended sessions, and those with some IDs.
func (s *State) leavers(ending []SessionID) iter.Seq[*session] {
	return func(yield func(*session) bool) {
		for _, c := range s.ended {
			if !yield(c) {
				return
			}
		}
		for _, id := range ending {
			if c := s.sessions[id]; c != nil && !yield(c) {
				return
			}
		}
	}
}
