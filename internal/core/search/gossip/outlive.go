package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
)

// A site that is retired flags nothing any more, but its hosts may be alive: on their way to another site, cut off from
// it, or reporting to a node that has not heard of its retirement. So the members that keep its roll await them as their
// own. Every answer is flagged for movingTime, since it may go by an earlier batch of theirs.

// outlive notes that a site has left the fleet.
func (n *Node) outlive(gone string) {
	n.shrunk = n.now
	s := &n.site
	known := map[uint64]bool{}
	for _, h := range s.everyHost() {
		known[h.hash] = s.lists(h)
	}
	for _, m := range n.members {
		for _, kept := range m.rolls[gone] {
			for _, hash := range slices.Concat(kept.Heard, kept.Missing) {
				if !known[hash] {
					s.absent[hash] = &host{hash: hash, arrival: s.change(), heard: clock.Never, hearsay: true}
				}
			}
		}
		delete(m.rolls, gone)
	}
}

// hostsMoving reports whether those of a site that has left may be on their way to another.
func (n *Node) hostsMoving() bool { return n.now.Sub(n.shrunk) < movingTime }
