package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// plan is the recalls chosen so far, and the room that they leave.
type plan struct {
	*State
	ready   func(SessionID) bool
	recalls []*wire.Recall
	seen    map[lotName]bool
	// rooms has the pools that have been looked at.
	rooms map[string]*rooms
}

func (s *State) newPlan(ready func(SessionID) bool) *plan {
	return &plan{State: s, ready: ready, seen: map[lotName]bool{}, rooms: map[string]*rooms{}}
}

// Pace makes planned moves gradual. Its sessions are those that drain, or that records fail back to.
type Pace interface {
	// Limit is how many recalls may be open for a session.
	Limit(id SessionID) int
	// Planned takes how many were, as far as that limit, and how many the plan adds.
	Planned(id SessionID, open, added int)
}

// PlanRecalls chooses the next leases that should move by plan: those of draining sessions that
// someone else can take, and those that can return to the controller that lost them. It changes
// nothing; the leader proposes its result. A session never has more recalls open than its pace allows, but
// for the rest of a bundle, and only the sessions that ready accepts are counted on to take records.
// Records fail back only to those that steady accepts as well.
func (s *State) PlanRecalls(pace Pace, ready, steady func(SessionID) bool) []*wire.Recall {
	p := s.newPlan(ready)
	for _, c := range s.attached {
		before := len(p.recalls)
		if c.Draining {
			p.drain(c, pace.Limit(c.id)-c.recalled)
			pace.Planned(c.id, c.recalled, len(p.recalls)-before)
		} else if displaced := s.displaced[c.origin]; displaced != nil && s.takesBack(c) && ready(c.id) && steady(c.id) {
			open := p.failBack(c, displaced, pace.Limit(c.id))
			pace.Planned(c.id, open, len(p.recalls)-before)
		}
	}
	return p.recalls
}

