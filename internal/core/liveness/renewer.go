package liveness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/liveness/relays"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A site sends at most this often, however many controllers it has.
	minSendGap = limits.RenewalPeriod / 2
	// After so many renewals in a row without a newer confirmation, a site also renews directly
	// with a cell that holds its leases, and after so many it sends that cell only probes.
	directAfter = 3
	probeAfter  = 18
	// While all is well only one lane answers. The other is asked once in so many sends.
	askBothEvery = 5
)

// Renewer renews the sessions of one site's controllers with their cells.
type Renewer struct {
	network Network
	roster  group.Roster
	site    string
	layout  func() *relays.Layout
	// candidates lists where renewals may go under the layout laidOut, best first.
	candidates []string
	laidOut    *relays.Layout
	relays     choice
	// freshest is the relay or collector that last brought news, and sends counts the sends.
	freshest string
	sends    int
	sessions map[uint64]*renewed
	due      bool
	sendAt   time.Duration
}

type renewed struct {
	sequence uint64
	due      bool
	// cells is in the order of their IDs.
	cells []*followed
	// lapsed keeps the count of unconfirmed renewals of cells that are no longer followed. A deaf
	// node that tries again and again to attach would otherwise never come to send only probes.
	lapsed map[group.ID]int
}

func (s *renewed) find(cell group.ID) (int, bool) {
	return slices.BinarySearchFunc(s.cells, cell, func(f *followed, cell group.ID) int { return cmp.Compare(f.cell, cell) })
}

// block returns the session's cells in a block, and the hash of its standings there.
func (s *renewed) block(block uint64) ([]*followed, uint64) {
	first, _ := s.find(group.ID(block * blockCells))
	end, _ := s.find(group.ID((block + 1) * blockCells))
	cells := s.cells[first:max(first, end)]
	var known standings
	for _, f := range cells {
		known.add(f.cell, f.told)
	}
	return cells, known.hash()
}

type followed struct {
	cell  group.ID
	holds bool
	// unconfirmed counts the renewals since the cell last confirmed a newer one.
	unconfirmed int
	// direct adds up the answers that bypass the relays.
	direct tally
	// told, sequence and goneAt are the latest that has been passed on.
	told             standing
	sequence, goneAt uint64
}

// NewRenewer returns a renewer with no sessions.
func NewRenewer(network Network, roster group.Roster, site string, layout func() *relays.Layout) *Renewer {
	return &Renewer{
		network: network, roster: roster, site: site, layout: layout,
		relays: choice{}, sessions: map[uint64]*renewed{},
	}
}

// Open starts a session, unless it is open.
func (r *Renewer) Open(session uint64) {
	if r.sessions[session] == nil {
		r.sessions[session] = &renewed{lapsed: map[group.ID]int{}}
	}
}

// Close stops renewing a session.
func (r *Renewer) Close(session uint64) { delete(r.sessions, session) }

// Follow renews the session with a cell. Only a cell where it holds or awaits leases is ever
// renewed directly, or every standby would rush to the voters when a neighbouring region dies.
func (r *Renewer) Follow(session uint64, cell group.ID, holds bool) {
	if s := r.sessions[session]; s != nil {
		i, found := s.find(cell)
		if !found {
			s.cells = slices.Insert(s.cells, i, &followed{cell: cell, unconfirmed: s.lapsed[cell]})
			delete(s.lapsed, cell)
		}
		s.cells[i].holds = holds
	}
}

// Unfollow stops renewing the session with a cell.
func (r *Renewer) Unfollow(session uint64, cell group.ID) {
	s := r.sessions[session]
	if s == nil {
		return
	}
	if i, found := s.find(cell); found {
		if unconfirmed := s.cells[i].unconfirmed; unconfirmed > 0 {
			s.lapsed[cell] = unconfirmed
		}
		s.cells = slices.Delete(s.cells, i, i+1)
	}
}

// Renew passes on a controller's renewal. A controller that hangs is renewed no more.
func (r *Renewer) Renew(session, sequence uint64) {
	if s := r.sessions[session]; s != nil && sequence > s.sequence {
		s.sequence, s.due, r.due = sequence, true, true
	}
}

// Advance sends the renewals that are due, and returns when to call it next.
func (r *Renewer) Advance(now time.Duration) time.Duration {
	if !r.due {
		return Never
	}
	if now < r.sendAt {
		return r.sendAt
	}
	r.due, r.sendAt = false, now+minSendGap
	var renewals []*wire.Renewal
	direct, calm := map[group.ID][]row{}, true
	for _, id := range slices.Sorted(maps.Keys(r.sessions)) {
		if s := r.sessions[id]; s.due {
			s.due = false
			calm = calm && !slices.ContainsFunc(s.cells, func(f *followed) bool { return f.unconfirmed > 0 })
			renewals = append(renewals, s.renewals(id, direct)...)
		}
	}
	if len(renewals) > 0 {
		r.send(now, renewals, calm)
	}
	for _, cell := range slices.Sorted(maps.Keys(direct)) {
		voters, index := r.roster.Voters(cell)
		for _, site := range voters {
			sendDigest(r.network, site, cell, &wire.Digest{MembersIndex: index}, direct[cell], nil)
		}
	}
	return Never
}

