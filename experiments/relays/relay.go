package relays

import (
	"slices"
	"time"

	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
)

// A relay asks a site for the voters of at most this many cells at once.
const maxUnknownCells = 64

// Relay gathers the renewals of a region's sites into one digest for each interested voter, and
// adds up the voters' answers for the sites. It passes sequence numbers on and never makes one up.
type Relay struct {
	network Network
	roster  group.Roster
	site    string
	layout  func() *roles.Layout
	cells   map[group.ID]*relayedCell
	order   []*relayedCell

	beat beat
	// The next digests go at flushAt.
	flushAt time.Duration
	// pacedAt is when another relay last gave the beat, and gaveBeatAt when this one did.
	pacedAt, gaveBeatAt time.Duration
	// beats counts them all. At the last, starved said whether most cells were.
	beats   uint64
	starved bool
	// fresh holds the renewals that the next Advance notes and answers, and overdue those that it answers again.
	fresh, overdue bySite
	// stamps has those that came with the fresh ones.
	stamps map[string]uint64
	// Of the cells that have lately been sent digests, so many answer and so many have stopped.
	answering, silent int
}

// bySite holds renewals by the site that they came from.
type bySite struct {
	sites    []string
	renewals map[string]renewals
}

func (b *bySite) add(site string, renewal *wire.Renewal) {
	own := b.renewals[site]
	if len(own) == 0 {
		b.sites = append(b.sites, site)
	}
	own.add(renewal)
	b.renewals[site] = own
}

func (b *bySite) drain(visit func(site string, renewals renewals)) {
	for _, site := range b.sites {
		visit(site, b.renewals[site])
		delete(b.renewals, site)
	}
	b.sites = b.sites[:0]
}

type relayedCell struct {
	id       group.ID
	sessions map[uint64]*relayed
	order    []*relayed
	unknown  bool
	rolls    rolls
	sentAt   time.Duration
	// awaited is set while the sites should hear at once when a majority answers.
	awaited bool
	// unanswered counts the digests since a majority last answered.
	unanswered int
	// A majority had last answered at answeredAt, and answering are the voters that have since.
	answeredAt time.Duration
	answering  []string
	// starvedAt is when a majority last said that the cell is short of processor time, as all do of a leader that is.
	// starving are the voters that have since, and not taken it back.
	starvedAt time.Duration
	starving  []string
}

func (c *relayedCell) starved(now time.Duration) bool { return now-c.starvedAt < starvedFor }

// rests reports whether the cell goes without a digest at a beat. The cells take turns.
func (c *relayedCell) rests(now time.Duration, beat uint64) bool {
	return c.starved(now) && (beat+uint64(c.id))%2 == 0 && now-c.sentAt < 3*period/2
}

type relayed struct {
	tally
	session, renewal uint64
	unproven, slow   bool
	seenAt           time.Duration
	// last is the renewal as it came, and from the site that sent it.
	last *wire.Renewal
	from string
	// called is set while a call stands for the renewal in the digest being made.
	called bool
	// unsent is set until the renewal has been in a digest.
	unsent bool
}

// due reports whether the session's renewal goes into a digest now. A relay's own lateness loses none.
func (e *relayed) due(now time.Duration) bool { return e.unsent || now-e.seenAt <= rideFor }

// NewRelay returns a relay, which costs nothing until a site uses it.
func NewRelay(network Network, roster group.Roster, site string, layout func() *roles.Layout) *Relay {
	return &Relay{
		network: network, roster: roster, site: site, layout: layout, stamps: map[string]uint64{}, gaveBeatAt: longAgo,
		cells: map[group.ID]*relayedCell{}, fresh: bySite{renewals: map[string]renewals{}}, overdue: bySite{renewals: map[string]renewals{}},
	}
}

// Receive takes a site's renewals, a voter's answer or another relay's beat.
func (r *Relay) Receive(now time.Duration, from string, message *wire.RenewalMessage) {
	for _, voters := range message.Voters {
		if len(voters.Voters) > 0 {
			r.roster.Learn(group.ID(voters.Cell), voters.Voters, voters.MembersIndex)
		}
	}
	if ack := message.Ack; ack != nil && wellFormed(ack) {
		if cell := r.cells[group.ID(ack.Cell)]; cell != nil && cell.take(now, from, ack) {
			r.majorityAnswered(now, cell)
		}
	}
	for _, renewal := range message.Renewals {
		r.fresh.add(from, renewal)
	}
	if len(message.Renewals) > 0 {
		r.stamps[from] = message.StampUs
	}
	if message.Beat {
		r.pacedAt = now
		r.beat.follow(now)
	}
}

