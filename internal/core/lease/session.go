package lease

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// SessionID identifies a session across all cells.
type SessionID uint64

func anyone(SessionID) bool { return true }

// session is one attachment of a session to this cell.
type session struct {
	*wire.SavedSession
	id SessionID
	// name is name@site, and topic what its stream's readers wait for.
	name, topic string
	// address is the controller's, which unlike the rest of its description outlasts the session.
	address string
	// origin is the name under which records fail back to it.
	origin string
	// described holds the fields of a Session that seldom or never change, since every renewal asks for them.
	described Session
	ended     bool
	// episode is that of its end.
	episode *episode
	// records is ordered by position.
	records *recordIndex
	// waits holds the records for which it is queued, and unanswered those whose grants it may not have had, or are withdrawn.
	waits, unanswered map[*record]struct{}
	// unheard holds the records whose grants are.
	unheard map[*record]struct{}

	held, inherited, recalled int
	// unwritten counts the inherited records that it has yet to write.
	unwritten int
	// uptake is local.
	uptake uptake
	// wanted holds those of its records that have a queue. It is nil if there are none.
	wanted *recordIndex
	// notices is the stream's, oldest first, and noticeBytes their size.
	notices     []*wire.SavedSession_Notice
	noticeBytes int
	check       check
}

func (s *State) newSession(id SessionID, saved *wire.SavedSession) *session {
	return &session{
		SavedSession: saved, id: id, name: fullName(saved.Controller), address: saved.Controller.GetAddress(), origin: saved.Controller.Origin(), topic: sessionTopic(id),
		described: Session{
			ID: id, Attachment: saved.Attachment, TTL: time.Duration(saved.Controller.GetTtlMs()) * time.Millisecond,
			Site: saved.Controller.GetSite(), Pool: saved.Controller.GetPool(),
		},
		records: s.records.byPosition(),
		waits:   map[*record]struct{}{}, unanswered: map[*record]struct{}{}, unheard: map[*record]struct{}{},
	}
}

func fullName(controller *wire.Controller) string {
	return controller.GetName() + "@" + controller.GetSite()
}

// named reports whether the session is meant by "name" or "name@site".
func (c *session) named(name string) bool { return name == c.name || name == c.Controller.Name }

// sameController reports whether two sessions are of one controller. One that had to open at a neighbour may have the
// full name of the neighbour's own.
func (c *session) sameController(other *session) bool { return c.origin == other.origin }

// waitingIn lists the session's acquires that are queued in a home.
func (c *session) waitingIn(home string) []uint64 {
	var acquires []uint64
	for r := range c.waits {
		for _, waiter := range r.queue {
			if waiter.session == c && r.home.Name == home {
				acquires = append(acquires, waiter.acquire)
			}
		}
	}
	slices.Sort(acquires)
	return acquires
}

// room is how many more records the session may inherit.
func (c *session) room() int {
	if c.Draining || c.described.Pool == "" {
		return 0
	}
	return max(0, int(c.Capacity)-c.inherited)
}

func (c *session) count(r *record, delta int) {
	c.held += delta
	if r.inherited {
		c.inherited += delta
	}
	if r.unwritten() {
		c.unwritten += delta
	}
	if awaited(r) {
		c.countWanted(r, delta)
	}
	if r.recalled {
		c.recalled += delta
	}
	if unanswered := r.unanswered != 0 || r.withdrawn; unanswered && delta > 0 {
		c.unanswered[r] = struct{}{}
	} else if unanswered {
		delete(c.unanswered, r)
	}
	if unheard := r.isUnheard(); unheard && delta > 0 {
		c.unheard[r] = struct{}{}
	} else if unheard {
		delete(c.unheard, r)
	}
}

func checkController(id SessionID, controller *wire.Controller) error {
	if id == 0 || controller == nil {
		return errors.New("the operation names no session")
	}
	return errors.Join(limits.Name("controller name", controller.Name), limits.Name("pool", controller.Pool),
		limits.TTL(time.Duration(controller.TtlMs)*time.Millisecond))
}

