package gossip

import (
	"slices"

	"example.com/kestrel/internal/core/rendezvous"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

// standIns is how many further candidates are taken on at a time.
const standIns = 3

// peer is what a node knows of another. Suspicion is private and only steers traffic: it never
// decides what an answer covers.
type peer struct {
	timed timedCall
	clock clock.Peer
	// overdue is when the oldest unanswered message makes the peer suspect.
	overdue          clock.Time
	nextProbe, heard clock.Time
	// dialled is when a cold peer was first asked, and Never once it has been heard.
	dialled clock.Time
	// changedRun is when a message last came from another process than the one before.
	changedRun clock.Time
	// doubtedUntil is set by an answer which shows that the peer itself reaches little.
	doubtedUntil clock.Time
	// keptNoTime says that the peer has sent nothing since it failed to answer as a timekeeper.
	keptNoTime bool
}

func (n *Node) peer(name string) *peer {
	p := n.peers[name]
	if p == nil {
		p = &peer{overdue: clock.Forever, nextProbe: clock.Never, heard: clock.Never, dialled: clock.Never}
		p.changedRun = clock.Never
		n.peers[name] = p
	}
	return p
}

// ask sends a message that calls for a reply, and returns when to stop waiting for it.
func (n *Node) ask(to string, message *searchwire.Message) clock.Time {
	p := n.peer(to)
	if to != n.layout.Self && n.now.Sub(max(p.heard, p.dialled)) > coldAfter {
		p.dialled = n.now
	}
	deadline := max(n.now, p.dialled.Add(n.dialTime)).Add(patience + n.layout.RoundTrip(to))
	p.overdue = min(p.overdue, deadline)
	if to != n.layout.Self {
		n.reach.unanswered = min(n.reach.unanswered, n.time.local)
	}
	n.send(to, message)
	return deadline
}

// hear notes a message from a peer.
func (n *Node) hear(name string, isReply bool) *peer {
	p := n.peer(name)
	if p.dialled != clock.Never && n.layout.RoundTrip(name) == 0 {
		n.dialTime = min(2*n.now.Sub(p.dialled), longestDial)
	}
	p.keptNoTime = false
	if p.heard, p.dialled = n.now, clock.Never; isReply {
		p.overdue = clock.Forever
	}
	return p
}

// doubled reports whether two machines may be speaking for a site, so that a batch of either lacks the
// other's hosts. It also holds just after a restart, when the site is partial anyway.
func (n *Node) doubled(site string) bool {
	p := n.peers[site]
	return p != nil && n.now.Sub(p.changedRun) < doubledMemory
}

// responsive reports whether a node is not suspect, and otherwise probes it now and then.
func (n *Node) responsive(name string) bool {
	p := n.peers[name]
	if p == nil {
		return true
	}
	suspectAt := p.overdue.Add(n.forbearance())
	if n.now < suspectAt {
		return true
	}
	// Probes go only with traffic, so a suspicion from before a lull says little of the present. But a query
	// has no time to find out again about a far group, so there it stands until the probe is answered.
	if n.layout.Fleet.RegionOf(name) == n.layout.Region && n.now.Sub(max(suspectAt, p.nextProbe)) > probeInterval {
		p.overdue = clock.Forever
		return true
	}
	n.probe(name, p)
	return false
}

func (n *Node) probe(name string, p *peer) {
	if n.now >= p.nextProbe {
		p.nextProbe = n.now.Add(probeInterval)
		n.send(name, &searchwire.Message{})
	}
}

// team returns those of the first width candidates that are responsive and untried. Only if all
// seem to be down does it look at the next few: a stand-in holds nothing, and costs handshakes.
func (n *Node) team(candidates []string, width int, tried []string) []string {
	var found, slow []string
	for i, name := range candidates {
		if len(found)+len(slow) > 0 && i >= width && (i-width)%standIns == 0 {
			break
		}
		if n.responsive(name) && !slices.Contains(tried, name) {
			found = append(found, name)
		} else if p := n.peers[name]; p != nil && n.now.Sub(p.heard) < aliveTime {
			slow = append(slow, name)
		}
	}
	if len(found) == 0 {
		return slices.DeleteFunc(slow, func(name string) bool { return slices.Contains(tried, name) })
	}
	return found
}

// leastDoubted returns those of some nodes that are not in doubt, or else the one that has been for longest.
func (n *Node) leastDoubted(names []string) []string {
	doubt := func(name string) clock.Time {
		if p := n.peers[name]; p != nil {
			return max(p.doubtedUntil, n.now)
		}
		return n.now
	}
	least := clock.Forever
	for _, name := range names {
		least = min(least, doubt(name))
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return doubt(name) > least })
}

// favourite picks one of some nodes, or none. A node keeps to the same one, so it needs few
// connections and they stay warm.
func (n *Node) favourite(names []string) (best string) {
	for _, name := range names {
		if best == "" || rendezvous.Affinity(n.layout.Self, name) > rendezvous.Affinity(n.layout.Self, best) {
			best = name
		}
	}
	return best
}
