package relays

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
)

// maxDirectCells is how many cells a site renews with directly in one send.
const maxDirectCells = 2

// Renewer renews the sessions of one site's controllers with their cells.
type Renewer struct {
	network Network
	roster  group.Roster
	site    string
	layout  func() *roles.Layout
	// relays has the candidates of the layout laidOut.
	relays   choice
	laidOut  *roles.Layout
	sessions map[uint64]*renewed
	// ways holds the cells to which the site's writes do not get through as they should.
	ways map[group.ID]Way

	beat beat
	// paced is set once an answer to the last send has set the beat.
	paced bool
	// due counts the sessions with a renewal to send, and dueSince is when the first of them came.
	due              int
	dueSince, sentAt time.Duration
	// silentSince is when the site began to wait for any relay at all, or Never.
	silentSince time.Duration
}

// NewRenewer returns a renewer with no sessions.
func NewRenewer(network Network, roster group.Roster, site string, layout func() *roles.Layout) *Renewer {
	return &Renewer{
		network: network, roster: roster, site: site, layout: layout,
		sessions: map[uint64]*renewed{}, sentAt: longAgo, silentSince: Never,
	}
}

// Open starts a session, unless it is open.
func (r *Renewer) Open(session uint64, ttl time.Duration) {
	if r.sessions[session] == nil {
		r.sessions[session] = &renewed{ttl: ttl}
	}
}

// Close stops renewing a session.
func (r *Renewer) Close(session uint64) {
	if s := r.sessions[session]; s != nil && s.due {
		r.due--
	}
	delete(r.sessions, session)
}

// Follow renews the session with a cell. Only a cell where it holds or awaits leases is ever
// renewed directly, or every standby would rush to the voters when a neighbouring region dies.
func (r *Renewer) Follow(session uint64, cell group.ID, holds bool) {
	if s := r.sessions[session]; s != nil {
		i, found := s.find(cell)
		if !found {
			s.cells = slices.Insert(s.cells, i, &followed{cell: cell, askedAt: Never, answeredAt: longAgo, heardAt: longAgo, directAt: longAgo})
		}
		s.cells[i].holds = holds
	}
}

// Unfollow stops renewing the session with a cell.
func (r *Renewer) Unfollow(session uint64, cell group.ID) {
	if s := r.sessions[session]; s != nil {
		if i, found := s.find(cell); found {
			s.cells = slices.Delete(s.cells, i, i+1)
		}
	}
}

// SetWays replaces the ways that are not well. Renewals with their cells are unproven.
func (r *Renewer) SetWays(ways map[group.ID]Way) { r.ways = ways }

// Renew passes on a controller's renewal. A controller that hangs is renewed no more. The way
// is how its writes fare before they reach this site, or at its own if it is a guest here.
// If cells are named, it holds only for those.
func (r *Renewer) Renew(now time.Duration, session, sequence uint64, way Way, only ...group.ID) {
	s := r.sessions[session]
	if s == nil || sequence <= s.sequence {
		return
	}
	s.sequence, s.way, s.came[sequence%rememberedRenewals] = sequence, way, arrival{sequence, now}
	s.spareAllBut(only)
	if !s.due {
		if s.due, r.due = true, r.due+1; r.due == 1 {
			r.dueSince = now
		}
	}
}

// UntilBeat is how long the site's controllers should wait with their next renewals.
func (r *Renewer) UntilBeat(now time.Duration) time.Duration { return r.beat.next(now) - now }

