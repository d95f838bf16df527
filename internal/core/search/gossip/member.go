package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

const (
	// gossipInterval is the mean time between the exchanges that one member opens.
	gossipInterval = 200 * time.Millisecond
	// tenure is how long a node serves a shard after it was last needed.
	tenure = 15 * time.Second
	// settleTime is how long a new member takes to learn what the others know.
	settleTime = Interval + gossipInterval
	// maxBatchBytes bounds the batches of one message. The rest wait for the next.
	maxBatchBytes = 4 << 20
)

// member is a node's copy of one shard.
type member struct {
	shard *groups.Shard
	// batches has the youngest batch of each site of the shard, or nil, and sizes their rows in each group.
	batches []*batch
	sizes   []int
	// order has the places of the batches, as the last scan left them shuffled.
	order []int
	// rolls outlast the batches, for a site that restarts.
	rolls map[string]*uint64

	joined, lastExchange clock.Time
	// A member opens exchanges only while sites or askers use it, and keeps its batches while
	// anyone does. Otherwise members would keep each other in the shard for ever.
	activeUntil, keepUntil clock.Time
	nextRound              clock.Time
	round                  int
	load                   load
}

func shardName(shard *groups.Shard) *searchwire.Shard {
	return &searchwire.Shard{Index: uint32(shard.Index), Hash: shard.Hash}
}

// named returns the shard in the place that another node names. Their sites may differ.
func (n *Node) named(shard *searchwire.Shard) *groups.Shard {
	shards := n.layout.Shards(n.layout.Region)
	return shards[shard.GetIndex()%uint32(len(shards))]
}

// join returns the node's copy of a shard, which starts empty.
func (n *Node) join(shard *groups.Shard, active bool) *member {
	m := n.members[shard.Index]
	if m == nil {
		m = &member{joined: n.now, lastExchange: clock.Never, activeUntil: clock.Never, nextRound: n.now, rolls: map[string]*uint64{}}
		m.relayout(n.layout, shard)
		n.members[shard.Index] = m
	}
	m.keepUntil = n.now.Add(tenure)
	if active {
		m.activeUntil = m.keepUntil
	}
	return m
}

// Memberships is the number of groups that the node holds.
func (n *Node) Memberships() int {
	count := 0
	for _, m := range n.members {
		if m != nil {
			count += len(m.sizes)
		}
	}
	return count
}

func (m *member) relayout(layout *groups.Layout, shard *groups.Shard) {
	held := m.batches
	m.shard, m.batches, m.sizes = shard, make([]*batch, len(shard.Sites)), make([]int, len(layout.Groups))
	m.order = make([]int, len(shard.Sites))
	for i := range m.order {
		m.order[i] = i
	}
	for _, b := range held {
		if b != nil {
			m.adopt(layout, b)
		}
	}
}

// adopt keeps a batch if it is younger than the one held. Counters would not do: a site's starts
// again when its node does.
func (m *member) adopt(layout *groups.Layout, b *batch) bool {
	position, ok := m.shard.Position(b.site)
	if !ok || m.batches[position] != nil && b.made <= m.batches[position].made {
		return false
	}
	// The name that came with the batch would keep its whole message in memory.
	b.site = m.shard.Sites[position]
	b.file(layout)
	if m.put(position, b); b.roll != nil {
		m.rolls[b.site] = b.roll
	}
	return true
}

func (m *member) put(position int, b *batch) {
	m.count(m.batches[position], -1)
	m.batches[position] = b
	m.count(b, +1)
}

func (m *member) count(b *batch, sign int) {
	if b != nil {
		for i, rows := range b.filed {
			m.sizes[i%len(m.sizes)] += sign * rows.Len()
		}
	}
}

func (m *member) settled(now clock.Time) bool {
	return now.Sub(m.joined) > settleTime && now.Sub(m.lastExchange) < 3*gossipInterval
}

