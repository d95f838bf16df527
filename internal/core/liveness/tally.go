package liveness

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// Answers to probes add up to a majority if they are no older than this.
const probeWindow = 700 * time.Millisecond

// standing is what a cell's log says of a session. It seldom changes.
type standing struct{ attachment, newest, barrier uint64 }

// merge takes in what is later in another standing, and reports whether that is a new attachment.
func (s *standing) merge(other standing) bool {
	isNew := other.attachment > s.attachment
	if isNew {
		*s = other
	} else if other.attachment == s.attachment {
		s.newest, s.barrier = max(s.newest, other.newest), max(s.barrier, other.barrier)
	}
	return isNew
}

// tally adds up what the voters of one cell say of one session.
type tally struct {
	standing
	votes            []vote
	sequence, goneAt uint64
	reachableUntil   time.Duration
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

// listed is item i of an acknowledgement's lists.
func listed(ack *wire.DigestAck, i int) row {
	return row{ack.Sessions[i], ack.Sequences[i], standing{ack.Attachments[i], ack.Newest[i], ack.Barriers[i]}}
}

// add takes one item of a voter's acknowledgement.
func (t *tally) add(now time.Duration, site string, ack *wire.DigestAck, item row) {
	attachment, sequence := item.attachment, item.sequence
	if t.merge(item.standing) {
		t.sequence = 0
	}
	if attachment == t.attachment && 0 < sequence && sequence <= t.sequence {
		// A majority has said as much already, so this is as good as lost.
		return
	}
	at := slices.IndexFunc(t.votes, func(v vote) bool { return v.site == site })
	if at < 0 {
		at, t.votes = len(t.votes), append(t.votes, vote{site: site})
	}
	own := &t.votes[at]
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

// routine reports whether the confirmation holds nothing but a standing and a sequence.
func (t *tally) routine(now time.Duration) bool {
	return t.sequence > 0 && t.goneAt < t.attachment && now >= t.reachableUntil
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