// takesBack reports whether records may fail back to a session. Before format 7 a site's drain does not reach those of its
// controllers that had to open elsewhere, but must not be undone by them.
func (s *State) takesBack(c *session) bool {
	if !c.Controller.Failback || c.Draining {
		return false
	}
	if c.Controller.OwnSite == "" {
		return true
	}
	judged := c.Controller
	if !s.has(drainsByOwnSite) {
		judged = &wire.Controller{Name: judged.Name, Site: judged.OwnSite}
	}
	return !slices.Contains(s.saved.OffDuty, s.dutySite(judged)) && !s.keptDrained(judged)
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

// failBack returns how many recalls it has found open.
func (p *plan) failBack(c *session, displaced *recordIndex, limit int) (open int) {
	displaced.Ascend(func(r *record) bool {
		switch {
		case r.orphan:
			if name := r.lotName(); !p.seen[name] {
				p.seen[name] = true
				if lot := r.unownedLot(); p.mayHold(c, lot...) {
					p.add([]*record{r}, succession{to: c.id})
					limit -= len(lot)
				}
			}
		case !r.held() || r.bundle == "" && p.queueComesBefore(c, r.mates()) || !p.mayHold(c, r):
		case r.recalled:
			limit--
			open++
		default:
			if lot := p.newLot(r); !p.queueComesBefore(c, lot) && p.mayHold(c, lot...) {
				p.add(lot, succession{to: c.id})
				limit -= len(lot)
			}
		}
		return limit > 0
	})
	return open
}

func (p *plan) drain(c *session, limit int) {
	if successor := p.successorOf(c); successor != nil && !p.ready(successor.id) {
		// It has only just attached, or will soon expire.
		return
	}
	var lots [][]*record
	listed := 0
	// The largest lots go first, while there is most room.
	recall := func() {
		slices.SortStableFunc(lots, func(a, b []*record) int { return len(b) - len(a) })
		for _, lot := range lots {
			if limit <= 0 {
				break
			}
			next := p.bequeath(c, lot)
			if next.to == 0 && p.awaitedOnlyOffDuty(lot) && p.offDuty(c) && !p.stray(lot[0]) {
				next = p.nameHeir(lot)
			}
			if next.to != 0 || p.leftToWaiters(lot) || p.reserve(lot[0].pool, lot) {
				p.add(lot, next)
				limit -= len(lot)
			}
		}
		lots, listed = lots[:0], 0
	}
	c.records.Ascend(func(r *record) bool {
		if !r.recalled {
			if lot := p.newLot(r); len(lot) > 0 {
				lots, listed = append(lots, lot), listed+len(lot)
			}
		}
		if listed >= DealRecords {
			recall()
		}
		return limit > 0
	})
	recall()
}

// nameHeir chooses the standby with the most room for a lot, which a deal would reach only after its queue.
func (p *plan) nameHeir(lot []*record) succession {
	in, best := p.roomsIn(lot[0].pool), -1
	for i, heir := range in.heirs {
		if (best < 0 || in.left[i] > in.left[best]) && p.mayHold(heir, lot...) {
			best = i
		}
	}
	if best < 0 || !p.reserveWith(lot[0].pool, in.heirs[best], lot) {
		return succession{}
	}
	return succession{to: in.heirs[best].id, inherits: true}
}

// leftToWaiters reports whether waiters will get all of a lot, be it only because it fits no heir.
func (p *plan) leftToWaiters(lot []*record) bool {
	// Drained sites would pass it to and fro.
	if !slices.ContainsFunc(lot, p.awaitedOnDuty) {
		return false
	}
	return p.goesToWaiters(lot) || allAwaited(lot) && p.kindOf(p.roomsIn(lot[0].pool), lot) == nil
}

// applyRecall carries out one of PlanRecalls' choices, unless the record has changed hands since.
func (s *State) applyRecall(recall *wire.Recall) {
	r, next := s.records.find(recall.Key), succession{to: SessionID(recall.Successor), inherits: recall.Bequeathed}
	switch to := s.sessions[next.to]; {
	case r == nil || !r.home.serving() || r.fence != Fence(recall.Fence):
	case r.held():
		s.sendOffDutyWaitersBack(r)
		s.recall(r, next)
	case s.has(orphansFailBack) && r.orphan && to != nil && to.origin == r.origin && s.takesBack(to):
		// An orphan fails back with nobody to ask.
		if lot := r.unownedLot(); s.mayHold(to, lot...) {
			for _, mate := range lot {
				s.pass(mate, claim{session: to})
			}
			s.arrived(lot)
		}
	}
}

func (s *State) successorOf(c *session) *session {
	if successor := s.sessions[SessionID(c.Successor)]; successor != nil && successor != c && !successor.Draining {
		return successor
	}
	return nil
}

func (c *session) replacedBy(successor *session) bool {
	return c.Chosen || successor.Controller.Succeeds(c.Controller)
}

// bequeath gives a lot to a leaving session's successor, if that can take it. One that takes the
// session's place holds each record as the session did.
func (p *plan) bequeath(c *session, lot []*record) succession {
	switch successor := p.successorOf(c); {
	case successor == nil || !p.mayHold(successor, lot...):
	case lot[0].held() && p.stray(lot[0]):
		// The successor would take it into the pool that it is to leave.
	case c.replacedBy(successor):
		return succession{to: successor.id, inherits: p.inheritedLot(lot[0], lot)}
	case p.reserveWith(lot[0].pool, successor, lot):
		return succession{to: successor.id, inherits: true}
	}
	return succession{}
}

// movedSince lists the homes that have left with a session's claims after a position in its stream.
func (s *State) movedSince(c *session, position uint64) (homes []string) {
	if c == nil || !s.has(drainsSeeMoves) {
		return nil
	}
	for _, notice := range c.noticesAfter(position) {
		if notice.Grant.Kind == wire.Grant_MOVING {
			homes = append(homes, notice.Grant.Key)
		}
	}
	return homes
}

// countFrozen counts the records that some controllers hold in homes that are on their way out.
func (s *State) countFrozen(owner func(*wire.Controller) bool) (count uint64) {
	for _, h := range s.homes {
		if h.Phase != wire.HomeState_FROZEN || !s.has(drainsSeeMoves) {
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
	case !s.mayClose(c, operation.Opening, detach):
		return failure(wire.Code_CANCELLED, "the session's token has been used since in another opening")
	case detach.IfIdle && operation.Renewal < c.Renewal:
		return superseded()
	case detach.IfIdle && !s.idle(c, detach.Delivered):
		c.Capacity, c.Renewal = 0, operation.Renewal
		s.unsaved.session(c.id)
		return &wire.Result{Code: wire.Code_HELD}
	default:
		if detach.Successor != 0 && s.successorOf(c) == nil {
			c.Successor, c.Chosen = detach.Successor, false
		}
		if detach.Crashed {
			s.noteEnd(c, wire.Episode_CRASHED, nil)
			s.forward(c, s.sessions[s.Namesake(c.id, anyone)])
			s.readdress(c, anyone)
		} else {
			// A session that closes is alive, and has what it was sent.
			s.noteHeard(c, detach.Delivered)
			s.leaveTo(c)
			s.noteEnd(c, wire.Episode_CLOSED, nil)
		}
		moving := s.movedSince(c, detach.Delivered)
		if s.end(c); !detach.IfIdle {
			return &wire.Result{Moving: moving}
		}
	}
	return &wire.Result{}
}

// idle reports whether a session neither has nor expects anything here, and has heard of every move.
func (s *State) idle(c *session, delivered uint64) bool {
	if c.records.Len() > 0 || len(c.waits) > 0 || s.has(sessionsFollowHomes) && len(s.movedSince(c, delivered)) > 0 {
		return false
	}
	return !s.has(successorsStay) || !slices.ContainsFunc(s.attached, func(other *session) bool { return other.leavesTo(c.id) })
}

// leavesTo reports whether some of a session's records are to go to another.
func (c *session) leavesTo(next SessionID) bool {
	leaves, recalled := c.Draining && c.held > 0 && SessionID(c.Successor) == next, c.recalled
	if recalled > 0 {
		// A recall puts its record at the end of the stream.
		c.records.Descend(func(r *record) bool {
			if r.recalled {
				recalled--
			}
			leaves = leaves || r.next.to == next
			return !leaves && recalled > 0
		})
	}
	return leaves
}

// leaveTo marks what a closing session's successor is to get. The session itself is not saved once
// it has ended.
func (s *State) leaveTo(c *session) {
	if s.successorOf(c) == nil {
		return
	}
	p := s.newPlan(anyone)
	c.records.Ascend(func(r *record) bool {
		var lot []*record
		if !r.recalled {
			lot = p.newLot(r)
		} else if s.returnsToOwner(r) {
			lot = matching(s.leavingLot(r), s.returnsToOwner)
		}
		if len(lot) > 0 {
			next := p.bequeath(c, lot)
			for _, mate := range lot {
				mate.edit().next = next
				s.unsaved.record(mate)
			}
		}
		return true
	})
}