func (n *Node) adoptAll(m *member, at arrival, batches ...*searchwire.Batch) {
	for _, coded := range batches {
		if b := decodeBatch(coded, at.base); n.now.Sub(b.made) < handover.Window && m.adopt(n.layout, b) {
			if b.site != at.from {
				n.share(b, at.from)
			}
			n.Counters.BatchesAdopted++
		}
	}
}

// share notes that another node has a batch, or soon will.
func (n *Node) share(b *batch, with string) {
	if b.sharedUntil = n.now.Add(gossipInterval/2 + n.forbearance()); !slices.Contains(b.shared, with) {
		b.shared = append(b.shared, with)
	}
}

func (n *Node) onOffer(at arrival, offer *searchwire.Offer) {
	shard := n.layout.ShardOf(at.from)
	if offer.Batch.GetSite() != at.from {
		return
	}
	m := n.join(shard, true)
	n.adoptAll(m, at, offer.Batch)
	if accepted := at.base != clock.Never; offer.WantsReceipt || !accepted {
		n.reply(at.from, &searchwire.Message{YourRoll: m.rolls[at.from], Receipt: &searchwire.Receipt{Tag: offer.Batch.Tag, Accepted: accepted}})
	}
}

func (n *Node) membersDue() clock.Time {
	due := clock.Forever
	for _, m := range n.members {
		if m != nil && m.activeUntil > n.now {
			due = min(due, m.nextRound)
		} else if m != nil {
			due = min(due, max(m.nextRound, m.keepUntil))
		}
	}
	return due
}

func (n *Node) tickMembers() {
	for index, m := range n.members {
		if m == nil || n.now < m.nextRound {
			continue
		}
		if n.now >= m.keepUntil {
			n.members[index] = nil
			continue
		}
		// Exchanges that overlap carry the same batches twice, so members must not keep in step.
		m.nextRound = n.now.Add(gossipInterval*3/4 + gossipWaits*n.excess() + time.Duration(n.random.Int64N(int64(gossipInterval/2))))
		for position, b := range m.batches {
			if b != nil && n.now.Sub(b.made) > handover.Window {
				m.put(position, nil)
			}
		}
		if m.activeUntil > n.now {
			n.openExchange(m)
		}
	}
}

// openExchange gossips with the shard's usual members in turn. Members beyond them,
// which load or suspicion has drawn in, so stay one exchange behind however many they are.
func (n *Node) openExchange(m *member) {
	others := slices.DeleteFunc(n.team(m.shard.Candidates, n.layout.Members, nil), func(name string) bool {
		return name == n.layout.Self
	})
	if len(others) == 0 {
		m.lastExchange = n.now
		return
	}
	m.round++
	n.ask(others[m.round%len(others)], &searchwire.Message{Gossip: n.digest(m)})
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
	return &searchwire.Gossip{Shard: shardName(m.shard), Digest: digest}
}

func (n *Node) onGossip(at arrival, gossip *searchwire.Gossip, isReply bool) {
	m := n.join(n.named(gossip.Shard), false)
	n.adoptAll(m, at, gossip.Batches...)
	if len(gossip.Digest) == 0 {
		return
	}
	next := &searchwire.Gossip{Shard: gossip.Shard}
	if isReply {
		m.lastExchange = n.now
	} else {
		next = n.digest(m)
	}
	next.Batches = n.lacking(m, at.from, gossip)
	if !isReply || len(next.Batches) > 0 {
		n.reply(at.from, &searchwire.Message{YourRoll: m.rolls[at.from], Gossip: next})
	}
}

// lacking returns the batches that are younger than those in a digest. A digest of another roster
// says nothing, so its sender is given them all.
func (n *Node) lacking(m *member, to string, gossip *searchwire.Gossip) []*searchwire.Batch {
	sameRoster := gossip.Shard.GetHash() == m.shard.Hash && len(gossip.Digest) == 2*len(m.batches)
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
		n.share(b, to)
		batches = append(batches, b.encode(n.now))
		bytes += len(b.encoded)
	}
	return batches
}
