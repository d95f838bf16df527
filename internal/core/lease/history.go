package lease

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

const (
	// A cell remembers this many failovers, and apart from them this many planned moves, so that a
	// run of handoffs pushes no failover out.
	maxFailovers    = 512
	maxPlannedMoves = 256
	// An episode names this many heirs, and sums up the rest.
	maxHeirsNamed = 64
	// EpisodePause ends an episode of planned moves, and so does reaching maxEpisode. Until then a
	// session's moves of one cause are one episode.
	EpisodePause = 5 * time.Second
	maxEpisode   = 10 * time.Minute
)

// history is a cell's latest failovers and planned moves. It follows from the log alone, times
// included, so every replica has the same. Nothing else in the state depends on it.
type history struct {
	// failovers and planned are each in the order of their numbers.
	failovers, planned []*episode
	// nowMs is the time in the entry being applied.
	nowMs int64
	// took holds the durations of the failovers that have ended since TakeFailoverTimes.
	took []time.Duration
}

type episode struct {
	*wire.Episode
	// heirs indexes Heirs while records wait.
	heirs   map[string]*wire.Episode_Heir
	unsaved bool
	// forgotten is set once the episode has left the history, though records may still point to it.
	forgotten bool
}

// SetWallTime implements replica.Dated.
func (s *State) SetWallTime(unixMs int64) { s.history.nowMs = unixMs }

// TakeFailoverTimes returns how long each failover took that has ended since the last call.
func (s *State) TakeFailoverTimes() []time.Duration {
	took := s.history.took
	s.history.took = nil
	return took
}

func (h *history) kind(cause wire.Episode_Cause) (episodes *[]*episode, most int) {
	if !cause.Planned() {
		return &h.failovers, maxFailovers
	}
	return &h.planned, maxPlannedMoves
}

func (s *State) beginEpisode(c *session, cause wire.Episode_Cause) *episode {
	s.saved.Episode++
	e := &episode{unsaved: true, Episode: &wire.Episode{
		Number: s.saved.Episode, Cause: cause, Session: uint64(c.id), Attachment: c.Attachment, Controller: c.name,
		Pool: c.Controller.Pool, BeganMs: s.history.nowMs, EndedMs: s.history.nowMs,
	}}
	episodes, most := s.history.kind(cause)
	if *episodes = append(*episodes, e); len(*episodes) > most {
		oldest := (*episodes)[0]
		oldest.forgotten, oldest.Heirs, oldest.heirs = true, nil, nil
		s.table.Delete(numberedKey(episodePrefix, oldest.Number))
		*episodes = slices.Delete(*episodes, 0, 1)
	}
	return e
}

// noteEnd begins the episode of a session that ends while it holds records. An expiry names the
// session's silence. Entries of 0.3.0 leave no history: replicas replay different ones.
func (s *State) noteEnd(c *session, cause wire.Episode_Cause, expiry *wire.SessionRound) {
	if c.records.Len() == 0 {
		return
	}
	if !cause.Planned() {
		s.saved.Failovers++
		s.saved.FailoverRecords += uint64(c.records.Len())
	}
	if !s.has(episodeHistory) {
		return
	}
	c.episode = s.beginEpisode(c, cause)
	if expiry != nil {
		e, ttl := c.episode, int64(c.Controller.TtlMs)
		e.SilentVoters = expiry.SilentVoters
		e.BeganMs -= cmp.Or(int64(expiry.SilentMs), ttl)
		// No heir may act before the old owner's time is up.
		e.EndedMs = max(e.EndedMs, e.BeganMs+ttl)
	}
	c.episode.Records, c.episode.Waiting = uint32(c.records.Len()), uint32(c.records.Len())
}

// noteLeaving is called as a record loses its owner, and finds the episode that it is part of.
func (s *State) noteLeaving(r *record) {
	switch c := r.owner.session; {
	case c == nil || !s.has(episodeHistory):
	case c.ended:
		if c.episode != nil && !c.episode.forgotten {
			r.edit().episode = c.episode
		}
	case r.next.handed:
		s.notePlanned(r, wire.Episode_HANDOFF)
	case !r.recalled, r.loan != 0 && r.next.to == c.id && !requested(r):
	case requested(r) || r.next.to == c.id:
		s.notePlanned(r, wire.Episode_REQUEST)
	case r.next.balances:
		s.notePlanned(r, wire.Episode_REBALANCE)
	case c.Draining:
		s.notePlanned(r, wire.Episode_DRAIN)
	case r.next.to != 0:
		s.notePlanned(r, wire.Episode_FAILBACK)
	default:
		s.notePlanned(r, wire.Episode_REVOKE)
	}
}

