package liveness

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A renewal rides in every digest for this long, so one lost digest loses nothing.
	repeatFor = 2*limits.RenewalPeriod + limits.RenewalPeriod/4
	// A relay forgets a session that has not renewed with a cell for this long.
	forgetAfter = 3 * time.Second
	// A relay asks a site for the voters of at most this many cells at once.
	maxUnknownCells = 64
	// The second relay of a pair sends its digests halfway between the first's, give or take beatSlack,
	// so that voters hear each renewal sooner. Getting there costs one early digest, so it is done at
	// most once in beatRest.
	beatSlack = limits.RenewalPeriod / 10
	beatRest  = 2 * time.Second
)

// Relay gathers the renewals of a region's sites into one digest for each interested voter, and
// adds up the voters' answers for the sites. It passes sequence numbers on and never makes one up.
type Relay struct {
	network Network
	roster  group.Roster
	cells   map[group.ID]*relayedCell
	order   []*relayedCell
	flushAt time.Duration
	// second names the relay that keeps time with this one. earlyAt is when to flush ahead of flushAt,
	// if ever, and steadyUntil when that may next be decided.
	second               func() string
	earlyAt, steadyUntil time.Duration
	// owed holds each site's renewals that the next Advance answers, and owedTo those sites in order.
	owed   map[string]renewals
	owedTo []string
	// urgent is set while the next Advance must not wait for the digests' time.
	urgent bool
}

type relayedCell struct {
	id       group.ID
	sessions map[uint64]*relayed
	order    []*relayed
	unknown  bool
	rolls    rolls
}

type relayed struct {
	tally
	session, renewal uint64
	probe            bool
	seenAt           time.Duration
	// called is set while a call stands for the renewal in the digest being made.
	called bool
}

// due reports whether the session's renewal or probe goes into a digest now.
func (e *relayed) due(now time.Duration) bool { return now-e.seenAt <= repeatFor }

// NewRelay returns a relay, which costs nothing until a site uses it.
func NewRelay(network Network, roster group.Roster, second func() string) *Relay {
	return &Relay{
		network: network, roster: roster, second: second, earlyAt: Never,
		cells: map[group.ID]*relayedCell{}, owed: map[string]renewals{},
	}
}

// Receive takes a site's renewals or a voter's answer.
func (r *Relay) Receive(now time.Duration, from string, message *wire.RenewalMessage) {
	for _, voters := range message.Voters {
		if len(voters.Voters) > 0 {
			r.roster.Learn(group.ID(voters.Cell), voters.Voters, voters.MembersIndex)
		}
	}
	if ack := message.Ack; ack != nil && wellFormed(ack) {
		if cell := r.cells[group.ID(ack.Cell)]; cell != nil {
			for i, session := range ack.Sessions {
				if entry := cell.sessions[session]; entry != nil {
					entry.add(now, from, ack, listed(ack, i))
				}
			}
			for _, answer := range ack.Answers {
				cell.rolls.answered(now, from, ack, answer)
			}
		}
	}
	if owed := r.owed[from]; len(message.Renewals) > 0 {
		if len(owed) == 0 {
			r.owedTo = append(r.owedTo, from)
		}
		for _, renewal := range message.Renewals {
			owed.add(renewal)
			r.urgent = r.urgent || !renewal.Quiet || len(r.order) == 0
		}
		r.owed[from] = owed
	}
	if message.Beat && len(r.order) > 0 && now >= r.steadyUntil {
		if halfway := now + limits.RenewalPeriod/2; (r.flushAt - halfway).Abs() > beatSlack {
			r.earlyAt, r.steadyUntil, r.urgent = halfway, now+beatRest, true
		}
	}
}

// Owes reports whether Advance has work before the time that it last returned.
func (r *Relay) Owes() bool { return r.urgent }

