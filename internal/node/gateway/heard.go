package gateway

import (
	"time"

	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// listensFor is how long after a renewal a controller is taken to get what it is sent. A dead machine's connection stays open.
const listensFor = 2 * limits.RenewalPeriod

// hearing is what a cell has yet to be told of the grants that have reached the controller. See wire.Grant.Unheard.
type hearing struct {
	// The cell waits to hear of the stream position due, and has heard of told.
	due, told uint64
	telling   bool
}

// reportHeard tells a cell how far a living controller has been sent its events. Each renewal makes up for a failure.
func (s *session) reportHeard(l *link, now time.Time) {
	h := &l.hearing
	if h.due <= h.told || h.telling || !l.attached() || l.adjusting || !s.live(now) || now.Sub(s.renewedAt) > listensFor {
		return
	}
	h.telling = true
	s.attachHeard(l, func(told bool) {
		if h.telling = false; told {
			s.reportHeard(l, time.Now())
		}
	})
}

// attachHeard sends an Attach that says how far the events have been delivered.
func (s *session) attachHeard(l *link, done func(told bool)) {
	attachment, position := l.attachment, l.delivered
	s.attach(&route.Operation{Cell: l.cell}, &wire.Attach{Heard: position}, func(_ *link, result *wire.Result, err error) {
		told := err == nil && result.Code == wire.Code_OK && l.attachment == attachment
		if told {
			l.hearing.told = max(l.hearing.told, position)
			s.recoverAddress(result.OwnAddress)
		}
		done(told)
	})
}