// Unheard lists the cells with leases that have left the site's renewals unanswered for so long.
func (r *Renewer) Unheard(now, wait time.Duration) (cells []group.ID) {
	for _, s := range r.sessions {
		for _, f := range s.cells {
			if f.holds && f.waited(now) > wait && now-s.newest().at < wait {
				cells = append(cells, f.cell)
			}
		}
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

// sendAt is when the next send is due. Controllers that keep the beat come together, and the others lose
// nothing by waiting for it.
func (r *Renewer) sendAt() time.Duration {
	again := r.repeatAt()
	switch {
	case r.due == 0:
		return again
	case r.due == len(r.sessions):
		return r.sentAt + beatLead
	case r.beat.since(r.dueSince) < beatLead:
		return r.dueSince + gatherFor
	}
	return min(again, r.beat.next(r.dueSince)+gatherFor)
}

// repeatAt is when to repeat the renewals, in case a blip has just ended. Slow relays have them already.
func (r *Renewer) repeatAt() time.Duration {
	if r.silentSince == Never || !r.relays.inUse.prompt() {
		return Never
	}
	return repeatAt(r.sentAt, r.silentSince)
}

// Advance sends the renewals that are due, and returns when to call it next.
func (r *Renewer) Advance(now time.Duration) time.Duration {
	if now < r.sendAt() {
		return r.sendAt()
	}
	if layout := r.layout(); layout != r.laidOut {
		r.laidOut = layout
		r.relays.rank(candidatesOr(r.site, layout.ForSite(r.site)))
	}
	var renewals []*wire.Renewal
	var direct []directRenewal
	repeats := now >= r.repeatAt()
	for _, id := range slices.Sorted(maps.Keys(r.sessions)) {
		s := r.sessions[id]
		if s.due || repeats && now-s.newest().at < gapAfter {
			renewals, direct = s.renewals(now, id, r.ways, r.relays.inUse.starved(now), renewals, direct)
		}
		s.due = false
	}
	r.due, r.sentAt = 0, now
	if len(renewals) > 0 {
		r.send(now, renewals)
	}
	r.sendDirectly(now, direct)
	return r.sendAt()
}

// candidatesOr returns the candidates, or the site itself in a region where no site has run yet.
func candidatesOr(site string, candidates []string) []string {
	if len(candidates) == 0 {
		return []string{site}
	}
	return candidates
}

// sendDirectly stands in for the relays with the few cells that have gone longest without any answer. The relay may be
// cut from just those. If it is slow, it is likely short of processor time, and all its sites would do so at once.
func (r *Renewer) sendDirectly(now time.Duration, direct []directRenewal) {
	relay := r.relays.inUse
	slow := !relay.prompt() || relay.starved(now)
	if slow && now-r.silentSince <= unprovenAfter {
		return
	}
	slices.SortStableFunc(direct, func(a, b directRenewal) int { return cmp.Compare(a.directAt, b.directAt) })
	var cells []group.ID
	rows := map[group.ID][]row{}
	for _, d := range direct {
		if rows[d.cell] == nil && len(cells) < maxDirectCells {
			cells = append(cells, d.cell)
		} else if rows[d.cell] == nil {
			continue
		}
		d.directAt, rows[d.cell] = now, append(rows[d.cell], d.row)
	}
	for _, cell := range cells {
		voters, index := r.roster.Voters(cell)
		for _, site := range voters {
			sendDigest(r.network, site, cell, &wire.Digest{MembersIndex: index}, rows[cell], nil)
		}
	}
}

// send gives the renewals to one relay or collector.
func (r *Renewer) send(now time.Duration, renewals []*wire.Renewal) {
	r.paced = false
	r.relays.route(now, renewals, func(site string, some []*wire.Renewal) {
		sendRenewals(r.network, site, &wire.RenewalMessage{Collect: r.laidOut.CollectorCount > 0, StampUs: stamp(now)}, some)
	})
	r.silentSince = min(r.silentSince, now)
}

// Receive takes a relay's or a voter's answer, and returns the confirmations that hold news.
func (r *Renewer) Receive(now time.Duration, from string, message *wire.RenewalMessage) []*wire.Confirmation {
	if message.FromRelay && r.laidOut != nil && message.Collected == (r.laidOut.CollectorCount > 0) {
		r.relays.answered(now, from, message)
		if r.silentSince = Never; !r.paced && r.relays.paces(from) && message.WaitUs > 0 {
			r.paced = true
			r.beat.precede(r.sentAt, message.WaitUs)
		}
	}
	var asked []*wire.CellVoters
	for _, cell := range message.UnknownCells {
		if voters, index := r.roster.Voters(group.ID(cell)); len(voters) > 0 {
			asked = append(asked, &wire.CellVoters{Cell: cell, MembersIndex: index, Voters: voters})
		}
	}
	inDatagrams(asked, func(some []*wire.CellVoters) { r.network.ToNode(from, &wire.RenewalMessage{Voters: some}) })

	confirmations := message.Confirmations
	for _, brief := range message.Briefs {
		if s := r.sessions[brief.Session]; s != nil {
			confirmations = s.expand(confirmations, brief)
		}
	}
	if ack := message.Ack; ack != nil && wellFormed(ack) {
		for i, session := range ack.Sessions {
			if f := r.sessions[session].followed(ack.Cell); f != nil {
				f.direct.add(from, ack, listed(ack, i))
				confirmations = append(confirmations, f.direct.confirmation(session, group.ID(ack.Cell)))
			}
		}
	}
	return slices.DeleteFunc(confirmations, func(confirmation *wire.Confirmation) bool {
		return confirmation == nil || !r.sessions[confirmation.Session].take(now, confirmation)
	})
}