// attach finds or makes the session of an operation, and starts the operation's result.
func (s *State) attach(operation *wire.Operation, controller *wire.Controller) (*session, *wire.Result) {
	id := SessionID(operation.Session)
	if err := checkController(id, controller); err != nil {
		return nil, failure(wire.Code_INVALID, "%v", err)
	}
	c := s.sessions[id]
	fresh := c == nil
	switch {
	case fresh && !s.hasPlace(operation.Identity):
		return nil, failure(wire.Code_FULL, "the identity has %d sessions in the cell, which is its share of the limit", s.places[operation.Identity])
	case fresh && slices.Contains(s.endedNow, id):
		// An attachment is known by its log index, so one entry must not hold two of a session.
		return nil, &wire.Result{Code: wire.Code_TOO_OLD}
	case fresh:
		c = s.admit(id, controller, operation.Identity)
		s.timer.Attached(s.describeSession(c))
		if places := s.allPlaces(); places > limits.CellPlaces {
			s.saved.Places = uint32(places)
		}
	case c.Identity != operation.Identity:
		return nil, failure(wire.Code_INVALID, "the session belongs to another identity")
	case s.has(tenantPrefixes) && operation.Renewal >= c.Renewal && !slices.Equal(c.Controller.Prefixes, controller.Prefixes):
		c.Renewal = operation.Renewal
		s.recertify(c, controller.Prefixes)
	}
	s.noteRealm(c, operation, controller)
	s.noteUse(c, operation.Opening)
	s.noteOpening(c, operation)
	return c, &wire.Result{Attachment: c.Attachment, Fresh: fresh, Newest: c.Newest}
}

// hasPlace reports whether an identity may attach one more session. It may have twice as many as it
// leaves places free, so that there is always room for a newcomer.
func (s *State) hasPlace(identity string) bool {
	if !s.has(sharedPlaces) {
		return len(s.sessions) < limits.CellSessions
	}
	free := s.allPlaces() - len(s.sessions) - 1
	return free >= 0 && s.places[identity] < max(2*free, 1)
}

// allPlaces is how many sessions the cell takes. Handoffs can give each record an owner of its own, so it is one
// for each record. It never falls, or an identity that deleted its records would leave no place for the others.
func (s *State) allPlaces() int {
	if !s.has(growingPlaces) {
		return limits.CellPlaces
	}
	return max(limits.CellPlaces, int(s.saved.Places), min(s.records.len(), limits.MostCellPlaces))
}

// offer attaches a session, and sets how much it may inherit.
func (s *State) offer(operation *wire.Operation, attach *wire.Attach) *wire.Result {
	c, result := s.attach(operation, attach.GetController())
	if c == nil {
		return result
	}
	s.noteHeard(c, attach.Heard)
	c.uptake.delivered = c.uptake.delivered || attach.Heard > 0
	s.reviewDuty(c)
	if s.noteRead(c, attach.Read); attach.Reclaim {
		s.reclaim(c)
	}
	if attach.Capacity != nil {
		if operation.Renewal < c.Renewal {
			return superseded()
		}
		c.Capacity, c.TotalCapacity, c.Renewal = *attach.Capacity, attach.TotalCapacity, operation.Renewal
		s.unsaved.session(c.id)
	}
	if attach.Controller.OwnAddress == "" && !c.Controller.AddressUnlisted && s.has(returnedAddresses) {
		result.OwnAddress = c.Controller.OwnAddress
	}
	result.Count = uint64(c.inherited)
	return result
}

func superseded() *wire.Result {
	return failure(wire.Code_CANCELLED, "a node that the session renewed with later has spoken for it")
}

// awaited lists in key order the records for which the session is queued.
func (c *session) awaited() []*record { return inKeyOrder(c.waits) }

func (s *State) admit(id SessionID, controller *wire.Controller, identity string) *session {
	c := s.newSession(id, detached(&wire.SavedSession{Controller: controller, Identity: identity, Attachment: s.index, Round: s.index}))
	c.Draining = s.keptDrained(controller)
	s.heedDuty(c)
	s.register(c)
	s.unsaved.session(id)
	s.changed[c.topic] = struct{}{}
	return c
}

func (s *State) register(c *session) {
	s.sessions[c.id] = c
	s.places[c.Identity]++
	s.attached = slices.Insert(s.attached, s.placeOf(c), c)
}

func (s *State) placeOf(c *session) int {
	i, _ := slices.BinarySearchFunc(s.attached, c.id, func(other *session, id SessionID) int { return cmp.Compare(other.id, id) })
	return i
}

// round is the log index of the last event that voided the expiries under way.
func (s *State) round(c *session) uint64 { return max(c.Round, s.saved.Round) }

