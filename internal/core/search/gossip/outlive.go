package gossip

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// A site that is retired flags nothing any more, but its hosts may be alive: on their way to another site, cut off from
// it, or reporting to a node that has not heard of its retirement. So the members that keep its roll await them as their
// own. Every answer is flagged for movingTime, since it may go by an earlier batch of theirs.
//
// The keepers may be lost with the site. If none answers, the members that stand in for them await the hosts of the site's
// bequest, or without one [Nameless].

// orphanedRoll is that of a site which has left, and of which the node has no copy.
type orphanedRoll struct {
	keepers []string
	since   clock.Time
	// hosts are awaited if no keeper answers.
	hosts []uint64
}

// due leaves the node's earlier batches time to expire while answers are still flagged.
func (o orphanedRoll) due() clock.Time { return o.since.Add(handover.Window) }

// outlive notes that a site has left the fleet. The layout must still have it.
func (n *Node) outlive(gone topology.Site) {
	n.shrunk = n.now
	s, adopted := &n.site, false
	for _, m := range n.members {
		for _, kept := range m.rolls[gone.Name] {
			adopted = true
			s.inherit(slices.Concat(kept.Heard, kept.Missing))
		}
		delete(m.rolls, gone.Name)
	}
	// The site may itself have inherited hosts since its last batch.
	will := n.peer(gone.Name).bequest
	if adopted && will.recent(n.now) {
		s.inherit(will.roll.Missing)
	}
	// A node that has just started may only be learning of a retirement that is long past.
	if adopted || gone.Awaited || s.recallUntil != clock.Never {
		return
	}
	group := n.layout.Own.Groups[0]
	if _, near := n.layout.Own.Position(gone.Name); near && slices.Contains(group.Candidates, n.layout.Self) {
		s.orphaned = append(s.orphaned, orphanedRoll{n.keepers(), n.now, will.hosts(n.now)})
	}
}

// inherit awaits the hosts of a site that has left.
func (s *site) inherit(hashes []uint64) {
	known := map[uint64]bool{}
	for _, h := range s.everyHost() {
		known[h.hash] = s.lists(h)
	}
	for _, hash := range hashes {
		if !known[hash] {
			s.absent[hash] = &host{hash: hash, arrival: s.change(), heard: clock.Never, hearsay: true}
		}
	}
}

// seekKeepers precedes each batch.
func (n *Node) seekKeepers() {
	n.site.orphaned = slices.DeleteFunc(n.site.orphaned, func(o orphanedRoll) bool {
		keepers := slices.DeleteFunc(slices.Clone(o.keepers), func(name string) bool { return !n.layout.HasSite(name) })
		if slices.ContainsFunc(keepers, func(name string) bool { return n.peer(name).heard > o.since }) {
			return true
		}
		if n.now < o.due() {
			for _, name := range keepers {
				n.send(name, &searchwire.Message{})
			}
			return false
		}
		if n.memberOf(n.layout.Own.Groups[0]) == nil {
			return true
		}
		if n.site.inherit(o.hosts); slices.Contains(o.hosts, Nameless) {
			n.AwaitNameless()
		}
		return true
	})
}

// hostsMoving reports whether those of a site that has left may be on their way to another.
func (n *Node) hostsMoving() bool { return n.now.Sub(n.shrunk) < movingTime }
