package liveness

import (
	"slices"
	"time"

	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/wire"
)

const (
	// Answers to probes add up to a majority if they are no older than this.
	probeWindow = 700 * time.Millisecond
	// These keep a digest, its acknowledgement and every other message within one datagram.
	sessionsPerDigest = 36
	datagramBytes     = 1150
)

// Network carries the datagrams of renewers and relays. It encodes a message before it returns.
type Network interface {
	ToVoter(site string, envelope *wire.Envelope)
	ToNode(site string, message *wire.RenewalMessage)
}

// tally adds up what the voters of one cell say of one session.
type tally struct {
	votes                                         []vote
	attachment, sequence, newest, barrier, goneAt uint64
	reachableUntil                                time.Duration
}

type vote struct {
	site                       string
	view, attachment, sequence uint64
	answeredUntil              time.Duration
}

// wellFormed reports whether an acknowledgement's lists run in parallel.
func wellFormed(ack *wire.DigestAck) bool {
	n := len(ack.Sessions)
	return ack.Quorum > 0 && len(ack.Sequences) == n && len(ack.Attachments) == n && len(ack.Newest) == n && len(ack.Barriers) == n
}

// add takes item i of a voter's acknowledgement.
func (t *tally) add(now time.Duration, site string, ack *wire.DigestAck, i int) {
	at := slices.IndexFunc(t.votes, func(v vote) bool { return v.site == site })
	if at < 0 {
		at, t.votes = len(t.votes), append(t.votes, vote{site: site})
	}
	own, attachment, sequence := &t.votes[at], ack.Attachments[i], ack.Sequences[i]
	if attachment > t.attachment {
		t.attachment, t.sequence, t.newest, t.barrier = attachment, 0, 0, 0
	}
	if attachment == t.attachment {
		t.newest, t.barrier = max(t.newest, ack.Newest[i]), max(t.barrier, ack.Barriers[i])
	}
	if attachment == 0 {
		t.goneAt = max(t.goneAt, ack.Applied)
	}
	if sequence == 0 {
		own.answeredUntil = now + probeWindow
		if t.count(func(v vote) bool { return v.answeredUntil > now }) >= int(ack.Quorum) {
			t.reachableUntil = now + probeWindow/2
		}
		return
	}
	if own.view != ack.View || own.attachment != attachment {
		own.view, own.attachment, own.sequence = ack.View, attachment, 0
	}
	own.sequence = max(own.sequence, sequence)
	for _, candidate := range t.votes {
		if candidate.sequence > t.sequence && int(ack.Quorum) <= t.count(func(v vote) bool {
			return v.view == ack.View && v.attachment == t.attachment && v.sequence >= candidate.sequence
		}) {
			t.sequence = candidate.sequence
		}
	}
}

func (t *tally) count(matches func(vote) bool) int {
	n := 0
	for _, v := range t.votes {
		if matches(v) {
			n++
		}
	}
	return n
}

// confirmation is nil while there is nothing to say.
func (t *tally) confirmation(now time.Duration, session uint64, cell group.ID) *wire.Confirmation {
	if len(t.votes) == 0 {
		return nil
	}
	confirmation := &wire.Confirmation{
		Session: session, Cell: uint64(cell), Attachment: t.attachment, Sequence: t.sequence,
		Newest: t.newest, Barrier: t.barrier, Reachable: now < t.reachableUntil,
	}
	if t.goneAt >= t.attachment {
		confirmation.GoneAt = t.goneAt
	}
	return confirmation
}

// sendDigest sends renewals to every voter of a cell, and reports whether the voters are known.
func sendDigest(network Network, roster group.Roster, cell group.ID, digest *wire.Digest) bool {
	voters, index := roster.Voters(cell)
	for start := 0; start < len(digest.Sessions); start += sessionsPerDigest {
		end := min(start+sessionsPerDigest, len(digest.Sessions))
		envelope := &wire.Envelope{Group: uint64(cell), Digest: &wire.Digest{
			MembersIndex: index, Relayed: digest.Relayed, Sessions: digest.Sessions[start:end], Sequences: digest.Sequences[start:end],
		}}
		for _, site := range voters {
			network.ToVoter(site, envelope)
		}
	}
	return len(voters) > 0
}

// inDatagrams calls send for each run of items that fits in one datagram.
func inDatagrams[T interface{ SizeVT() int }](items []T, send func([]T)) {
	start, size := 0, 0
	for i, item := range items {
		const framing = 3
		itemSize := item.SizeVT() + framing
		if size += itemSize; size > datagramBytes && i > start {
			send(items[start:i])
			start, size = i, itemSize
		}
	}
	if start < len(items) {
		send(items[start:])
	}
}
