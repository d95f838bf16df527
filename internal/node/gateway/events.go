package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// reading is a link's subscription to its events.
type reading struct {
	*route.Subscription
	// position is how far the events have come, delivered or not.
	position uint64
	// early says that it began before the session knew its attachment, and has had no page yet.
	early bool
	// owedSince is when the cell first spoke of events beyond the position, or zero.
	owedSince time.Time
}

// page is a push on its way to the client.
type page struct {
	link     *link
	response *kestrelv1.EventsResponse
	bytes    int
	// more says that the cell had more to send, and leaving holds the notices of moves.
	more    bool
	leaving []*wire.Grant
	// unheard says that the cell waits to be told of its delivery, and awaitsRenewal that a renewal must follow that first.
	unheard, awaitsRenewal bool
	// holdsBack says that the cell has records which wait for these to be taken up.
	holdsBack bool
}

// Events implements kestrelv1.OwnershipServer.
func (g *Server) Events(request *kestrelv1.EventsRequest, stream kestrelv1.Ownership_EventsServer) error {
	who := newCaller(stream.Context(), request.Session)
	s, err := g.session(who)
	if err != nil {
		return err
	}
	wake := sleep.NewSignal()
	s.mu.Lock()
	if s.guest.Load() {
		// A guest's opening that the client had given up came after the real one. The client opens again.
		s.mu.Unlock()
		return errReplaced
	}
	s.connections.follow(who)
	s.briefRepeats = request.BriefRepeats
	s.checksApart = request.ChecksApart
	s.replaceEvents(wake)
	s.unlock()
	defer func() {
		s.mu.Lock()
		defer s.unlock()
		if s.events == wake {
			s.replaceEvents(nil)
		}
	}()
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	for {
		next, err := s.nextPage(wake)
		if err != nil {
			return err
		}
		if next != nil {
			err = stream.Send(next)
		} else {
			select {
			case <-wake:
			case <-stream.Context().Done():
				err = stream.Context().Err()
			}
		}
		if err != nil {
			return err
		}
	}
}

// replaceEvents ends the current Events stream and starts reading for the next one, if any.
func (s *session) replaceEvents(next sleep.Signal) {
	s.events.Notify()
	s.events = next
	for _, l := range s.links {
		s.stopReading(l)
		s.read(l)
	}
}

// nextPage hands over the next events to send, or nil. From here on they count as delivered: if
// the stream then breaks, the client says how far it got.
func (s *session) nextPage(stream sleep.Signal) (*kestrelv1.EventsResponse, error) {
	s.mu.Lock()
	defer s.unlock()
	if s.closed || s.events != stream {
		return nil, errReplaced
	}
	for home, m := range s.moves {
		if l := m.link; l != nil && l.delivered >= m.position && !l.behind {
			delete(s.moves, home)
			moved := &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVED, Home: home, Waiting: m.waiting}
			return &kestrelv1.EventsResponse{Cursor: s.cursor(l.cell, l.attachment, l.delivered), Events: []*kestrelv1.SessionEvent{moved}, After: new(l.delivered)}, nil
		}
	}
	if len(s.pages) == 0 {
		return nil, nil
	}
	next := s.pages[0]
	s.pages = slices.Delete(s.pages, 0, 1)
	l := next.link
	l.behind = next.more
	for _, notice := range next.leaving {
		s.homeLeaves(l, notice)
	}
	next.response.After = new(l.delivered)
	l.delivered = next.response.Cursor.Position
	l.unreported.add(next.response)
	if next.unheard {
		l.hearing.due = l.delivered
	}
	if next.unheard && !next.awaitsRenewal {
		s.reportHeard(l, time.Now())
	}
	if next.holdsBack {
		s.reportDelivery(l)
	}
	l.reading.Consumed(next.bytes)
	s.passBarrier(l)
	return next.response, nil
}

func (s *session) cursor(cell group.ID, attachment, position uint64) *kestrelv1.Cursor {
	return &kestrelv1.Cursor{Cell: s.incarnation.public(cell), Attachment: attachment, Position: position}
}

// read subscribes to a link's events, unless that has been done.
func (s *session) read(l *link) {
	if l.attached() {
		s.ask(l, l.attachment)
	}
}

// ask is read for a given attachment. With zero it waits for one that is being made, and saves its
// first grant a round trip.
func (s *session) ask(l *link, attachment uint64) {
	if l.reading != nil || s.events == nil || s.closed {
		return
	}
	r := &reading{Subscription: s.server.config.Caller.NewSubscription(), position: l.delivered, early: attachment == 0}
	l.reading = r
	from := &wire.StreamQuery{Session: s.who.session, Attachment: attachment, After: l.delivered, BriefRepeats: s.briefRepeats}
	s.after = append(s.after, func() { r.Start(l.cell, from, func(push route.Response) { s.pushed(l, r, push) }) })
}

