package gateway

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

// parkFor is how long a replica keeps a question about a session's grants that has no answer yet.
const parkFor = 30 * time.Second

// reading is one question about a link's events, from when it is asked until its answer is sent on.
type reading struct {
	// pending is nil until the question has left, and again once it is answered.
	pending  *route.Pending
	answered bool
	// early says that it was asked before the session knew its attachment.
	early bool
}

// page is an answer on its way to the client.
type page struct {
	link     *link
	response *kestrelv1.EventsResponse
}

// Events implements kestrelv1.OwnershipServer.
func (g *Server) Events(request *kestrelv1.EventsRequest, stream kestrelv1.Ownership_EventsServer) error {
	s, err := g.session(newCaller(stream.Context(), request.Session))
	if err != nil {
		return err
	}
	wake := newSignal()
	s.mu.Lock()
	s.briefRepeats = request.BriefRepeats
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
func (s *session) replaceEvents(next signal) {
	s.events.notify()
	s.events = next
	for _, l := range s.links {
		s.stopReading(l)
		s.read(l)
	}
}

// nextPage hands over the next events to send, or nil. From here on they count as delivered: if
// the stream then breaks, the client says how far it got.
func (s *session) nextPage(stream signal) (*kestrelv1.EventsResponse, error) {
	s.mu.Lock()
	defer s.unlock()
	if s.closed || s.events != stream {
		return nil, errReplaced
	}
	for home, m := range s.moves {
		if l := m.link; l != nil && l.delivered >= m.position {
			delete(s.moves, home)
			moved := &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVED, Home: home, Waiting: m.waiting}
			return &kestrelv1.EventsResponse{Cursor: cursor(l.cell, l.attachment, l.delivered), Events: []*kestrelv1.SessionEvent{moved}, After: new(l.delivered)}, nil
		}
	}
	if len(s.pages) == 0 {
		return nil, nil
	}
	next := s.pages[0]
	s.pages = slices.Delete(s.pages, 0, 1)
	for _, event := range next.response.Events {
		if event.Kind == kestrelv1.SessionEvent_MOVING {
			s.startMove(event.Home)
		}
	}
	l := next.link
	next.response.After = new(l.delivered)
	l.delivered, l.reading = next.response.Cursor.Position, nil
	s.passBarrier(l)
	s.read(l)
	return next.response, nil
}

func cursor(cell group.ID, attachment, position uint64) *kestrelv1.Cursor {
	return &kestrelv1.Cursor{Cell: uint64(cell), Attachment: attachment, Position: position}
}

// read parks a question about a link's next events at the nearest replica, unless one is under way.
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
	r := &reading{early: attachment == 0}
	l.reading = r
	stream := &wire.StreamQuery{Session: s.who.session, Attachment: attachment, After: l.delivered, BriefRepeats: s.briefRepeats}
	query := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Stream{Stream: stream}}, Stale: true, Wait: parkFor}
	s.after = append(s.after, func() {
		pending := s.server.config.Caller.Start(query.Request(l.cell), time.Now().Add(2*parkFor), func(response route.Response, err error) {
			s.streamed(l, r, response, err)
		})
		s.mu.Lock()
		defer s.unlock()
		if l.reading != r {
			s.after = append(s.after, pending.Cancel)
		} else if !r.answered {
			r.pending = &pending
		}
	})
}

func (s *session) stopReading(l *link) {
	if l.reading != nil && l.reading.pending != nil {
		s.after = append(s.after, l.reading.pending.Cancel)
	}
	l.reading = nil
	s.pages = slices.DeleteFunc(s.pages, func(p page) bool { return p.link == l })
}

// expect notes that a link's events reach a position, so that a missed push is fetched elsewhere.
func (s *session) expect(l *link, newest uint64) {
	l.newest = max(l.newest, newest)
	if l.newest > l.delivered && l.reading != nil && l.reading.pending != nil {
		s.after = append(s.after, l.reading.pending.Nudge)
	}
}

// streamed takes the answer to a reading. After a failure the next renewal asks again.
func (s *session) streamed(l *link, r *reading, response route.Response, err error) {
	var answer *wire.Answer
	if err == nil {
		answer, err = response.Answer()
	}
	s.mu.Lock()
	defer s.unlock()
	if l.reading == r && r.early {
		s.adopt(l, answer.GetIndex())
	}
	if l.reading != r {
		return
	}
	r.pending, r.answered, l.reading = nil, true, nil
	switch {
	case err != nil:
	case r.early && (!l.attached() || answer.Index != l.attachment):
		// The replica lags, or is of a release that knows no such question.
		s.read(l)
	case answer.Code == wire.Code_NOT_FOUND && response.Applied >= l.attachment:
		s.end(l, l.attachment)
		s.unfollowIfOver(l)
	case answer.Code == wire.Code_COMPACTED:
		// The client cannot know which of its leases have ended, so all of them must.
		s.abandon(l)
	case answer.Code != wire.Code_OK:
	case answer.Position <= l.delivered:
		s.read(l)
	default:
		l.reading = r
		events := &kestrelv1.EventsResponse{Cursor: cursor(l.cell, l.attachment, answer.Position), Events: s.translate(l, answer.Grants)}
		s.pages = append(s.pages, page{l, events})
		s.events.notify()
	}
}

func (s *session) translate(l *link, grants []*wire.Grant) []*kestrelv1.SessionEvent {
	events := make([]*kestrelv1.SessionEvent, 0, len(grants))
	for _, grant := range grants {
		switch grant.Kind {
		case wire.Grant_MOVING:
			events = append(events, &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: grant.Key})
		case wire.Grant_REVOKED:
			events = append(events, &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_REVOKED, Grant: &kestrelv1.Grant{Key: grant.Key, Fence: grant.Fence}})
		default:
			s.follow(l, true)
			s.server.metrics.grants.Inc()
			events = append(events, &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_GRANTED, Grant: s.grant(grant)})
		}
	}
	return events
}

// insist repeats an operation that gives a record up until a cell has answered it, or the session
// has left this node.
func (s *session) insist(body *wire.Operation, home string) {
	s.submit(&route.Operation{Body: body, Home: home, Done: func(_ group.ID, _ *wire.Result, err error) {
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
