package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

// A group's members gossip in two ways. One that has news from a porter pushes it to the others at
// once. And each in turn exchanges digests with another, which repairs losses and feeds the members
// that load or suspicion has drawn in.

// maxBatchBytes bounds the batches of one message. The rest wait for the next.
const maxBatchBytes = 4 << 20

func (n *Node) onDelivery(at arrival, delivery *searchwire.Delivery) {
	undated := at.base == clock.Never
	if undated || delivery.WantsReceipt {
		n.reply(at.from, &searchwire.Message{Undated: undated})
	}
	group := n.named(delivery.Group)
	if group == nil || undated {
		return
	}
	m := n.join(group, delivery.PassOn)
	m.lastDelivery = n.now
	news := n.adoptAll(m, at, delivery.Batches)
	if !delivery.PassOn {
		n.share(news, at.from)
		return
	}
	if len(news) == 0 {
		return
	}
	rumour := &searchwire.Delivery{Group: delivery.Group}
	for _, b := range news {
		rumour.Batches = append(rumour.Batches, b.encode(n.now, b.parts))
	}
	for _, fellow := range n.fellows(m) {
		n.share(news, fellow)
		n.send(fellow, &searchwire.Message{Delivery: rumour})
	}
}

// fellows are the group's other usual members, or their stand-ins.
func (n *Node) fellows(m *member) []string {
	return slices.DeleteFunc(n.team(m.group.Candidates, m.group.Size, nil), func(name string) bool { return name == n.layout.Self })
}

// share notes that another node has some batches, or soon will.
func (n *Node) share(batches []*batch, with string) {
	until := n.now.Add(gossipInterval/2 + n.forbearance())
	for _, b := range batches {
		if b.sharedUntil = until; !slices.Contains(b.shared, with) {
			b.shared = append(b.shared, with)
		}
	}
}

// untilNextExchange is partly random: exchanges that overlap carry the same batches twice.
func (n *Node) untilNextExchange(m *member) time.Duration {
	interval := gossipInterval
	if m.fed(n.now) && n.now.Sub(m.joined) > settleTime {
		interval = repairInterval
	}
	return interval*3/4 + gossipWaits*n.excess() + time.Duration(n.random.Int64N(int64(interval/2)))
}

// openExchange gossips with the group's usual members in turn. Members beyond them so stay one
// exchange behind however many they are.
func (n *Node) openExchange(m *member) {
	others := n.fellows(m)
	if len(others) == 0 {
		m.lastExchange = n.now
		return
	}
	m.exchanges++
	n.ask(others[m.exchanges%len(others)], &searchwire.Message{Gossip: n.digest(m)})
}

func (n *Node) digest(m *member) *searchwire.Gossip {
	digest := make([]byte, 0, 2*len(m.batches))
	for _, b := range m.batches {
		if b == nil {
			digest = append(digest, 0, ageNoneHeld)
		} else {
			digest = append(digest, b.tag, encodeAge(b.made, n.now))
		}
	}
	return &searchwire.Gossip{Group: groupName(m.group), Digest: digest}
}

func (n *Node) onGossip(at arrival, gossip *searchwire.Gossip, isReply bool) {
	group := n.named(gossip.Group)
	if group == nil {
		if !isReply {
			n.reply(at.from, &searchwire.Message{})
		}
		return
	}
	m := n.join(group, false)
	n.share(n.adoptAll(m, at, gossip.Batches), at.from)
	if len(gossip.Digest) == 0 {
		return
	}
	next := &searchwire.Gossip{Group: gossip.Group}
	if isReply {
		m.lastExchange = n.now
	} else {
		next = n.digest(m)
	}
	next.Batches = n.lacking(m, at.from, gossip)
	if !isReply || len(next.Batches) > 0 {
		n.reply(at.from, &searchwire.Message{Gossip: next})
	}
}

// lacking returns the batches that are younger than those in a digest. A digest of another roster
// says nothing, so its sender is given them all.
func (n *Node) lacking(m *member, to string, gossip *searchwire.Gossip) []*searchwire.Batch {
	sameRoster := gossip.Group.GetRoster() == m.group.Shard.Roster && len(gossip.Digest) == 2*len(m.batches)
	var batches []*searchwire.Batch
	start, bytes := n.random.IntN(len(m.batches)), 0
	for i := 0; i < len(m.batches) && bytes < maxBatchBytes; i++ {
		position := (start + i) % len(m.batches)
		b := m.batches[position]
		// A digest that has waited does not show the batches that are on their way to its sender.
		if b == nil || n.now < b.sharedUntil && slices.Contains(b.shared, to) {
			continue
		}
		if sameRoster {
			tag, age := gossip.Digest[2*position], gossip.Digest[2*position+1]
			if age != ageNoneHeld && (tag == b.tag || age <= encodeAge(b.made, n.now)) {
				continue
			}
		}
		n.share(m.batches[position:position+1], to)
		batches = append(batches, b.encode(n.now, b.parts))
		bytes += len(b.parts[0]) + b.unlistedBytes()
	}
	return batches
}