// notePlanned counts a held record into its owner's latest episode of a cause, or into a new one.
func (s *State) notePlanned(r *record, cause wire.Episode_Cause) {
	if r.episode != nil || !s.has(episodeHistory) {
		return
	}
	now := s.history.nowMs
	for _, e := range slices.Backward(s.history.planned) {
		if e.Session == uint64(r.owner.id) && e.Cause == cause {
			if now-e.EndedMs < EpisodePause.Milliseconds() && now-e.BeganMs < maxEpisode.Milliseconds() {
				r.edit().episode = e
			}
			break
		}
	}
	if r.episode == nil {
		r.edit().episode = s.beginEpisode(r.owner.session, cause)
	}
	e := r.episode
	e.Records, e.Waiting, e.EndedMs, e.unsaved = e.Records+1, e.Waiting+1, max(e.EndedMs, now), true
}

// notePlaced ends a record's part in its episode: it has gone to an heir, or with nil is left free.
func (s *State) notePlaced(r *record, heir *session) {
	e := r.episode
	if r.edit().episode = nil; e == nil || e.forgotten {
		return
	}
	if heir == nil {
		e.Freed++
	} else {
		e.heir(heir.name).Records++
	}
	e.EndedMs = max(e.EndedMs, s.history.nowMs)
	if e.countOut(); e.Waiting == 0 && !e.Cause.Planned() && len(e.Heirs) > 0 && len(s.history.took) < maxFailovers {
		s.history.took = append(s.history.took, time.Duration(e.EndedMs-e.BeganMs)*time.Millisecond)
	}
}

// noteRemoved is for a record that leaves the cell with its home. Where it ends up is not followed.
func (r *record) noteRemoved() {
	if r.episode != nil {
		r.episode.countOut()
	}
}

func (e *episode) countOut() {
	if e.Waiting, e.unsaved = e.Waiting-1, true; e.Waiting == 0 {
		e.heirs = nil
	}
}

func (e *episode) heir(name string) *wire.Episode_Heir {
	if e.heirs == nil {
		e.heirs = map[string]*wire.Episode_Heir{}
		for _, heir := range e.Heirs {
			e.heirs[heir.Name] = heir
		}
	}
	heir := e.heirs[name]
	if heir == nil && len(e.Heirs) >= maxHeirsNamed {
		name, heir = "", e.heirs[""]
	}
	if heir == nil {
		heir = &wire.Episode_Heir{Name: name}
		e.heirs[name], e.Heirs = heir, append(e.Heirs, heir)
	}
	return heir
}

// savedNumber is zero for no episode.
func (e *episode) savedNumber() uint64 {
	if e == nil {
		return 0
	}
	return e.Number
}

func (s *State) saveHistory() {
	for _, e := range slices.Concat(s.history.failovers, s.history.planned) {
		if e.unsaved {
			e.unsaved = false
			s.table.Set(numberedKey(episodePrefix, e.Number), wire.Encode(e.Episode))
		}
	}
}

// loadEpisode takes them in the order of their numbers.
func (s *State) loadEpisode(_ string, value []byte) error {
	e := &episode{Episode: &wire.Episode{}}
	if err := e.UnmarshalVT(value); err != nil {
		return err
	}
	episodes, _ := s.history.kind(e.Cause)
	*episodes = append(*episodes, e)
	return nil
}

// find stands in for an episode that is forgotten, so that its records are saved as they were.
func (h *history) find(number uint64) *episode {
	if number == 0 {
		return nil
	}
	for _, episodes := range [][]*episode{h.failovers, h.planned} {
		if i, found := slices.BinarySearchFunc(episodes, number, func(e *episode, n uint64) int { return cmp.Compare(e.Number, n) }); found {
			return episodes[i]
		}
	}
	return &episode{Episode: &wire.Episode{Number: number}, forgotten: true}
}

// endOf is the episode of an ended session, or nil.
func (h *history) endOf(c *session) *episode {
	for _, e := range slices.Concat(h.failovers, h.planned) {
		if e.Session == uint64(c.id) && e.Attachment == c.Attachment && (!e.Cause.Planned() || e.Cause == wire.Episode_CLOSED) {
			return e
		}
	}
	return nil
}

// latest returns the newest episodes of each kind.
func (h *history) latest(most int) (episodes []*wire.Episode) {
	for _, kind := range [][]*episode{h.failovers, h.planned} {
		for _, e := range slices.Backward(kind[max(0, len(kind)-most):]) {
			episodes = append(episodes, e.Episode)
		}
	}
	return episodes
}
