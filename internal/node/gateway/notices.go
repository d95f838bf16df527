package gateway

import (
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// readAfter is how long a client that goes on renewing is given to read what it has been sent.
const readAfter = permit.Longest

// unreported is the notices that a client has been sent, and that their cell keeps as unread.
type unreported struct {
	count int
	// position is how far the stream had been sent at a time, once they were many.
	position uint64
	at       time.Time
}

func (u *unreported) add(sent *kestrelv1.EventsResponse) {
	for _, event := range sent.Events {
		if event.Kind != kestrelv1.SessionEvent_GRANTED {
			u.count++
		}
	}
}

// reportRead lets a cell drop notices. If a report is lost, the next one covers it.
func (s *session) reportRead(l *link, now time.Time) {
	switch u := &l.unreported; {
	case u.position == 0 && u.count >= limits.SessionNotices:
		*u = unreported{position: l.delivered, at: now}
	case u.position != 0 && now.Sub(u.at) >= readAfter && !l.adjusting:
		s.attach(&route.Operation{Cell: l.cell}, &wire.Attach{Read: u.position}, func(*link, *wire.Result, error) {})
		u.position = 0
	}
}
