package permit

import (
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

// A lease that is revoked by force ends at once. Its owner's node confirms nothing more until the owner has heard, but only
// once it knows that there is something to hear. Its next touch would show that in 3 s, and never if it gets no write through.
//
// Each confirmation needs two sponsors, though. So every voter tells them, and they tell whichever node renews the session.

// A sponsor passes on the barriers of so many of a session's cells at once.
const mostBarriers = 16

// sponsorsOf lists the sites whose supports a touch names.
func sponsorsOf(requests []request) (sites []string) {
	for _, r := range requests {
		if r.permit.panel == nil {
			continue
		}
		for _, b := range r.permit.panel.backings {
			if !slices.Contains(sites, b.lane.site()) {
				sites = append(sites, b.lane.site())
			}
		}
	}
	return sites
}

// noteSponsors copies them, since a touch shares its log entry's memory.
func (e *entry) noteSponsors(touch *wire.Touch) {
	if slices.Equal(e.sponsors, touch.Sponsors) {
		return
	}
	e.sponsors = nil
	for _, site := range touch.Sponsors {
		e.sponsors = append(e.sponsors, strings.Clone(site))
	}
}

// Sponsors lists those of the last touch that named supports for a session.
func (r *Register) Sponsors(session lease.SessionID) []string {
	if e := r.entries[session]; e != nil {
		return e.sponsors
	}
	return nil
}

// Bar takes a voter's word, and passes it on for as long as any permit from before it can last.
func (s *Sponsor) Bar(now time.Duration, barrier *wire.Barrier) {
	given := s.supports[barrier.Session]
	if given == nil {
		return
	}
	if now >= given.barredUntil {
		given.barriers = nil
	}
	given.barredUntil = now + Longest
	i := slices.IndexFunc(given.barriers, func(b *wire.Barrier) bool { return b.Cell == barrier.Cell })
	switch {
	case i < 0:
		given.barriers = append(given.barriers[max(len(given.barriers)+1-mostBarriers, 0):], barrier)
	case given.barriers[i].Position < barrier.Position:
		given.barriers[i] = barrier
	default:
		return
	}
	s.passOnBarriers(now, given)
}

func (s *Sponsor) passOnBarriers(now time.Duration, given *support) {
	if given.barriers != nil && now < given.barredUntil {
		s.network.ToNode(given.node, &wire.RenewalMessage{Barriers: given.barriers})
	}
}

// Bar takes what a sponsor has passed on.
func (h *Holder) Bar(barriers []*wire.Barrier) {
	for _, barrier := range barriers {
		s := h.session(barrier.Session)
		if s == nil {
			continue
		}
		if i, found := s.find(group.ID(barrier.Cell)); found && s.links[i].attachment == barrier.Attachment {
			l := s.links[i]
			l.barrier = max(l.barrier, barrier.Position)
			l.newest = max(l.newest, barrier.Position)
		}
	}
}