// inRound returns the session unless it has ended or been kept since the round.
func (s *State) inRound(named *wire.SessionRound) *session {
	if c := s.sessions[SessionID(named.Session)]; c != nil && s.round(c) == named.Round {
		return c
	}
	return nil
}

func (s *State) expire(expired []*wire.SessionRound) {
	for _, named := range expired {
		if c := s.expiring(named); c != nil {
			s.noteEnd(c, wire.Episode_SILENT, named)
			s.forward(c, s.sessions[SessionID(named.Namesake)])
			s.readdress(c, func(id SessionID) bool { return slices.Contains(named.OtherNamesakes, uint64(id)) })
			s.end(c)
		}
	}
}

// end fences all of a session's leases at once. Its records are given out by later deals, so that
// no step does work for each of them.
func (s *State) end(c *session) {
	s.declineStrays(c)
	for _, r := range c.awaited() {
		s.dequeue(r, func(w waiter) bool { return w.session == c })
	}
	s.rejectUnheardOf(c)
	for len(c.notices) > 0 {
		s.dropNotice(c)
	}
	c.ended, s.endedNow = true, append(s.endedNow, c.id)
	delete(s.sessions, c.id)
	if s.places[c.Identity]--; s.places[c.Identity] == 0 {
		delete(s.places, c.Identity)
	}
	place := s.placeOf(c)
	if s.attached[place] != c {
		panic("lease: a session ends that is not attached")
	}
	s.attached = slices.Delete(s.attached, place, place+1)
	if c.records.Len() > 0 {
		s.addEnded(c)
		s.keepName(c)
	}
	s.unsaved.session(c.id)
	s.changed[c.topic] = struct{}{}
}

func (s *State) addEnded(c *session) {
	i, _ := slices.BinarySearchFunc(s.ended, c, compareAttachments)
	s.ended, s.sweptTo = slices.Insert(s.ended, i, c), ""
}

func compareAttachments(a, b *session) int {
	return cmp.Or(cmp.Compare(a.Attachment, b.Attachment), cmp.Compare(a.id, b.id))
}

// nextPosition numbers an item of the session's stream, and wakes its reader if it is to be pushed.
func (s *State) nextPosition(c *session, push bool) uint64 {
	s.saved.Position++
	if push {
		c.Newest, s.pushed = s.saved.Position, true
		s.unsaved.session(c.id)
		s.changed[c.topic] = struct{}{}
	}
	return s.saved.Position
}

// Session is what the timing of sessions needs to know of one.
type Session struct {
	ID   SessionID
	TTL  time.Duration
	Site string
	Pool string
	// Attachment and Round are log indexes; Newest and Barrier are stream positions.
	Attachment, Round, Newest, Barrier uint64
	// Touched is the log index of its last touch, and AdoptedAt that of its attach or of the last home that brought it permits.
	AdoptedAt  uint64
	Touched    uint64
	Held, Room int
	Capacity   int
	// Load is as in the last touch that this replica has applied.
	Load int
}

func (s *State) describeSession(c *session) Session {
	d := c.described
	d.Round, d.Newest, d.Barrier = s.round(c), c.Newest, c.Barrier
	d.Held, d.Room, d.Capacity = c.held, c.room(), int(c.Capacity)
	d.Touched = c.Touched
	d.AdoptedAt = c.Round
	return d
}

// Session finds an attached session.
func (s *State) Session(id SessionID) (Session, bool) {
	if c := s.sessions[id]; c != nil {
		return s.describeSession(c), true
	}
	return Session{}, false
}

// Holds reports whether a session is attached and has leases.
func (s *State) Holds(id SessionID) bool {
	c := s.sessions[id]
	return c != nil && c.held > 0
}

// Sessions visits the attached sessions in the order of their IDs.
func (s *State) Sessions(visit func(Session) bool) {
	for _, c := range s.attached {
		if !visit(s.describeSession(c)) {
			return
		}
	}
}

// TakeChangedSessions names the sessions that may have come, gone or changed since the last call, Held, Room
// and Touched aside, or says that all may have.
func (s *State) TakeChangedSessions() (changed []SessionID, all bool) {
	u := &s.unsaved
	changed, all = u.uncopied, u.copiedIn != s.saved.Round+1
	u.uncopied, u.copiedIn = nil, s.saved.Round+1
	slices.Sort(changed)
	return slices.Compact(changed), all
}
