package permit

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// Hasten sends a session's first touches now, and not with its next renewal. It is for one whose attach has just left,
// and that may be handed a record before that is answered. The grant would otherwise come ahead of any confirmation, and
// so in doubt. And if the site went dark meanwhile, no sponsor could tell the cell.
func (h *Holder) Hasten(id uint64) {
	if s := h.session(id); s != nil && len(s.renewals) > 0 {
		h.eager = true
		for _, l := range s.links {
			if len(l.permits) == 0 {
				l.pause = 0
			}
		}
	}
}

// findSponsors sends the last renewal of a session that asks for its first lease, so that it has supports before it has
// the grant. Otherwise it would have only a trial, and the touch for more could wait for longer than that behind its first write.
// Its first touch still waits for the next renewal or the attachment, since one that overtook the acquire would be in vain.
func (h *Holder) findSponsors(first *link) {
	s := first.session
	if len(s.renewals) == 0 {
		return
	}
	first.sentAt, first.pause = s.newest().at, period-gather
	h.hurried = true
	if !s.due {
		s.due = true
		h.due++
	}
}

// tellOfJoins has sponsors add the cells that owners have joined since their last renewals, in case there is no other.
// It is no sign of life, so it puts off no withdrawal.
func (h *Holder) tellOfJoins() {
	if len(h.joined) == 0 {
		return
	}
	for _, l := range h.lanes {
		var ids []uint64
		for _, s := range h.joined {
			if s.uses(l) {
				ids = append(ids, s.id)
			}
		}
		for some := range slices.Chunk(ids, sessionsPerDatagram) {
			h.nameCells(l, some, 0)
		}
	}
	h.joined = nil
}

// nameCells has a lane's sponsor add its cells to those of some sessions, from one page on.
func (h *Holder) nameCells(l *lane, sessions []uint64, from int) {
	for number := from; number < l.cells.pages(); number++ {
		page := l.cells.page(number)
		message := &wire.SponsorMessage{Joined: sessions, Blocks: page.blocks, BlockCells: page.bits}
		h.out.ToNode(l.site(), &wire.RenewalMessage{Sponsor: message})
	}
}

// takeJoins only adds cells, since the message may have been overtaken. A session that has been closed stays so.
func (s *Sponsor) takeJoins(message *wire.SponsorMessage) {
	// Sessions that were renewed together share their set.
	joined := map[*cellSet]*cellSet{}
	for _, session := range message.Joined {
		given := s.supports[session]
		if given == nil || given.cells == nil {
			continue
		}
		if joined[given.cells] == nil {
			joined[given.cells] = &cellSet{slices.Clone(message.Blocks), slices.Clone(message.BlockCells)}
			joined[given.cells].addAll(*given.cells)
		}
		given.cells = joined[given.cells]
	}
}