// majorityAnswered tells the sites at once, if they await that.
func (r *Relay) majorityAnswered(now time.Duration, cell *relayedCell) {
	if !cell.awaited {
		return
	}
	cell.awaited = false
	for _, entry := range cell.order {
		if entry.due(now) {
			r.overdue.add(entry.from, entry.last)
		}
	}
}

// take takes a voter's answer, and reports whether that makes a majority.
func (c *relayedCell) take(now time.Duration, voter string, ack *wire.DigestAck) bool {
	if c.starving = slices.DeleteFunc(c.starving, func(site string) bool { return site == voter }); ack.Starved {
		if c.starving = append(c.starving, voter); len(c.starving) >= int(ack.Quorum) {
			c.starvedAt, c.starving = now, c.starving[:0]
		}
	}
	for i, session := range ack.Sessions {
		if entry := c.sessions[session]; entry != nil {
			entry.add(voter, ack, listed(ack, i))
		}
	}
	for _, answer := range ack.Answers {
		c.rolls.answered(now, voter, ack, answer)
	}
	if !slices.Contains(c.answering, voter) {
		if c.answering = append(c.answering, voter); len(c.answering) >= int(ack.Quorum) {
			c.answeredAt, c.answering, c.unanswered = now, c.answering[:0], 0
			return true
		}
	}
	return false
}

// Owes reports whether Advance has work before the time that it last returned.
func (r *Relay) Owes() bool { return len(r.fresh.sites)+len(r.overdue.sites) > 0 }

// answer tells a site what the voters have said of the sessions that it renews.
func (r *Relay) answer(now time.Duration, site string, renewals renewals, waitUs uint32) {
	answer := wire.RenewalMessage{WaitUs: waitUs, Urgent: waitUs == 0, Starved: r.starved, StampUs: r.stamps[site]}
	answer.Served = r.answering > r.silent
	answer.Stranded = r.silent > 0 && !answer.Served
	delete(r.stamps, site)
	for _, renewal := range renewals {
		var entries [blockCells]*relayed
		var known standings
		for id := range cellsOf(renewal) {
			cell := r.cell(now, id)
			entry := cell.entry(renewal.Session)
			if cell.unknown && len(entry.votes) == 0 && len(answer.UnknownCells) < maxUnknownCells && !slices.Contains(answer.UnknownCells, uint64(id)) {
				answer.UnknownCells = append(answer.UnknownCells, uint64(id))
			}
			entries[id%blockCells] = entry
			known.add(id, entry.standing)
		}
		brief := &wire.Brief{Session: renewal.Session, Block: renewal.Block, Known: known.hash()}
		for id := range cellsOf(renewal) {
			if entry := entries[id%blockCells]; brief.Known == renewal.Known && entry.routine() {
				confirmBriefly(brief, id, entry.sequence)
			} else if confirmation := entry.confirmation(renewal.Session, id); confirmation != nil {
				answer.Confirmations = append(answer.Confirmations, confirmation)
			}
		}
		if len(brief.Cells) > 0 {
			answer.Briefs = append(answer.Briefs, brief)
		}
	}
	sendAnswer(r.network, site, &answer)
}

func (r *Relay) note(now time.Duration, from string, cell *relayedCell, renewal *wire.Renewal) {
	entry := cell.entry(renewal.Session)
	if renewal.Sequence < entry.renewal {
		return
	}
	if renewal.Searching && cell.answeredAt == longAgo {
		cell.awaited = true
	}
	// A neighbour's unproven copy of a renewal takes nothing from the proof of the session's own site.
	again := renewal.Sequence == entry.renewal
	entry.unproven = renewal.Unproven&bitOf(cell.id) != 0 && (entry.unproven || !again)
	entry.slow = entry.unproven && (renewal.Slow&bitOf(cell.id) != 0 || entry.slow && again)
	entry.unsent = entry.unsent || !again
	entry.renewal, entry.seenAt, entry.last, entry.from = renewal.Sequence, now, renewal, from
}

