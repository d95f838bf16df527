package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// A plan sets room aside for at most this many orphans of a pool. More than that are waiting for an
// heir that the pool does not have.
const maxOrphansPlanned = 2 * DealRecords

// plan is the recalls chosen so far, and the room that they leave.
type plan struct {
	*State
	ready   func(SessionID) bool
	recalls []*wire.Recall
	seen    map[lotName]bool
	// rooms lists each pool's heirs, once the pool has been looked at.
	rooms map[string][]*room
}

// room is what an heir can still inherit once the planned moves are over.
type room struct {
	heir *session
	left int
}

func (s *State) newPlan(ready func(SessionID) bool) *plan {
	return &plan{State: s, ready: ready, seen: map[lotName]bool{}, rooms: map[string][]*room{}}
}

// PlanRecalls chooses the next leases that should move by plan: those of draining sessions that
// someone else can take, and those that can return to the controller that lost them. It changes
// nothing; the leader proposes its result. A session never has more than limit recalls open, but
// for the rest of a bundle, and only the sessions that ready accepts are counted on to take records.
// Records fail back only to those that steady accepts as well.
func (s *State) PlanRecalls(limit int, ready, steady func(SessionID) bool) []*wire.Recall {
	p := s.newPlan(ready)
	for _, c := range s.attached {
		if c.Draining {
			p.drain(c, limit-c.recalled)
		} else if displaced := s.displaced[c.name]; displaced != nil && c.Controller.Failback && ready(c.id) && steady(c.id) {
			p.failBack(c, displaced, limit)
		}
	}
	return p.recalls
}

// newLot returns a held record's lot, or nil if the plan has met it before.
func (p *plan) newLot(r *record) []*record {
	if r.bundle == "" {
		return []*record{r}
	}
	if name := r.lotName(); !p.seen[name] {
		p.seen[name] = true
		return matching(r.mates(), func(mate *record) bool { return mate.owner.session == r.owner.session && !mate.recalled })
	}
	return nil
}

func (p *plan) add(lot []*record, next succession) {
	for _, r := range lot {
		p.recalls = append(p.recalls, &wire.Recall{Key: r.key, Fence: uint64(r.fence), Successor: uint64(next.to), Bequeathed: next.inherits})
	}
}

func awaited(r *record) bool { return len(r.queue) > 0 }

func (p *plan) failBack(c *session, displaced *recordTree, limit int) {
	displaced.Ascend(func(r *record) bool {
		switch {
		case !r.held() || awaited(r) || !p.mayHold(c, r):
		case r.recalled:
			limit--
		default:
			if lot := p.newLot(r); !slices.ContainsFunc(lot, awaited) && p.mayHold(c, lot...) {
				p.add(lot, succession{to: c.id})
				limit -= len(lot)
			}
		}
		return limit > 0
	})
}

func (p *plan) drain(c *session, limit int) {
	if successor := p.successorOf(c); successor != nil && !p.ready(successor.id) {
		// It has only just attached, or will soon expire.
		return
	}
	c.records.Ascend(func(r *record) bool {
		if limit <= 0 {
			return false
		}
		if r.recalled {
			return true
		}
		if lot := p.newLot(r); len(lot) > 0 {
			next := p.bequeath(c, lot)
			if next.to != 0 || !slices.ContainsFunc(lot, func(r *record) bool { return !awaited(r) }) || p.reserve(r.pool, nil, lot) {
				p.add(lot, next)
				limit -= len(lot)
			}
		}
		return true
	})
}

func (s *State) successorOf(c *session) *session {
	if successor := s.sessions[SessionID(c.Successor)]; successor != nil && successor != c && !successor.Draining {
		return successor
	}
	return nil
}

// bequeath gives a lot to a leaving session's successor, if that can take it. One that takes the
// session's place holds each record as the session did.
func (p *plan) bequeath(c *session, lot []*record) succession {
	switch successor := p.successorOf(c); {
	case successor == nil || !p.mayHold(successor, lot...):
	case c.Chosen || successor.name == c.name:
		return succession{to: successor.id, inherits: lot[0].inherited}
	case p.reserve(lot[0].pool, successor, lot):
		return succession{to: successor.id, inherits: true}
	}
	return succession{}
}

// reserve sets room aside for a lot with an heir of a pool, or with the given one only.
func (p *plan) reserve(pool string, only *session, lot []*record) bool {
	for _, room := range p.roomsIn(pool) {
		if room.left >= len(lot) && (only == nil || room.heir == only) && p.mayHold(room.heir, lot...) {
			room.left -= len(lot)
			return true
		}
	}
	return false
}

