package liveness

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A renewal rides in every digest for this long, so one lost digest loses nothing.
	repeatFor = 2*limits.RenewalPeriod + limits.RenewalPeriod/4
	// A relay forgets a session that has not renewed with a cell for this long.
	forgetAfter = 3 * time.Second
	// A relay asks a site for the voters of at most this many cells at once.
	maxUnknownCells = 64
)

// Relay gathers the renewals of a region's sites into one digest for each interested voter, and
// adds up the voters' answers for the sites. It passes sequence numbers on and never makes one up.
type Relay struct {
	network Network
	roster  group.Roster
	cells   map[group.ID]*relayedCell
	order   []*relayedCell
	flushAt time.Duration
	// owed holds each site's renewals that the next Advance answers, and owedTo those sites in order.
	owed   map[string][]*wire.Renewal
	owedTo []string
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
func NewRelay(network Network, roster group.Roster) *Relay {
	return &Relay{network: network, roster: roster, cells: map[group.ID]*relayedCell{}, owed: map[string][]*wire.Renewal{}}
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
	for _, renewal := range message.Renewals {
		r.owe(from, renewal)
	}
}

// owe keeps only the newest renewal of a session and block, so that a relay that has fallen behind
// has less to do for each datagram, and catches up.
func (r *Relay) owe(site string, renewal *wire.Renewal) {
	owed := r.owed[site]
	if len(owed) == 0 {
		r.owedTo = append(r.owedTo, site)
	}
	// A site sends its renewals in this order, so they are mostly appended.
	i, found := slices.BinarySearchFunc(owed, renewal, func(a, b *wire.Renewal) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Block, b.Block))
	})
	if !found {
		r.owed[site] = slices.Insert(owed, i, renewal)
	} else if renewal.Sequence >= owed[i].Sequence {
		owed[i] = renewal
	}
}

// Owes reports whether a site waits for Advance to answer it.
func (r *Relay) Owes() bool { return len(r.owedTo) > 0 }

// renew notes a site's renewals, and answers with what the voters said of the earlier ones.
func (r *Relay) renew(now time.Duration, site string, renewals []*wire.Renewal) {
	var confirmations []*wire.Confirmation
	var briefs []*wire.Brief
	var unknown []uint64
	for _, renewal := range renewals {
		var entries [blockCells]*relayed
		var known standings
		for id := range cellsOf(renewal) {
			cell := r.cell(id)
			entry := cell.entry(renewal.Session)
			if renewal.Sequence >= entry.renewal {
				entry.renewal, entry.probe, entry.seenAt = renewal.Sequence, renewal.Probed&bitOf(id) != 0, now
			}
			if cell.unknown && len(entry.votes) == 0 && len(unknown) < maxUnknownCells {
				unknown = append(unknown, uint64(id))
			}
			entries[id%blockCells] = entry
			known.add(id, entry.standing)
		}
		brief := &wire.Brief{Session: renewal.Session, Block: renewal.Block, Known: known.hash()}
		for id := range cellsOf(renewal) {
			if entry := entries[id%blockCells]; brief.Known == renewal.Known && entry.routine(now) {
				confirmBriefly(brief, id, entry.sequence)
			} else if confirmation := entry.confirmation(now, renewal.Session, id); confirmation != nil {
				confirmations = append(confirmations, confirmation)
			}
		}
		if len(brief.Cells) > 0 {
			briefs = append(briefs, brief)
		}
	}
	// Something goes back even when there is nothing to say, since a site leaves a silent relay.
	reply := &wire.RenewalMessage{FromRelay: true, UnknownCells: unknown}
	out := datagram{size: reply.SizeVT(), send: func() {
		r.network.ToNode(site, reply)
		reply = &wire.RenewalMessage{FromRelay: true}
	}}
	for _, brief := range briefs {
		out.reserve(brief.SizeVT() + framingBytes)
		reply.Briefs = append(reply.Briefs, brief)
	}
	for _, confirmation := range confirmations {
		out.reserve(confirmation.SizeVT() + framingBytes)
		reply.Confirmations = append(reply.Confirmations, confirmation)
	}
	out.send()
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
	r.owedTo = r.owedTo[:0]
	if len(r.order) == 0 {
		return Never
	}
	if now < r.flushAt {
		return r.flushAt
	}
	r.flushAt = now + limits.RenewalPeriod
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
	return r.flushAt
}