func (r *Relay) cell(now time.Duration, id group.ID) *relayedCell {
	cell := r.cells[id]
	if cell == nil {
		if len(r.order) == 0 {
			r.flushAt = r.beat.next(now)
		}
		voters, _ := r.roster.Voters(id)
		cell = &relayedCell{id: id, sessions: map[uint64]*relayed{}, unknown: len(voters) == 0, sentAt: longAgo, answeredAt: longAgo, starvedAt: longAgo}
		r.cells[id], r.order = cell, append(r.order, cell)
	}
	return cell
}

func (c *relayedCell) entry(session uint64) *relayed {
	entry := c.sessions[session]
	if entry == nil {
		entry = &relayed{session: session, seenAt: longAgo}
		c.sessions[session], c.order = entry, append(c.order, entry)
	}
	return entry
}

// Advance answers the sites, sends the digests when they are due, and returns when to call it next.
func (r *Relay) Advance(now time.Duration) time.Duration {
	if r.Owes() {
		r.countCells()
	}
	r.fresh.drain(func(site string, renewals renewals) {
		for _, renewal := range renewals {
			for id := range cellsOf(renewal) {
				r.note(now, site, r.cell(now, id), renewal)
			}
		}
		r.answer(now, site, renewals, r.beat.waitUs(now))
	})
	r.overdue.drain(func(site string, renewals renewals) { r.answer(now, site, renewals, 0) })
	if len(r.order) > 0 && now >= r.flushAt {
		r.flush(now)
	}
	if len(r.order) == 0 {
		return Never
	}
	return r.flushAt
}

// countCells finds out whether the relay is stranded. A cell that has had too few digests to tell counts for nothing.
func (r *Relay) countCells() {
	r.answering, r.silent = 0, 0
	for _, cell := range r.order {
		switch {
		case cell.unanswered >= strandedBeats:
			r.silent++
		case cell.answeredAt != longAgo:
			r.answering++
		}
	}
}

// flush sends the digests that are due, and forgets the sessions that have gone silent.
func (r *Relay) flush(now time.Duration) {
	r.flushAt = r.beat.following(now)
	r.beats++
	r.giveBeat(now)
	starved := 0
	r.order = slices.DeleteFunc(r.order, func(cell *relayedCell) bool {
		if cell.starved(now) {
			starved++
		}
		if !cell.rests(now, r.beats) {
			r.sendDigests(now, cell)
		}
		if len(cell.order) == 0 {
			delete(r.cells, cell.id)
			return true
		}
		return false
	})
	r.starved = 2*starved > len(r.order)
}

func (r *Relay) sendDigests(now time.Duration, cell *relayedCell) {
	cell.order = slices.DeleteFunc(cell.order, func(entry *relayed) bool {
		if now-entry.seenAt > forgetAfter {
			delete(cell.sessions, entry.session)
		}
		return now-entry.seenAt > forgetAfter
	})
	calls, listed := cell.rolls.digest(now, cell.order)
	for _, entry := range cell.order {
		entry.unsent = false
	}
	voters, index := r.roster.Voters(cell.id)
	cell.unknown, cell.sentAt = len(voters) == 0, now
	if len(calls)+len(listed) > 0 {
		cell.unanswered++
	}
	// After so long a silence, the sites' leases cannot wait for the next beat.
	if cell.unanswered > int(repeatFrom/period)+1 && !cell.starved(now) {
		cell.awaited = true
	}
	for _, site := range voters {
		sendDigest(r.network, site, cell.id, &wire.Digest{MembersIndex: index, Relayed: true}, listed, callsFor(now, site, calls))
	}
}

// giveBeat keeps the region's later relays in time, unless an earlier one does.
func (r *Relay) giveBeat(now time.Duration) {
	if now-r.gaveBeatAt < beatEvery {
		return
	}
	all := r.layout().Relays()
	if rank := slices.Index(all, r.site); rank >= 0 && now-r.pacedAt >= time.Duration(rank)*forgetAfter {
		r.gaveBeatAt = now
		for _, site := range all[rank+1:] {
			r.network.ToNode(site, &wire.RenewalMessage{Beat: true})
		}
	}
}
