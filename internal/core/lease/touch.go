package lease

import "example.com/kestrel/internal/wire"

// touch gives permits to those of a node's sessions that are attached. It leaves no receipt: a repeat only makes
// the cell wait longer than the node believes.
func (s *State) touch(touch *wire.Touch) *wire.Result {
	count := len(touch.Sessions)
	answer := &wire.Touched{Index: s.index, Attachments: make([]uint64, count), Newest: make([]uint64, count), Barriers: make([]uint64, count)}
	answer.Openings = make([]uint64, count)
	answer.LeftMs = make([]uint32, count)
	answer.DownMs = make([]uint32, count)
	for i, touched := range touch.Sessions {
		c := s.sessions[SessionID(touched.Session)]
		if c == nil {
			continue
		}
		// One that asks for no time only tests the way, and must not void an expiry.
		if touched.LastsMs > 0 {
			c.Touched = s.index
		}
		// Nothing has changed that would call for a new copy of the sessions.
		s.unsaved.sessions[c.id] = struct{}{}
		c.described.Load = int(touch.Load)
		answer.Attachments[i] = c.Attachment
		answer.Newest[i] = c.Newest
		answer.Barriers[i] = c.Barrier
		answer.Openings[i] = c.Openings
		described := s.describeSession(c)
		described.Touched = s.index
		answer.LeftMs[i], answer.DownMs[i] = s.timer.Touched(described, touch, touched)
	}
	return &wire.Result{Touched: answer}
}

// expiring returns the session, unless it has a permit that whoever proposed its expiry had not seen. An attach and a
// home's arrival give one too, and start the session's own round. Expiries from before release 0.6.0 name no touch.
func (s *State) expiring(expiry *wire.SessionRound) *session {
	if expiry.Touched == nil {
		return s.inRound(expiry)
	}
	c := s.sessions[SessionID(expiry.Session)]
	if c == nil || c.Round > expiry.Round || c.Touched != *expiry.Touched {
		return nil
	}
	return c
}
