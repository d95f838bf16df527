package gossip

import (
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

// seek paces a site's questions to other shards, whose members never see its roll.
type seek struct {
	// missing is how many hosts the last roll lacked.
	missing int
	wait    time.Duration
	next    clock.Time
	turn    int
}

// seekMissing asks a member of every other shard whether the hosts that flag the site have moved there.
func (n *Node) seekMissing() {
	s, missing := &n.site.seek, n.site.last.roll.GetMissing()
	if len(missing) > s.missing && s.wait != seekInterval || s.missing == 0 {
		s.wait, s.next = seekInterval, n.now.Add(SilenceLimit)
	}
	// The questions may need connections, which a machine that is short of CPU can do without.
	if s.missing = len(missing); s.missing == 0 || n.now < s.next || n.excess() > 0 {
		return
	}
	s.next, s.wait, s.turn = n.now.Add(s.wait), min(2*s.wait, longestSeek), s.turn+1
	for _, region := range n.layout.Fleet.Regions {
		for _, shard := range n.layout.Shards(region.Name) {
			if members := shard.Groups[0].Usual(); shard != n.layout.Own && len(members) > 0 {
				n.send(members[s.turn%len(members)], &searchwire.Message{Sought: missing, Heartbeat: true})
			}
		}
	}
}

func (n *Node) onSought(from string, sought []uint64) {
	for _, m := range n.members {
		if m.group.Index == 0 {
			n.tellMoved(m, from, sought)
		}
	}
}
