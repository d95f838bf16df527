package relays

import (
	"slices"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
)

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
	votes []vote
	// A majority has vouched for sequence, and has answered echo in one way or the other.
	sequence, echo, goneAt uint64
}

type vote struct {
	site                             string
	view, attachment, sequence, echo uint64
}

// wellFormed reports whether an acknowledgement's lists run in parallel.
func wellFormed(ack *wire.DigestAck) bool {
	n := len(ack.Sessions)
	return ack.Quorum > 0 && len(ack.Sequences) == n && len(ack.Echoes) == n &&
		len(ack.Attachments) == n && len(ack.Newest) == n && len(ack.Barriers) == n
}

// listed is item i of an acknowledgement's lists.
func listed(ack *wire.DigestAck, i int) row {
	return row{session: ack.Sessions[i], sequence: ack.Sequences[i], standing: standing{ack.Attachments[i], ack.Newest[i], ack.Barriers[i]}, weak: ack.Echoes[i]}
}

// add takes one item of a voter's acknowledgement.
func (t *tally) add(site string, ack *wire.DigestAck, item row) {
	attachment, sequence := item.attachment, item.sequence
	if t.merge(item.standing) {
		t.sequence = 0
	}
	if attachment == t.attachment && sequence <= t.sequence {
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
	own.echo = max(own.echo, sequence)
	if item.weak {
		t.echo = t.highest(t.echo, ack.Quorum, func(v vote) uint64 { return v.echo })
		return
	}
	if own.view != ack.View || own.attachment != attachment {
		own.view, own.attachment, own.sequence = ack.View, attachment, 0
	}
	own.sequence = max(own.sequence, sequence)
	t.sequence = t.highest(t.sequence, ack.Quorum, func(v vote) uint64 {
		if v.view != ack.View || v.attachment != t.attachment {
			return 0
		}
		return v.sequence
	})
	if t.sequence < sequence {
		t.echo = t.highest(t.echo, ack.Quorum, func(v vote) uint64 { return v.echo })
	}
}

// highest returns the highest number that a quorum of the votes has reached, if that is above the floor.
func (t *tally) highest(floor uint64, quorum uint32, reached func(vote) uint64) uint64 {
	for _, candidate := range t.votes {
		if number := reached(candidate); number > floor && t.count(func(v vote) bool { return reached(v) >= number }) >= int(quorum) {
			floor = number
		}
	}
	return floor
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
func (t *tally) routine() bool {
	return t.sequence > 0 && t.goneAt < t.attachment && t.echo <= t.sequence
}

// confirmation is nil while there is nothing to say.
func (t *tally) confirmation(session uint64, cell group.ID) *wire.Confirmation {
	if len(t.votes) == 0 {
		return nil
	}
	confirmation := &wire.Confirmation{
		Session: session, Cell: uint64(cell), Attachment: t.attachment, Sequence: t.sequence,
		Newest: t.newest, Barrier: t.barrier,
	}
	if t.echo > t.sequence {
		confirmation.Echo = t.echo
	}
	if t.goneAt >= t.attachment {
		confirmation.GoneAt = t.goneAt
	}
	return confirmation
}
