package relays

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
)

const (
	// datagramBytes bounds the items of a message. The transport has room for any header on top.
	datagramBytes = 1150
	// framingBytes is the tag and length of an item that is a message.
	framingBytes = 3
	flagBytes    = 1
)

// Network carries the datagrams of renewers and relays. It encodes a message before it returns.
type Network interface {
	ToVoter(site string, envelope *wire.Envelope)
	ToNode(site string, message *wire.RenewalMessage)
}

// row is one session's item in a digest, an acknowledgement or a roll.
type row struct {
	session, sequence uint64
	standing
	// weak marks an unproven renewal in a digest, and an echo in an acknowledgement.
	weak bool
	// slow says of an unproven renewal that its site does get answers, only late.
	slow bool
}

func (r row) size() int {
	return protowire.SizeFixed64() + protowire.SizeVarint(r.sequence) + flagBytes +
		protowire.SizeVarint(r.attachment) + protowire.SizeVarint(r.newest) + protowire.SizeVarint(r.barrier)
}

// datagram counts the items of a message in the making. Its send leaves that message empty.
type datagram struct {
	size int
	send func()
}

// reserve makes room for an item.
func (d *datagram) reserve(size int) {
	if d.size+size > datagramBytes {
		d.flush()
	}
	d.size += size
}

func (d *datagram) flush() {
	if d.size > 0 {
		d.send()
	}
	d.size = 0
}

// inDatagrams calls send for each run of items that fits in one datagram.
func inDatagrams[T interface{ SizeVT() int }](items []T, send func([]T)) {
	var run []T
	out := datagram{send: func() {
		send(run)
		run = nil
	}}
	for _, item := range items {
		out.reserve(item.SizeVT() + framingBytes)
		run = append(run, item)
	}
	out.flush()
}

// renewals holds one renewal for each session and block, so that a node that has fallen behind has less
// to do for each datagram, and catches up.
type renewals []*wire.Renewal

func (r *renewals) add(renewal *wire.Renewal) {
	// A site sends its renewals in this order, so they are mostly appended.
	i, found := slices.BinarySearchFunc(*r, renewal, func(a, b *wire.Renewal) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Block, b.Block))
	})
	if found {
		(*r)[i] = join((*r)[i], renewal)
	} else {
		*r = slices.Insert(*r, i, renewal)
	}
}

// join makes one renewal of two. They may come from two sites, a session's own and one where it is a
// guest, which need not follow the same cells or know the same of them.
func join(older, newer *wire.Renewal) *wire.Renewal {
	if older.Sequence > newer.Sequence {
		older, newer = newer, older
	}
	joined := &wire.Renewal{
		Session: newer.Session, Sequence: newer.Sequence, Block: newer.Block, Cells: newer.Cells,
		Unproven: newer.Unproven, Slow: newer.Slow, Known: newer.Known, Searching: newer.Searching,
	}
	onlyOlder := older.Cells &^ newer.Cells
	joined.Cells |= onlyOlder
	joined.Unproven |= older.Unproven & onlyOlder
	joined.Slow |= older.Slow & onlyOlder
	if older.Sequence == newer.Sequence {
		joined.Unproven &^= older.Cells &^ older.Unproven
		joined.Slow = (joined.Slow | older.Slow) & joined.Unproven
	}
	if older.Known != newer.Known {
		// No brief would do for both.
		joined.Known = 0
	}
	return joined
}

// sendRenewals sends renewals under a header, in as many datagrams as it takes. With none, that is a probe.
func sendRenewals(network Network, site string, header *wire.RenewalMessage, renewals []*wire.Renewal) {
	if len(renewals) == 0 {
		network.ToNode(site, header)
	}
	inDatagrams(renewals, func(some []*wire.Renewal) {
		header.Renewals = some
		network.ToNode(site, header)
	})
}

// sendAnswer sends an answer to renewals, in as many datagrams as it takes. One goes even when there
// is nothing to say, since a site leaves a silent relay.
func sendAnswer(network Network, site string, whole *wire.RenewalMessage) {
	part := &wire.RenewalMessage{
		FromRelay: true, Collected: whole.Collected, UnknownCells: whole.UnknownCells, WaitUs: whole.WaitUs,
		Stranded: whole.Stranded, Served: whole.Served, Starved: whole.Starved, StampUs: whole.StampUs, Urgent: whole.Urgent,
	}
	out := datagram{size: part.SizeVT(), send: func() {
		network.ToNode(site, part)
		part = &wire.RenewalMessage{FromRelay: true, Collected: whole.Collected, Urgent: whole.Urgent}
	}}
	for _, brief := range whole.Briefs {
		out.reserve(brief.SizeVT() + framingBytes)
		part.Briefs = append(part.Briefs, brief)
	}
	for _, confirmation := range whole.Confirmations {
		out.reserve(confirmation.SizeVT() + framingBytes)
		part.Confirmations = append(part.Confirmations, confirmation)
	}
	out.send()
}

// sendDigest sends renewals and calls to one voter, under the header that digest holds.
func sendDigest(network Network, site string, cell group.ID, digest *wire.Digest, listed []row, calls []*wire.RollCall) {
	out := datagram{send: func() {
		network.ToVoter(site, &wire.Envelope{Group: uint64(cell), Digest: digest})
		digest.Sessions, digest.Sequences, digest.Unproven, digest.Slow, digest.Calls = nil, nil, nil, nil, nil
	}}
	for _, call := range calls {
		out.reserve(call.SizeVT() + framingBytes)
		digest.Calls = append(digest.Calls, call)
	}
	for _, item := range listed {
		out.reserve(protowire.SizeFixed64() + protowire.SizeVarint(item.sequence) + 2*flagBytes)
		if item.slow {
			digest.Slow = append(digest.Slow, uint32(len(digest.Sessions)))
		}
		digest.Unproven = append(digest.Unproven, item.weak)
		digest.Sessions, digest.Sequences = append(digest.Sessions, item.session), append(digest.Sequences, item.sequence)
	}
	out.flush()
}

// acknowledger puts a voter's answers to one digest into datagrams.
type acknowledger struct {
	ack *wire.DigestAck
	datagram
}

func newAcknowledger(ack *wire.DigestAck, send func(*wire.DigestAck)) *acknowledger {
	return &acknowledger{ack, datagram{send: func() {
		send(ack)
		ack.Sessions, ack.Sequences, ack.Echoes, ack.Answers = nil, nil, nil, nil
		ack.Attachments, ack.Newest, ack.Barriers = nil, nil, nil
	}}}
}

func (a *acknowledger) list(item row) {
	a.reserve(item.size())
	ack := a.ack
	ack.Sessions, ack.Sequences = append(ack.Sessions, item.session), append(ack.Sequences, item.sequence)
	ack.Attachments, ack.Newest = append(ack.Attachments, item.attachment), append(ack.Newest, item.newest)
	ack.Barriers, ack.Echoes = append(ack.Barriers, item.barrier), append(ack.Echoes, item.weak)
}

func (a *acknowledger) answer(answer *wire.RollAnswer) {
	a.reserve(answer.SizeVT() + framingBytes)
	a.ack.Answers = append(a.ack.Answers, answer)
}