func (s *session) stopReading(l *link) {
	if l.reading != nil {
		l.reading.Cancel()
		s.hurryUpkeep()
	}
	l.reading = nil
	s.pages = slices.DeleteFunc(s.pages, func(p page) bool { return p.link == l })
}

// expect notes that a link's events reach a position, so that a missed push is fetched elsewhere.
func (s *session) expect(l *link, newest uint64) {
	if l.newest = max(l.newest, newest); l.reading != nil && l.newest > l.reading.position {
		l.reading.owedSince = cmp.Or(l.reading.owedSince, time.Now())
		l.reading.Nudge()
		s.hurryUpkeep()
	}
}

// pushed takes a page of a reading. After a failure the next renewal subscribes again.
func (s *session) pushed(l *link, r *reading, push route.Response) {
	answer, err := push.Answer()
	s.mu.Lock()
	defer s.unlock()
	if l.reading == r && r.early {
		s.adopt(l, answer.GetIndex())
	}
	switch {
	case l.reading != r:
	case err != nil:
		s.stopReading(l)
	case r.early && (!l.attached() || answer.Index != l.attachment), answer.Code == wire.Code_OK && answer.After != r.position:
		// The replica lags, or the page has overtaken another.
		s.stopReading(l)
		s.read(l)
	case answer.Code == wire.Code_NOT_FOUND && push.Applied >= l.attachment:
		s.end(l, l.attachment)
		s.unfollowIfOver(l)
	case answer.Code == wire.Code_COMPACTED:
		// The client cannot know which of its leases have ended, so all of them must.
		s.abandon(l)
	case answer.Code != wire.Code_OK:
		s.stopReading(l)
	default:
		s.server.inheritances.note(l.cell, answer.Grants)
		r.position, r.early, r.owedSince = answer.Position, false, time.Time{}
		events := &kestrelv1.EventsResponse{Cursor: s.cursor(l.cell, l.attachment, answer.Position), Events: s.translate(l, answer.Grants)}
		if answer.ChecksStandby && s.checksApart {
			events.CheckBytes = new(uint32(len(answer.Padding)))
		} else if len(answer.Padding) > 0 {
			events.Padding = answer.Padding
		}
		unheard := slices.ContainsFunc(answer.Grants, (*wire.Grant).GetUnheard)
		awaitsRenewal := slices.ContainsFunc(answer.Grants, (*wire.Grant).GetAwaitsRenewal)
		leaving := slices.DeleteFunc(answer.Grants, func(grant *wire.Grant) bool { return grant.Kind != wire.Grant_MOVING })
		s.pages = append(s.pages, page{l, events, len(push.Body), answer.More, leaving, unheard, awaitsRenewal, answer.HoldsBack})
		s.events.Notify()
	}
}

func (s *session) translate(l *link, grants []*wire.Grant) []*kestrelv1.SessionEvent {
	events := make([]*kestrelv1.SessionEvent, 0, len(grants))
	for _, grant := range grants {
		switch grant.Kind {
		case wire.Grant_MOVING:
			events = append(events, &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: grant.Key, Epoch: grant.Epoch})
		case wire.Grant_REVOKED:
			ended := &kestrelv1.Grant{Key: grant.Key, Fence: grant.Fence, Deleted: grant.Deleted}
			if grant.Acquire != 0 {
				ended.RequestId = grant.Acquire ^ s.who.mask
			}
			events = append(events, &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_REVOKED, Grant: ended})
		default:
			s.follow(l, true)
			s.server.metrics.grants.Inc()
			s.server.notePushed(s.who, grant)
			events = append(events, &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_GRANTED, Grant: s.grant(grant)})
		}
	}
	return events
}

// insist repeats an operation that gives a record up until a cell has answered it, or the session
// has left this node.
func (s *session) insist(body *wire.Operation, home string) { s.insistThen(body, home, func() {}) }

// insistThen is insist with a function that is called when the first try is over.
func (s *session) insistThen(body *wire.Operation, home string, tried func()) {
	s.submit(&route.Operation{Body: body, Home: home, Done: func(_ group.ID, _ *wire.Result, err error) {
		tried()
		if errors.Is(err, route.ErrRefused) || errors.Is(err, route.ErrUnknown) {
			time.AfterFunc(time.Second, func() {
				s.mu.Lock()
				defer s.unlock()
				if !s.closed {
					s.insist(body, home)
				}
			})
		}
	}})
}
