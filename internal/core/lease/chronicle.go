package lease

import (
	"iter"
	"slices"
	"strings"
	"unsafe"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// A followed home's past events are in no snapshot and move with no home. Each replica hands those that it has applied
// to its own site with each checkpoint, and the site keeps them even after the replica has gone. The replicated
// state only says where to ask: in the home's earlier cells, and at each cell's former voters.
const (
	maxStays        = 32
	maxFormerVoters = 64
)

// chronicle holds the events of followed homes until a checkpoint has saved them. Their values are the log's, which is
// in memory for as long.
type chronicle struct {
	// passages is oldest first.
	passages []*passage
	events   int
	// latest spares the grants of one deal an allocation each.
	latest *heritage
}

// passage is events of one home that follow each other. It changes only while the home refers to it.
type passage struct {
	home   string
	after  uint64
	events fifo[event]
}

func (p *passage) last() uint64 { return p.after + uint64(p.events.len()) }

// add keeps the event that comes after a home's present revision.
func (c *chronicle) add(h *home, e *event) {
	if h.passage == nil || h.passage.last() != h.Revision {
		h.passage = &passage{home: h.Name, after: h.Revision}
		c.passages = append(c.passages, h.passage)
	}
	h.passage.events.push(*e)
	c.events++
}

func (c *chronicle) memory() int { return c.events * int(unsafe.Sizeof(event{})) }

// TakeChanges implements replica.Chronicler.
func (s *State) TakeChanges() (blocks iter.Seq[replica.ChangeBlock], saved func()) {
	c := s.chronicle
	taken := slices.Clone(c.passages)
	if len(taken) == 0 {
		return nil, nil
	}
	for _, p := range taken {
		s.homes[p.home].passage = nil
	}
	return encodeBlocks(taken), func() {
		for _, p := range taken {
			c.events -= p.events.len()
		}
		c.passages = slices.Delete(c.passages, 0, len(taken))
	}
}

// VoterLeft implements replica.Chronicler.
func (s *State) VoterLeft(site string) {
	for _, h := range s.homes {
		if h.Followed {
			others := slices.DeleteFunc(slices.Clone(s.saved.FormerVoters), func(known string) bool { return known == site })
			s.saved.FormerVoters = lastOf(append(others, site), maxFormerVoters)
			return
		}
	}
}

func lastOf[T any](items []T, most int) []T { return items[max(len(items)-most, 0):] }

// staysOnLeaving is where a home's next cell must look for its past.
func (s *State) staysOnLeaving(h *home) []*wire.Stay {
	if !h.Followed {
		return nil
	}
	return lastOf(append(slices.Clone(h.Stays), &wire.Stay{Cell: s.Cell, Revision: h.Revision}), maxStays)
}

func (h *home) arriveFrom(stays []*wire.Stay) {
	h.Followed, h.Stays = len(stays) > 0, nil
	for _, stay := range stays {
		h.Stays = append(h.Stays, detached(stay))
	}
}

// Past answers a query from the events in memory, whether or not the cell still serves the home. Otherwise it
// says COMPACTED, and where else to ask. Nothing changes the answer afterwards.
//
// Say a home left cell A at revision 100 and cell B at 250. Its stays are A:100 and B:250, so the event after 100 is in B.
func (s *State) Past(query *wire.WatchQuery, maxBytes int) *wire.Answer {
	name, _, _ := strings.Cut(query.Prefix, "/")
	for _, p := range s.chronicle.passages {
		if p.home == name && p.after <= query.After && query.After < p.last() {
			return eventPage(&p.events, p.after, query, maxBytes)
		}
	}
	lacking := &wire.Answer{Code: wire.Code_COMPACTED, FormerVoters: s.saved.FormerVoters}
	h := s.homes[name]
	if h == nil {
		return lacking
	}
	if before := h.Revision - uint64(h.events.len()); before <= query.After && query.After < h.Revision {
		return eventPage(&h.events, before, query, maxBytes)
	}
	i := slices.IndexFunc(h.Stays, func(stay *wire.Stay) bool { return stay.Revision > query.After })
	if i >= 0 && h.Stays[i].Cell != s.Cell {
		return &wire.Answer{Code: wire.Code_COMPACTED, EarlierCell: h.Stays[i].Cell}
	}
	return lacking
}