// renew notes a site's renewals, and answers with what the voters said of the earlier ones.
func (r *Relay) renew(now time.Duration, site string, renewals renewals) {
	var answer wire.RenewalMessage
	asked := false
	for _, renewal := range renewals {
		var entries [blockCells]*relayed
		var known standings
		for id := range cellsOf(renewal) {
			cell := r.cell(id)
			entry := cell.entry(renewal.Session)
			if renewal.Sequence >= entry.renewal {
				entry.renewal, entry.probe, entry.seenAt = renewal.Sequence, renewal.Probed&bitOf(id) != 0, now
			}
			if cell.unknown && len(entry.votes) == 0 && len(answer.UnknownCells) < maxUnknownCells && !slices.Contains(answer.UnknownCells, uint64(id)) {
				answer.UnknownCells = append(answer.UnknownCells, uint64(id))
			}
			entries[id%blockCells] = entry
			known.add(id, entry.standing)
		}
		if renewal.Quiet {
			continue
		}
		asked = true
		brief := &wire.Brief{Session: renewal.Session, Block: renewal.Block, Known: known.hash()}
		for id := range cellsOf(renewal) {
			if entry := entries[id%blockCells]; brief.Known == renewal.Known && entry.routine(now) {
				confirmBriefly(brief, id, entry.sequence)
			} else if confirmation := entry.confirmation(now, renewal.Session, id); confirmation != nil {
				answer.Confirmations = append(answer.Confirmations, confirmation)
			}
		}
		if len(brief.Cells) > 0 {
			answer.Briefs = append(answer.Briefs, brief)
		}
	}
	if asked || len(answer.UnknownCells) > 0 {
		sendAnswer(r.network, site, &answer)
	}
}

func (r *Relay) cell(id group.ID) *relayedCell {
	cell := r.cells[id]
	if cell == nil {
		cell = &relayedCell{id: id, sessions: map[uint64]*relayed{}}
		r.cells[id], r.order = cell, append(r.order, cell)
	}
	return cell
}

func (c *relayedCell) entry(session uint64) *relayed {
	entry := c.sessions[session]
	if entry == nil {
		entry = &relayed{session: session}
		c.sessions[session], c.order = entry, append(c.order, entry)
	}
	return entry
}

// Advance answers the sites, sends the digests when they are due, and returns when to call it next.
func (r *Relay) Advance(now time.Duration) time.Duration {
	for _, site := range r.owedTo {
		r.renew(now, site, r.owed[site])
		delete(r.owed, site)
	}
	r.owedTo, r.urgent = r.owedTo[:0], false
	if len(r.order) > 0 && now >= min(r.flushAt, r.earlyAt) {
		r.flush(now)
	}
	if len(r.order) == 0 {
		return Never
	}
	return min(r.flushAt, r.earlyAt)
}

// flush sends the digests, and forgets the sessions that have gone silent.
func (r *Relay) flush(now time.Duration) {
	if r.flushAt = now + limits.RenewalPeriod; now >= r.earlyAt {
		r.earlyAt = Never
	}
	if second := r.second(); second != "" {
		r.network.ToNode(second, &wire.RenewalMessage{Beat: true})
	}
	r.order = slices.DeleteFunc(r.order, func(cell *relayedCell) bool {
		cell.order = slices.DeleteFunc(cell.order, func(entry *relayed) bool {
			if now-entry.seenAt > forgetAfter {
				delete(cell.sessions, entry.session)
			}
			return now-entry.seenAt > forgetAfter
		})
		calls, listed := cell.rolls.digest(now, cell.order)
		voters, index := r.roster.Voters(cell.id)
		cell.unknown = len(voters) == 0
		for _, site := range voters {
			sendDigest(r.network, site, cell.id, &wire.Digest{MembersIndex: index, Relayed: true}, listed, callsFor(now, site, calls))
		}
		if len(cell.order) == 0 {
			delete(r.cells, cell.id)
		}
		return len(cell.order) == 0
	})
}
