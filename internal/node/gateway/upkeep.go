package gateway

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
)

// A session with more than fewLinks is scattered. What it costs must not be paid for each cell at each renewal.
const fewLinks = 8

func (s *session) scattered() bool { return len(s.links) > fewLinks }

// needsUpkeep lets a scattered session go for a second without, unless something is known to wait.
func (s *session) needsUpkeep(now time.Time) bool {
	waits := len(s.moves)+len(s.owing)+len(s.blocked) > 0
	return waits || !s.scattered() || !now.Before(s.upkeepAt)
}

// hurryUpkeep has the next renewal do it.
func (s *session) hurryUpkeep() { s.upkeepAt = time.Time{} }

// mayTellLater reports whether a link's next confirmation can wait for the next renewal. Those of a scattered session come
// from several sets of sponsors, and would take as many messages. One that ends a gap never waits.
func (s *session) mayTellLater(l *link) bool {
	const underWay = 2
	return s.scattered() && s.onBeat && !s.guest.Load() && l.sequence > 0 && l.sequence+underWay >= s.renewal.Load()
}

// upkeep looks at each of the session's links and moves.
func (s *session) upkeep(overdue []group.ID, now time.Time) {
	s.upkeepAt = now.Add(upkeepPeriod)
	for _, l := range s.links {
		if s.server.config.Caller.Table().Retired(l.cell) {
			s.end(l, l.attachment)
			s.unfollowIfOver(l)
		}
		s.read(l)
	}
	if len(s.moves) == 0 && s.presented > 0 {
		s.moves = map[string]*move{}
		s.present(0)
	}
	for home, m := range s.moves {
		s.pursue(home, m)
	}
	s.tellOwing(now)
	s.noteBlocked(overdue, now)
	s.adjustOffers(now)
	for _, l := range s.links {
		s.declare(l)
		s.reclaim(l, now)
		s.reportRead(l, now)
		s.reportHeard(l, now)
	}
}

// tellOwing keeps a session from earning permits in cells whose grants do not reach it.
func (s *session) tellOwing(now time.Time) {
	var owing []group.ID
	for cell, l := range s.links {
		if s.misses(l, now) {
			owing = append(owing, cell)
		}
	}
	if slices.Sort(owing); !slices.Equal(owing, s.owing) {
		s.owing = owing
		s.server.config.Renewals.Behind(s.who.session, owing)
	}
}
