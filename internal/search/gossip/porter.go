package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/search/clock"
	"example.com/kestrel/internal/search/groups"
	"example.com/kestrel/internal/search/handover"
	"example.com/kestrel/internal/search/searchwire"
)

const (
	// forwardInterval spaces the messages of an outbox. It exceeds patience, so a node that has not
	// acknowledged one message is suspect by the next, which then goes elsewhere.
	forwardInterval = 250 * time.Millisecond
	// resendDelay follows a receipt that leaves batches to send.
	resendDelay = 10 * time.Millisecond
)

// outbox holds batches until another node has acknowledged them. A site has one for its porter, and
// a porter one for each group. Sending a site's batches for all groups in one message, and a group's
// from many sites in another, takes a fifth of the messages that sites would send to members.
type outbox struct {
	parcels []parcel
	// next is the earliest time for the next message, which is numbered serial+1.
	next, sentAt clock.Time
	serial       uint32
}

type parcel struct {
	*batch
	// sent is the number of the first message that held the batch, or zero.
	sent uint32
}

// put adds a batch, unless a younger one of its site is waiting.
func (o *outbox) put(b *batch) {
	place := slices.IndexFunc(o.parcels, func(p parcel) bool { return p.site == b.site })
	if place < 0 {
		o.parcels = append(o.parcels, parcel{batch: b})
	} else if b.made > o.parcels[place].made {
		o.parcels[place] = parcel{batch: b}
	}
}

func (o *outbox) due() clock.Time {
	if len(o.parcels) == 0 {
		return clock.Forever
	}
	return o.next
}

// flush sends what is unacknowledged to one of some candidates, if the time has come.
func (n *Node) flush(o *outbox, group groups.ID, candidates []string, width int) {
	if n.now < o.due() {
		return
	}
	o.parcels = slices.DeleteFunc(o.parcels, func(p parcel) bool { return n.now.Sub(p.made) > handover.Covered })
	o.serial++
	offer := &searchwire.Offer{Group: uint32(group), Serial: o.serial}
	for i, bytes := 0, 0; i < len(o.parcels) && bytes < maxBatchBytes; i++ {
		p := &o.parcels[i]
		if p.sent == 0 {
			p.sent = o.serial
		}
		offer.Batches = append(offer.Batches, p.encode(n.now))
		bytes += len(p.encoded)
	}
	if len(offer.Batches) > 0 {
		o.sentAt = n.now
		o.next = n.ask(n.choose(candidates, width, nil), &searchwire.Message{Offer: offer}).Add(forwardInterval - patience)
		n.Counters.BatchesOffered += uint64(len(offer.Batches))
	}
}

func (n *Node) forwardingDue() clock.Time {
	due := clock.Forever
	for i := range n.forwarding {
		due = min(due, n.forwarding[i].due())
	}
	return due
}

func (n *Node) tickForwarding() {
	for i, group := range n.layout.Groups {
		n.flush(&n.forwarding[i], group.ID, group.Candidates, n.layout.Members)
	}
}

// onOffer takes batches as a member if the offer names a group, and otherwise as a porter.
func (n *Node) onOffer(at arrival, offer *searchwire.Offer) {
	receipt := &searchwire.Receipt{Group: offer.Group, Serial: offer.Serial, Accepted: at.base != clock.Never}
	if group := n.group(offer.Group); group != nil {
		m := n.join(group, true)
		n.adoptAll(m, at, offer.Batches)
		receipt.Sizes = []uint32{uint32(m.size)}
		receipt.Silent = n.appendSilent(nil, group)
	} else if offer.Group == 0 {
		for _, coded := range offer.Batches {
			if group := n.group(coded.Group); group != nil && receipt.Accepted && coded.Site == at.from {
				n.forwarding[group.Index].put(decodeBatch(coded, at.base))
			}
		}
		for i, group := range n.layout.Groups {
			receipt.Sizes = append(receipt.Sizes, uint32(n.asker.sizes[i]))
			receipt.Silent = n.appendSilent(receipt.Silent, group)
		}
	}
	n.reply(at.from, &searchwire.Message{Receipt: receipt})
}

func (n *Node) onReceipt(receipt *searchwire.Receipt) {
	o, sizes := &n.site.outbox, n.asker.sizes
	if group := n.group(receipt.Group); group != nil {
		o, sizes = &n.forwarding[group.Index], sizes[group.Index:][:1]
	} else if receipt.Group != 0 {
		return
	}
	n.verifySilent(receipt.Silent)
	if receipt.Accepted {
		o.parcels = slices.DeleteFunc(o.parcels, func(p parcel) bool { return p.sent != 0 && p.sent <= receipt.Serial })
	}
	// An offer is refused if it has no reading of the receiver's clock, which the receipt has
	// brought. And a site's batches may need more than one message.
	if receipt.Serial == o.serial && (!receipt.Accepted || o == &n.site.outbox) {
		o.next = n.now.Add(resendDelay)
	} else if receipt.Serial == o.serial {
		o.next = o.sentAt.Add(forwardInterval)
	}
	for i := 0; i < len(sizes) && len(sizes) == len(receipt.Sizes); i++ {
		sizes[i] = int(receipt.Sizes[i])
	}
}
