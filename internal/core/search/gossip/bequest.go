package gossip

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// A roll must outlast its keepers. A site that is about to leave tells all who might take their places of its hosts,
// and a member that lets go hands on the rolls that no batch will bring to the others.

// bequest has the hosts that a site knew of at some time, and that nobody else might. Its own lost hosts are the roll's missing ones.
type bequest struct {
	roll *searchwire.Roll
	came clock.Time
}

func (b bequest) recent(now clock.Time) bool {
	return b.roll != nil && b.came >= now.Add(-handover.Window)
}

// hosts returns only [Nameless] if there is no recent bequest.
func (b bequest) hosts(now clock.Time) []uint64 {
	if !b.recent(now) {
		return []uint64{Nameless}
	}
	return slices.Concat(b.roll.Heard, b.roll.Missing)
}

// Leaving says that the site may soon be retired. It is to be called often for as long as that holds.
func (n *Node) Leaving(now clock.Time) {
	n.begin(now)
	defer n.end()
	s := &n.site
	if s.recallUntil != clock.Never || s.bequeathed == s.history[0] && n.now.Sub(s.bequeathedAt) < shortestInterval {
		return
	}
	s.bequeathed, s.bequeathedAt = s.history[0], n.now
	var hosts []uint64
	for _, h := range s.hosts {
		if h.expected() {
			hosts = append(hosts, h.hash)
		}
	}
	for _, m := range n.members {
		for _, silent := range m.silentSites() {
			for _, kept := range m.rolls[silent] {
				hosts = append(append(hosts, kept.Heard...), kept.Missing...)
			}
		}
	}
	slices.Sort(hosts)
	roll := &searchwire.Roll{Heard: slices.Compact(hosts), Missing: slices.Sorted(maps.Keys(s.absent))}
	for _, name := range n.layout.Own.Groups[0].Candidates {
		if name != n.layout.Self {
			n.send(name, &searchwire.Message{Bequest: roll, Heartbeat: true})
		}
	}
}

// silentSites lists those whose last roll is well behind the newest that the member has of any.
func (m *member) silentSites() []string {
	last := func(site string) clock.Time { return m.rolls[site][len(m.rolls[site])-1].made }
	newest := clock.Never
	for site := range m.rolls {
		newest = max(newest, last(site))
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.rolls)), func(site string) bool { return newest.Sub(last(site)) <= handover.Covered })
}

func (n *Node) handRollsOver(m *member) {
	for _, site := range m.silentSites() {
		var copies []*searchwire.Batch
		for _, kept := range m.rolls[site] {
			copies = append(copies, &searchwire.Batch{Site: site, AgeMs: n.now.AgeMs(kept.made), Roll: kept.Roll})
		}
		for _, name := range m.group.Usual() {
			if name != n.layout.Self {
				n.send(name, &searchwire.Message{HandedRolls: copies, Heartbeat: true})
			}
		}
	}
}

// onHandedRolls takes copies only of a roll of which the node has none.
func (n *Node) onHandedRolls(copies []*searchwire.Batch) {
	site, m := copies[0].GetSite(), n.memberOf(n.layout.Own.Groups[0])
	if _, near := n.layout.Own.Position(site); !near || m == nil || len(m.rolls[site]) > 0 {
		return
	}
	for _, coded := range copies[:min(len(copies), maxKeptRolls)] {
		// A copy that seems younger than it is only has fewer hosts struck.
		if b := decodeBatch(coded, n.now); b.roll != nil {
			m.rolls[site] = append(m.rolls[site], &keptRoll{Roll: b.roll, made: b.made})
		}
	}
}
