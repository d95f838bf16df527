package gossip

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// porter hands the parts of one shard's batches to their groups. It never reads them.
type porter struct {
	shard *groups.Shard
	// waiting has the last batch of each site for as long as it covers the site, in order of arrival.
	waiting []numbered
	count   uint64
	// feeds has one entry for each group.
	feeds        []feed
	nextDelivery clock.Time
}

type numbered struct {
	*batch
	number uint64
}

// feed says which member a group's parts go to, and the number of the last that it was sent.
type feed struct {
	to   string
	sent uint64
}

func (n *Node) porterOf(shard *groups.Shard) *porter {
	for _, p := range n.porters {
		if p.shard == shard {
			return p
		}
	}
	return nil
}

func (n *Node) onOffer(at arrival, offer *searchwire.Offer) {
	if offer.Batch.GetSite() != at.from {
		return
	}
	accepted := at.base != clock.Never
	if offer.WantsReceipt || !accepted {
		n.reply(at.from, &searchwire.Message{Receipt: &searchwire.Receipt{Tag: offer.Batch.Tag, Accepted: accepted}})
	}
	// A site that cuts its groups elsewhere goes uncovered until the two agree.
	shard := n.layout.ShardOf(at.from)
	if !accepted || offer.Grid != shard.Grid || len(offer.Batch.Parts) != len(shard.Groups) {
		return
	}
	p := n.porterOf(shard)
	if p == nil {
		p = &porter{shard: shard, feeds: make([]feed, len(shard.Groups)), nextDelivery: n.now}
		n.porters = append(n.porters, p)
	}
	b := decodeBatch(offer.Batch, at.base)
	// A site that has not heard of a retirement does not know if it is the heir.
	b.partial = b.partial || n.doubled(b.site) || !at.agrees
	if i := slices.IndexFunc(p.waiting, func(held numbered) bool { return held.site == b.site }); i >= 0 {
		if p.waiting[i].made >= b.made {
			return
		}
		p.waiting = slices.Delete(p.waiting, i, i+1)
	}
	held := 0
	for _, other := range p.waiting {
		held += other.bytes()
	}
	if !n.fits(held, b.bytes(), len(shard.Sites)) {
		b.partial, b.parts = true, make([][]byte, len(b.parts))
	}
	p.count++
	p.waiting = append(p.waiting, numbered{b, p.count})
	n.Counters.BatchesCarried++
}

func (n *Node) portersDue() clock.Time {
	due := clock.Forever
	for _, p := range n.porters {
		due = min(due, p.nextDelivery)
	}
	return due
}

func (n *Node) tickPorters() {
	n.porters = slices.DeleteFunc(n.porters, func(p *porter) bool {
		if n.now < p.nextDelivery {
			return false
		}
		p.nextDelivery = n.now.Add(deliveryInterval)
		p.waiting = slices.DeleteFunc(p.waiting, func(b numbered) bool { return n.now.Sub(b.made) > handover.Covered })
		for _, group := range p.shard.Groups {
			n.deliver(p, group)
		}
		return len(p.waiting) == 0
	})
}

// deliver sends one member of a group the parts that it has not had. A porter that reaches none
// serves the group itself.
func (n *Node) deliver(p *porter, group *groups.Group) {
	f := &p.feeds[group.Index]
	team := n.team(group.Candidates, group.Size, nil)
	to := cmp.Or(n.favourite(team), n.layout.Self)
	if to != f.to {
		*f = feed{to: to}
	}
	member := n.peer(to)
	if to != n.layout.Self && n.now.Sub(member.heard) > readingLife {
		// Asking the whole team finds out in one round if all are down.
		for _, name := range team {
			if name != n.layout.Self {
				n.ask(name, &searchwire.Message{})
			}
		}
		return
	}
	delivery := &searchwire.Delivery{Group: groupName(group), PassOn: true, WantsReceipt: true}
	bytes := 0
	for _, b := range p.waiting {
		if b.number > f.sent && bytes < maxBatchBytes {
			coded := b.encodePart(n.now, group.Index)
			delivery.Batches = append(delivery.Batches, coded)
			f.sent, bytes = b.number, bytes+len(b.parts[group.Index])+b.unlistedBytes()
		}
	}
	// If no receipt comes, another member is sent them all.
	if len(delivery.Batches) > 0 {
		n.ask(to, &searchwire.Message{Delivery: delivery})
	}
}

// onUndated starts again with a member that could not date a delivery, since it has restarted.
func (n *Node) onUndated(from string) {
	for _, p := range n.porters {
		for i := range p.feeds {
			if p.feeds[i].to == from {
				p.feeds[i].sent = 0
			}
		}
	}
}
