package lease

import (
	"time"

	"example.com/kestrel/internal/wire"
)

// A session is lapsing once a majority of the voters has warned of it. Nothing more is confirmed to it in that
// round, so the end of its belief is known. The log notes that, and whoever times the session next, be it a new
// cell or new voters, need not give it a whole TTL. Each replica dates the note as it applies it, which is never too early.

// Lapse says that what was confirmed to a session before a change of the voters is believed only until a TTL after Since.
type Lapse struct {
	VotersIndex uint64
	Since       time.Duration
}

func (s *State) noteLapses(lapsing []*wire.SessionRound) {
	for _, named := range lapsing {
		if c := s.inRound(named); c != nil {
			c.lapseRound, c.lapseSince = named.Round, s.Now-time.Duration(named.SilentMs)*time.Millisecond
		}
	}
}

// lapsingSince returns the time from which a session's TTL runs, unless a new round may have started it again.
func (s *State) lapsingSince(c *session) (since time.Duration, lapsing bool) {
	return c.lapseSince, c.lapseRound != 0 && c.lapseRound == s.round(c)
}
