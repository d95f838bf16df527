package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// A home takes along what its records' future depends on: beside their owners and waiters, who is
// draining, who is to succeed them, and the capacity that inherited records have used up.

// departing is the sessions that a home concerns, in the order in which its records name them.
type departing struct {
	sessions []*session
	notices  map[*session]*wire.Grant
}

// tellMoving comes before a home's claims are parked. Each session that is told follows the home.
func (s *State) tellMoving(h *home, epoch uint64, records []*record) {
	d := departing{notices: map[*session]*wire.Grant{}}
	tell := func(c *session) {
		if c != nil && d.notices[c] == nil {
			d.sessions, d.notices[c] = append(d.sessions, c), &wire.Grant{Kind: wire.Grant_MOVING, Key: h.Name, Epoch: epoch}
		}
	}
	for _, r := range records {
		if owner := r.owner.session; owner != nil {
			tell(owner)
			tell(s.successorOf(owner))
			if r.inherited {
				d.notices[owner].Inherited++
			}
		}
		for _, w := range r.queue {
			tell(w.session)
		}
		tell(s.sessions[r.next.to])
	}
	for _, c := range d.sessions {
		c.Capacity -= min(c.Capacity, d.notices[c].Inherited)
		s.notify(c, d.notices[c])
	}
}

// movedSessions lists what a frozen home's claims do not say of its sessions.
func (s *State) movedSessions(h *home) (moved []*wire.MovedSession) {
	found := map[*session]bool{}
	s.ascend(h.Name+"/", "", func(r *record) bool {
		if owner := s.sessions[SessionID(r.parked.owner.GetSession())]; owner != nil && owner.Draining {
			found[owner], found[s.successorOf(owner)] = true, true
		}
		found[s.sessions[r.next.to]] = true
		return true
	})
	delete(found, nil)
	for _, c := range slices.SortedFunc(maps.Keys(found), func(a, b *session) int { return cmp.Compare(a.id, b.id) }) {
		// Each cell's leader drains the sites that are off duty by itself.
		draining := c.Draining && !c.OffDuty
		moved = append(moved, &wire.MovedSession{
			Session: uint64(c.id), Controller: c.Controller, Identity: c.Identity, Draining: draining, Successor: c.Successor, Chosen: c.Chosen,
		})
	}
	return moved
}

// claimants lists the owners and waiters in a frozen home, each once.
func (s *State) claimants(h *home) (ids []SessionID) {
	seen := map[uint64]bool{0: true}
	note := func(parked *wire.Claim) {
		if id := parked.GetSession(); !seen[id] {
			seen[id] = true
			ids = append(ids, SessionID(id))
		}
	}
	s.ascend(h.Name+"/", "", func(r *record) bool {
		note(r.parked.owner)
		for _, waiter := range r.parked.queue {
			note(waiter)
		}
		return true
	})
	return ids
}

func (s *State) parkedSessions() (ids []SessionID) {
	for _, h := range s.homes {
		if h.Phase == wire.HomeState_FROZEN {
			ids = append(ids, s.claimants(h)...)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// silentClaimants says of each owner and waiter in a frozen home how much of the longest permit it has spent.
func (s *State) silentClaimants(h *home) (silent []*wire.SessionRound) {
	if s.timer == Timer(untimed{}) {
		return nil
	}
	for _, id := range s.claimants(h) {
		session, attached := s.Session(id)
		session.ID = id
		packed := s.timer.Pack(session, attached)
		silent = append(silent, &wire.SessionRound{
			Session: uint64(id), SilentMs: uint32(packed.Spent.Milliseconds()), Supports: packed.Supports, BareMs: uint32(packed.Bare.Milliseconds() + 1),
		})
	}
	return silent
}

// Arrival is a home that has started a session's timer again.
type Arrival struct {
	Home  string
	Index uint64
	Permits
}

// Permits is what a home brings along of a session's permits in its old cell.
type Permits struct {
	// Spent is how much sooner than the longest permit they all end.
	Spent time.Duration
	// Supports, if any, are those that they name. Once two are withdrawn, they last for no more than Bare.
	Supports []uint64
	Bare     time.Duration
}

// adopt starts a session's timer again for a home that arrives, which may be what has attached it.
func (s *State) adopt(c *session, h *home, attached bool) {
	s.timer.Arrived(s.describeSession(c), h.Name, s.index, attached)
}

// spend keeps the arrival of a home from giving its silent sessions a new permit.
func (s *State) spend(h *home, silent []*wire.SessionRound) {
	for _, owner := range silent {
		s.timer.Brought(SessionID(owner.Session), Arrival{Home: h.Name, Index: h.Horizon, Permits: Permits{
			Spent:    time.Duration(owner.SilentMs) * time.Millisecond,
			Supports: slices.Clone(owner.Supports),
			Bare:     time.Duration(owner.BareMs) * time.Millisecond,
		}})
	}
}

// welcome attaches a session that comes with a home, and gives it time to find the way.
func (s *State) welcome(h *home, moved *wire.MovedSession) {
	id := SessionID(moved.Session)
	if checkController(id, moved.Controller) != nil || slices.Contains(s.endedNow, id) {
		return
	}
	c := s.sessions[id]
	if c == nil {
		c = s.admit(id, moved.Controller, moved.Identity)
		s.adopt(c, h, true)
	}
	if moved.Draining && !c.DrainHeard {
		c.Draining, c.OffDuty, c.Successor, c.Chosen = true, false, moved.Successor, moved.Chosen
		s.unsaved.session(id)
	}
}

// countDrained adds to the result of a drain by name what shows whether the counts of all cells,
// which are of different moments, have missed a home.
func (s *State) countDrained(drain *wire.Drain, result *wire.Result) {
	named := s.drained(drain)
	result.Frozen = s.countFrozen(named)
	result.Count = result.Frozen
	for _, c := range s.attached {
		if named(c.Controller) {
			result.Count += uint64(c.records.Len())
		}
	}
	result.Homes = s.movedHomes()
}

// movedHomes lists the homes that have ever moved from or to the cell, by which a caller tells whether its count is whole.
func (s *State) movedHomes() (homes []*wire.HomeState) {
	for _, name := range slices.Sorted(maps.Keys(s.homes)) {
		if h := s.homes[name]; h.Epoch > 0 {
			homes = append(homes, &wire.HomeState{Name: name, Phase: h.Phase, Epoch: h.Epoch, Restoring: h.Restoring})
		}
	}
	return homes
}