// renewals returns what goes to the relays, and adds to the digests that go to voters directly.
func (s *renewed) renewals(id uint64, direct map[group.ID][]row) []*wire.Renewal {
	var renewals []*wire.Renewal
	for rest := s.cells; len(rest) > 0; {
		block := uint64(rest[0].cell) / blockCells
		cells, known := s.block(block)
		renewal := &wire.Renewal{Session: id, Sequence: s.sequence, Block: block, Known: known}
		for _, f := range cells {
			sequence := s.sequence
			renewal.Cells |= bitOf(f.cell)
			// An owner that can send but not hear must not keep its leases for ever.
			if f.unconfirmed++; f.unconfirmed > probeAfter {
				renewal.Probed, sequence = renewal.Probed|bitOf(f.cell), 0
			}
			if f.holds && f.unconfirmed > directAfter {
				direct[f.cell] = append(direct[f.cell], row{session: id, sequence: sequence})
			}
		}
		renewals, rest = append(renewals, renewal), rest[len(cells):]
	}
	return renewals
}

// send puts renewals on both lanes. calm says that every cell has confirmed since the last ones.
func (r *Renewer) send(now time.Duration, renewals []*wire.Renewal, calm bool) {
	if layout := r.layout(); layout != r.laidOut {
		if r.candidates = layout.ForSite(r.site); r.laidOut != nil {
			r.relays.doubtNew(r.candidates[:min(relays.Lanes, len(r.candidates))])
		}
		r.laidOut = layout
	}
	targets := r.relays.pick(now, r.candidates, relays.Lanes)
	r.sends++
	oneAnswer := calm && r.sends%askBothEvery != 0 && slices.ContainsFunc(targets, func(to target) bool { return to.site == r.freshest })
	for _, to := range targets {
		quiet := oneAnswer && to.site != r.freshest && r.relays[to.site].unanswered == 0
		if !quiet {
			r.relays.asked(now, to.site)
		}
		for _, renewal := range renewals {
			renewal.Quiet = quiet
		}
		var lane uint32
		if r.laidOut.CollectorPairs > 0 {
			lane = uint32(to.lane) + 1
		}
		inDatagrams(renewals, func(some []*wire.Renewal) {
			r.network.ToNode(to.site, &wire.RenewalMessage{Renewals: some, Lane: lane})
		})
	}
}

// Receive takes a relay's or a voter's answer, and returns the confirmations that hold news.
func (r *Renewer) Receive(now time.Duration, from string, message *wire.RenewalMessage) []*wire.Confirmation {
	if message.FromRelay {
		r.relays.heard(from)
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
		confirmations = r.expand(confirmations, brief)
	}
	if ack := message.Ack; ack != nil && wellFormed(ack) {
		for i, session := range ack.Sessions {
			if f := r.followed(session, ack.Cell); f != nil {
				f.direct.add(now, from, ack, listed(ack, i))
				confirmations = append(confirmations, f.direct.confirmation(now, session, group.ID(ack.Cell)))
			}
		}
	}
	news := slices.DeleteFunc(confirmations, func(confirmation *wire.Confirmation) bool {
		f := r.followed(confirmation.Session, confirmation.Cell)
		return f == nil || !r.isNews(f, confirmation)
	})
	if len(news) > 0 && message.FromRelay {
		r.freshest = from
	}
	return news
}

// expand appends those of a brief's confirmations that are news. If the standings have changed
// since the renewal that the brief answers, it counts as lost.
func (r *Renewer) expand(confirmations []*wire.Confirmation, brief *wire.Brief) []*wire.Confirmation {
	s := r.sessions[brief.Session]
	if s == nil || len(brief.Cells) != len(brief.Sequences) {
		return confirmations
	}
	cells, known := s.block(brief.Block)
	if known != brief.Known {
		return confirmations
	}
	for _, f := range cells {
		for i, sequence := range brief.Sequences {
			if brief.Cells[i]&bitOf(f.cell) != 0 && sequence > f.sequence {
				confirmations = append(confirmations, &wire.Confirmation{
					Session: brief.Session, Cell: uint64(f.cell), Sequence: sequence,
					Attachment: f.told.attachment, Newest: f.told.newest, Barrier: f.told.barrier,
				})
			}
		}
	}
	return confirmations
}

func (r *Renewer) followed(session, cell uint64) *followed {
	if s := r.sessions[session]; s != nil {
		if i, found := s.find(group.ID(cell)); found {
			return s.cells[i]
		}
	}
	return nil
}

func (r *Renewer) isNews(f *followed, c *wire.Confirmation) bool {
	if c.Reachable && f.unconfirmed > probeAfter {
		// The voters' timers have been running, so the next renewal goes at once and directly.
		f.unconfirmed, r.sessions[c.Session].due, r.due = directAfter, true, true
	}
	if c.Attachment > f.told.attachment {
		f.told, f.sequence, f.goneAt = standing{attachment: c.Attachment}, 0, 0
	}
	isNews := c.GoneAt > f.goneAt
	f.goneAt = max(f.goneAt, c.GoneAt)
	if c.Attachment < f.told.attachment {
		return isNews
	}
	if c.Sequence > f.sequence {
		f.unconfirmed = 0
	}
	isNews = isNews || c.Sequence > f.sequence || c.Newest > f.told.newest
	f.sequence = max(f.sequence, c.Sequence)
	f.told.merge(standing{c.Attachment, c.Newest, c.Barrier})
	return isNews
}
