package liveness

import (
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
)

// Relay gathers the renewals of a region's sites into one digest for each interested voter, and
// adds up the voters' answers for the sites. It passes sequence numbers on and never makes one up.
type Relay struct {
	network Network
	roster  group.Roster
	cells   map[group.ID]*relayedCell
	order   []*relayedCell
	flushAt time.Duration
}

type relayedCell struct {
	id       group.ID
	sessions map[uint64]*relayed
	order    []*relayed
	unknown  bool
}

type relayed struct {
	tally
	session, renewal uint64
	probe            bool
	seenAt           time.Duration
}

// NewRelay returns a relay, which costs nothing until a site uses it.
func NewRelay(network Network, roster group.Roster) *Relay {
	return &Relay{network: network, roster: roster, cells: map[group.ID]*relayedCell{}}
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
					entry.add(now, from, ack, i)
				}
			}
		}
	}
	if len(message.Renewals) > 0 {
		r.renew(now, from, message.Renewals)
	}
}

// renew notes a site's renewals, and answers with what the voters said of the earlier ones.
func (r *Relay) renew(now time.Duration, site string, renewals []*wire.Renewal) {
	var confirmations []*wire.Confirmation
	var unknown []uint64
	for _, renewal := range renewals {
		for i, id := range slices.Concat(renewal.Cells, renewal.ProbedCells) {
			cell := r.cell(group.ID(id))
			entry := cell.entry(renewal.Session)
			if renewal.Sequence >= entry.renewal {
				entry.renewal, entry.probe, entry.seenAt = renewal.Sequence, i >= len(renewal.Cells), now
			}
			if confirmation := entry.confirmation(now, renewal.Session, cell.id); confirmation != nil {
				confirmations = append(confirmations, confirmation)
			} else if cell.unknown {
				unknown = append(unknown, id)
			}
		}
	}
	inDatagrams(confirmations, func(some []*wire.Confirmation) {
		r.network.ToNode(site, &wire.RenewalMessage{FromRelay: true, Confirmations: some})
	})
	if len(confirmations) == 0 || len(unknown) > 0 {
		r.network.ToNode(site, &wire.RenewalMessage{FromRelay: true, UnknownCells: unknown})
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

// Advance sends the digests when they are due, and returns when to call it next.
func (r *Relay) Advance(now time.Duration) time.Duration {
	if len(r.order) == 0 {
		return Never
	}
	if now < r.flushAt {
		return r.flushAt
	}
	r.flushAt = now + limits.RenewalPeriod
	r.order = slices.DeleteFunc(r.order, func(cell *relayedCell) bool {
		digest := &wire.Digest{Relayed: true}
		cell.order = slices.DeleteFunc(cell.order, func(entry *relayed) bool {
			if now-entry.seenAt > forgetAfter {
				delete(cell.sessions, entry.session)
				return true
			}
			if now-entry.seenAt <= repeatFor {
				sequence := entry.renewal
				if entry.probe {
					sequence = 0
				}
				digest.Sessions, digest.Sequences = append(digest.Sessions, entry.session), append(digest.Sequences, sequence)
			}
			return false
		})
		cell.unknown = !sendDigest(r.network, r.roster, cell.id, digest)
		if len(cell.order) == 0 {
			delete(r.cells, cell.id)
		}
		return len(cell.order) == 0
	})
	return r.flushAt
}