// roomsIn is the room in a pool that orphans and open recalls will not fill.
func (p *plan) roomsIn(pool string) []*room {
	rooms, known := p.rooms[pool]
	if known || p.pools[pool] == nil {
		return rooms
	}
	for _, c := range p.attached {
		if c.Controller.Pool == pool && c.room() > 0 && p.ready(c.id) {
			rooms = append(rooms, &room{c, c.room()})
		}
	}
	if p.rooms[pool] = rooms; len(rooms) == 0 {
		return nil
	}
	left := maxOrphansPlanned
	p.pools[pool].orphans.Ascend(func(r *record) bool {
		p.reserve(pool, nil, []*record{r})
		left--
		return left > 0
	})
	counted := map[lotName]bool{}
	for _, c := range p.attached {
		left := c.recalled
		// A recall moves a record to the end of its owner's stream.
		c.records.Descend(func(r *record) bool {
			if r.recalled {
				left--
			}
			if name := r.lotName(); r.recalled && r.pool == pool && !awaited(r) && (r.next.to == 0 || r.next.inherits) && !counted[name] {
				counted[name] = true
				p.reserve(pool, p.sessions[r.next.to], slices.Concat(p.heldLot(r), r.gathered(c.id)))
			}
			return left > 0
		})
	}
	return rooms
}

// drained returns the test of whether a drain names a controller.
func drained(drain *wire.Drain) func(*wire.Controller) bool {
	name, site := drain.GetController(), drain.GetSite()
	return func(c *wire.Controller) bool {
		return name+site != "" && (name == "" || name == c.Name || name == fullName(c)) && (site == "" || site == c.Site)
	}
}

func (s *State) drain(own SessionID, drain *wire.Drain) *wire.Result {
	name, site, named := drain.GetController(), drain.GetSite(), drained(drain)
	result := &wire.Result{}
	if name+site == "" {
		result.Moving = s.movedSince(s.sessions[own], drain.GetDelivered())
	} else {
		result.Count = s.countFrozen(named)
	}
	for _, c := range s.attached {
		if named(c.Controller) || name+site == "" && c.id == own {
			if c.Draining = !drain.GetUndo(); !c.Draining || drain.GetSuccessor() != 0 {
				c.Successor, c.Chosen = drain.GetSuccessor(), drain.GetChosen()
			}
			c.DrainHeard = s.current()
			s.unsaved.session(c.id)
			result.Count += uint64(c.records.Len())
		}
	}
	return result
}

// movedSince lists the homes that have left with a session's claims after a position in its stream.
func (s *State) movedSince(c *session, position uint64) (homes []string) {
	if c == nil || s.legacy() {
		return nil
	}
	for _, notice := range c.Notices {
		if notice.Position > position && notice.Grant.Kind == wire.Grant_MOVING {
			homes = append(homes, notice.Grant.Key)
		}
	}
	return homes
}

// countFrozen counts the records that some controllers hold in homes that are on their way out.
func (s *State) countFrozen(owner func(*wire.Controller) bool) (count uint64) {
	for _, h := range s.homes {
		if h.Phase != wire.HomeState_FROZEN || s.legacy() {
			continue
		}
		for _, r := range s.recordsOf(h, maxRecords) {
			if r.parked != nil && r.parked.owner.GetController() != nil && owner(r.parked.owner.Controller) {
				count++
			}
		}
	}
	return count
}

func (s *State) detach(operation *wire.Operation, detach *wire.Detach) *wire.Result {
	c := s.sessions[SessionID(operation.Session)]
	switch {
	case c == nil || c.Attachment != detach.GetAttachment():
	case detach.IfIdle && operation.Renewal < c.Renewal:
		return superseded()
	case detach.IfIdle && (c.records.Len() > 0 || len(c.waits) > 0 || s.current() && len(s.movedSince(c, detach.Delivered)) > 0):
		c.Capacity, c.Renewal = 0, operation.Renewal
		s.unsaved.session(c.id)
		return &wire.Result{Code: wire.Code_HELD}
	default:
		if detach.Successor != 0 && s.successorOf(c) == nil {
			c.Successor, c.Chosen = detach.Successor, false
		}
		s.leaveTo(c)
		s.noteEnd(c, nil)
		s.end(c)
		if !detach.IfIdle {
			return &wire.Result{Moving: s.movedSince(c, detach.Delivered)}
		}
	}
	return &wire.Result{}
}

// leaveTo marks what a closing session's successor is to get. The session itself is not saved once
// it has ended.
func (s *State) leaveTo(c *session) {
	if s.successorOf(c) == nil {
		return
	}
	p := s.newPlan(func(SessionID) bool { return true })
	c.records.Ascend(func(r *record) bool {
		if r.recalled {
			return true
		}
		if lot := p.newLot(r); len(lot) > 0 {
			next := p.bequeath(c, lot)
			for _, mate := range lot {
				mate.next = next
				s.unsaved.record(mate)
			}
		}
		return true
	})
}
