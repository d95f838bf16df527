package gateway

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// These are for all of a node's sessions, and one identity can have two thirds of each.
const (
	// maxPresented bounds the homes that are moving only by their clients' word. Past it, OpenSession is refused.
	maxPresented = 4 * maxCarried
	// maxPursuits bounds the searches for a home's new cell. Past it, they wait for a later renewal.
	maxPursuits = 2 * maxCarried
)

// present notes how many moving homes the session has been opened with, and returns those before to their pool.
func (s *session) present(homes int) {
	before := s.presented
	if s.presented = homes; s.closed {
		before, s.presented = before+homes, 0
	}
	if before > 0 {
		s.server.presented.Give(s.who.name, int64(before))
	}
}

// move is a home that the session has been told is moving.
type move struct {
	asking bool
	// gone says that the home does not exist, as after a restore. Any cell can then end the move, with nothing repeated.
	gone bool
	// link is the cell that serves the home now, whose events up to position repeat its leases.
	link     *link
	position uint64
	waiting  []uint64
	// inherited is how much of the session's capacity is on its way with the home.
	inherited int
}

// startMove begins to look for a home's new cell, and supersedes an earlier search.
func (s *session) startMove(home string) {
	m := &move{}
	if earlier := s.moves[home]; earlier != nil {
		m.inherited = earlier.inherited
	}
	s.moves[home] = m
	s.pursue(home, m)
}

// homeLeaves takes a cell's notice of a move, with which the cell has lowered the session's capacity.
func (s *session) homeLeaves(l *link, notice *wire.Grant) {
	home, inherited := strings.Clone(notice.Key), int(notice.Inherited)
	if s.startMove(home); inherited > 0 {
		s.moves[home].inherited = inherited
		l.offered, l.inherited, l.exact = max(l.offered-inherited, 0), max(l.inherited-inherited, 0), false
	}
}

// pursue attaches the session to whichever cell serves a moving home.
func (s *session) pursue(home string, m *move) {
	if m.asking || m.link != nil || !s.live(time.Now()) || !s.server.pursuits.Take(s.who.name, 1) {
		return
	}
	m.asking = true
	op := &route.Operation{Home: home}
	if m.gone {
		if cells := s.server.config.Caller.Table().Cells(); len(cells) > 0 {
			op = &route.Operation{Cell: s.anyOf(cells)}
		}
	}
	s.attach(op, &wire.Attach{}, func(l *link, result *wire.Result, err error) {
		m.asking = false
		s.server.pursuits.Give(s.who.name, 1)
		m.gone = errors.Is(err, route.ErrUnknownHome)
		if err == nil && result.Code == wire.Code_OK && l.attached() && result.Attachment == l.attachment {
			m.link, m.position = l, result.Newest
			if m.inherited > 0 && s.moves[home] == m {
				l.offered, l.inherited, l.exact, m.inherited = l.offered+m.inherited, int(result.Count), false, 0
			}
			for _, acquire := range result.Waiting {
				m.waiting = append(m.waiting, acquire^s.who.mask)
			}
			s.expect(l, result.Newest)
			s.events.Notify()
		}
	})
}

// anyOf chooses a cell at random, so that a dead one holds nothing up for good, and one that knows the session if it can.
func (s *session) anyOf(cells []group.ID) group.ID {
	known := slices.DeleteFunc(slices.Clone(cells), func(cell group.ID) bool { return s.links[cell] == nil || !s.links[cell].attached() })
	if len(known) > 0 {
		cells = known
	}
	return cells[rand.IntN(len(cells))]
}
