package gossip

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

// A batch names the hosts that its site has yet to list, since the disk that has them may be lost. A member keeps those of
// each run's last batch, and hands them back. Until the site says that it has them, its batches of any other run are partial.
// A node on a new disk is also partial until each usual member of its shard's first group has said that it keeps none.
//
// Host X joins while the cell has no majority, as version 7 of the outbox of run 1. X is cut off, and run 2 starts on a new
// disk, or on one that ends at version 6. It is handed X, and awaits it. A disk that has version 7 knows as much already, or
// knows that X has retired since, so it takes nothing.

// maxRuns bounds the runs of a site that a member or an outbox knows of. The oldest makes way.
const maxRuns = 16

// deposit is what a member keeps of one run of a site.
type deposit struct {
	*searchwire.Unlisted
	// made is the batch's time. The next hand-back is at due, and the one after it twice the wait later.
	made, due clock.Time
	wait      time.Duration
}

// unlisted returns nil if the list has every host. Returns that only wait for returnInterval do not count.
func (n *Node) unlisted() *searchwire.Unlisted {
	v := &n.site.inventory
	troubled := v.own.busy || v.own.backoff > 0
	if !troubled && v.own.onlyReturns() {
		return nil
	}
	var hosts []*hostwire.Listing
	for _, change := range sorted(v.own.pending) {
		if !change.Struck {
			hosts = append(hosts, &hostwire.Listing{Host: change.Host, Sender: change.Sender, Serial: change.Serial})
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	return &searchwire.Unlisted{Stamp: n.stamp(), Hosts: hosts}
}

// unlistedBytes bounds what a batch's unlisted hosts add to a message.
func (b *batch) unlistedBytes() int {
	const hostBytes = 32
	return hostBytes * len(b.unlisted.GetHosts())
}

func (n *Node) stamp() *searchwire.Stamp {
	return &searchwire.Stamp{Run: uint32(n.epoch), Version: n.site.inventory.outbox.version}
}

// keepUnlisted follows a member's adoption of a batch, and reports whether that may lack the hosts of another run.
func (n *Node) keepUnlisted(b *batch) (lacks bool) {
	deposits := n.deposits[b.site]
	if deposits == nil && b.unlisted == nil {
		return false
	}
	deposits = slices.DeleteFunc(deposits, func(d *deposit) bool { return d.Stamp.GetRun() == b.run && d.made < b.made })
	held := false
	for _, d := range deposits {
		if d.Stamp.GetRun() == b.run {
			held = true
		} else if d.made < b.made {
			lacks = true
			d.due = min(d.due, n.now)
		}
	}
	if b.unlisted != nil && !held {
		deposits = append(deposits, &deposit{Unlisted: b.unlisted, made: b.made, due: b.made.Add(handover.Covered), wait: firstRound})
	}
	n.setDeposits(b.site, deposits[max(len(deposits)-maxRuns, 0):])
	return lacks
}

func (n *Node) setDeposits(site string, deposits []*deposit) {
	if len(deposits) == 0 {
		delete(n.deposits, site)
		return
	}
	n.deposits[site] = deposits
}

// handBack follows each batch of the node's own. A stand-in that no longer gets a site's batches so learns that it can forget.
func (n *Node) handBack() {
	for _, site := range slices.Sorted(maps.Keys(n.deposits)) {
		if !n.layout.HasSite(site) {
			delete(n.deposits, site)
			continue
		}
		for _, d := range n.deposits[site] {
			if n.now >= d.due {
				d.due = n.now.Add(d.wait)
				d.wait = min(2*d.wait, longestRound)
				n.send(site, &searchwire.Message{Unlisted: d.Unlisted, Heartbeat: true})
			}
		}
	}
}

// onUnlisted takes hosts back. It says so only when they come again, once no batch that lacks them covers the site.
func (n *Node) onUnlisted(from string, unlisted *searchwire.Unlisted) {
	v, stamp := &n.site.inventory, unlisted.GetStamp()
	waits := func(host *hostwire.Listing) bool { return v.own.pending[host.Host] != nil }
	switch own := stamp.GetRun() == uint32(n.epoch); {
	case own && slices.ContainsFunc(unlisted.Hosts, waits):
	case !own && !v.outbox.knows(stamp):
		v.outbox.learn(stamp, n.now)
		n.takeBack(unlisted.Hosts)
	case n.now >= v.outbox.toldAt:
		n.send(from, &searchwire.Message{Settled: stamp, Heartbeat: true})
	}
}

func (n *Node) takeBack(unlisted []*hostwire.Listing) {
	s := &n.site
	hosts := s.awaited()
	for _, listing := range unlisted {
		order := orderOf(listing)
		last, retired := s.retired[listing.Host]
		// A retirement with a date was made to this run, and so after any word to an earlier one.
		gone := retired && (order.before(last.order) || last.born != clock.Never)
		change := s.inventory.own.pending[listing.Host]
		removed := order.before(orderOf(change))
		// The list may yet end a wait that only a roll or an old disk calls for.
		fromDisk := change.GetRevision() == rolled || s.inventory.outbox.recalled[change]
		if (hosts[listing.Host] == nil || fromDisk) && !gone && !removed {
			s.enrol(s.await(listing))
		}
	}
}

func (n *Node) onSettled(from string, stamp *searchwire.Stamp) {
	n.setDeposits(from, slices.DeleteFunc(n.deposits[from], func(d *deposit) bool {
		return d.Stamp.GetRun() == stamp.Run && d.Stamp.GetVersion() <= stamp.Version
	}))
}

// askMembers follows each batch.
func (n *Node) askMembers() {
	o := &n.site.inventory.outbox
	if !o.newDisk {
		return
	}
	left := slices.DeleteFunc(slices.Clone(n.layout.Own.Groups[0].Usual()), func(member string) bool { return o.emptied[member] })
	if len(left) == 0 {
		o.trustDisk()
	}
	for _, member := range left {
		n.send(member, &searchwire.Message{AnyUnlisted: true, Heartbeat: true})
	}
}

func (n *Node) onAnyUnlisted(from string, run uint32) {
	kept := false
	for _, d := range n.deposits[from] {
		if d.Stamp.GetRun() != run {
			kept = true
			d.due = min(d.due, n.now)
		}
	}
	if !kept {
		n.reply(from, &searchwire.Message{NoneUnlisted: true})
	}
}

// trustDisk ends the wait for the members, for later runs too.
func (o *outbox) trustDisk() {
	if o.newDisk {
		o.newDisk = false
		o.version++
	}
}

func (o *outbox) knows(stamp *searchwire.Stamp) bool {
	return slices.ContainsFunc(o.runs, func(known *searchwire.Stamp) bool {
		return known.Run == stamp.GetRun() && known.Version >= stamp.GetVersion()
	})
}

func (o *outbox) learn(stamp *searchwire.Stamp, now clock.Time) {
	o.toldAt = now.Add(handover.Covered)
	o.runs = slices.DeleteFunc(o.runs, func(known *searchwire.Stamp) bool { return known.Run == stamp.GetRun() })
	o.runs = append(o.runs, &searchwire.Stamp{Run: stamp.GetRun(), Version: stamp.GetVersion()})
	o.runs = o.runs[max(len(o.runs)-maxRuns, 0):]
	o.version++
}
