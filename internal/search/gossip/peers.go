package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/search/clock"
	"example.com/kestrel/internal/search/groups"
	"example.com/kestrel/internal/search/searchwire"
)

const (
	// patience is how long past the round trip a node waits before it tries another.
	patience = 200 * time.Millisecond
	// probeInterval spaces the messages that ask whether a silent node is back.
	probeInterval = 2 * time.Second
)

// peer is what a node knows of another. Suspicion is private and only steers traffic: another's
// word prompts a probe and no more, and it never decides what an answer covers.
type peer struct {
	clock clock.Peer
	// overdue is when the oldest unanswered message makes the peer suspect.
	overdue   clock.Time
	nextProbe clock.Time
}

func (n *Node) peer(name string) *peer {
	p := n.peers[name]
	if p == nil {
		p = &peer{overdue: clock.Forever, nextProbe: clock.Never}
		n.peers[name] = p
	}
	return p
}

// ask sends a message that calls for a reply, and returns when to stop waiting for it.
func (n *Node) ask(to string, message *searchwire.Message) clock.Time {
	deadline := n.now.Add(n.patience() + n.layout.RoundTrip(to))
	p := n.peer(to)
	p.overdue = min(p.overdue, deadline)
	n.send(to, message)
	return deadline
}

// responsive returns the first count candidates that are not suspect, and probes those it skips.
func (n *Node) responsive(candidates []string, count int) []string {
	var found []string
	for _, name := range candidates {
		if len(found) == count {
			break
		}
		p := n.peers[name]
		if p == nil || n.now < p.overdue {
			found = append(found, name)
		} else if n.now >= p.nextProbe {
			p.nextProbe = n.now.Add(probeInterval)
			n.send(name, &searchwire.Message{})
		}
	}
	return found
}

// appendSilent adds the candidates that would be members of a group if they answered.
func (n *Node) appendSilent(silent []string, group *groups.Group) []string {
	members := n.responsive(group.Candidates, n.layout.Members)
	for _, name := range group.Candidates {
		if len(members) == n.layout.Members && name == members[len(members)-1] {
			break
		}
		if !slices.Contains(members, name) && !slices.Contains(silent, name) {
			silent = append(silent, name)
		}
	}
	return silent
}

// verifySilent probes nodes that another has found silent, so that a query need not wait for them.
func (n *Node) verifySilent(names []string) {
	for _, name := range names {
		if _, inRegion := n.layout.Position(name); !inRegion {
			continue
		}
		if p := n.peer(name); n.now >= p.nextProbe && p.overdue == clock.Forever {
			p.nextProbe = n.now.Add(probeInterval)
			n.ask(name, &searchwire.Message{})
		}
	}
}

// choose picks one of the first width responsive candidates that has not been tried. A node keeps
// to the same one, so it needs few connections and they stay warm. A
// node that reaches none of them serves itself. The result is empty if all have been tried.
func (n *Node) choose(candidates []string, width int, tried []string) string {
	self, best := n.layout.Self, ""
	responsive := n.responsive(candidates, width)
	if len(responsive) == 0 {
		responsive = []string{self}
	}
	for _, name := range responsive {
		if !slices.Contains(tried, name) && (best == "" || groups.Affinity(self, name) > groups.Affinity(self, best)) {
			best = name
		}
	}
	return best
}
