package gossip

import (
	"hash/fnv"
	"maps"
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// A site's roll names the hosts that it expects. The members of a shard's first group keep every site's.
// So they can remind a site that has restarted, and tell one that the hosts it misses have moved.

// HashID is a host's name in a roll.
func HashID(id string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(id))
	return hash.Sum64()
}

func lists(sorted []uint64, hash uint64) bool {
	_, found := slices.BinarySearch(sorted, hash)
	return found
}

// recall is what a restarted site knows of the hosts of its last run.
type recall struct {
	// hosts has those that members have named, and met all that have since reported, retired or moved.
	hosts, met map[uint64]bool
	// settled is when every member has had time to speak, so that a new roll may replace theirs.
	settled clock.Time
	// inTouch says that another node of the region has heard this run.
	inTouch bool
	// saved stands in for the members' word, which is newer, if none comes.
	saved *searchwire.Roll
}

// Roll returns the roll of the site's last batch, or nil. It must not be changed.
func (n *Node) Roll() *searchwire.Roll { return n.site.last.roll }

// Remember gives a node that has just started the last [Node.Roll] of its previous run.
func (n *Node) Remember(roll *searchwire.Roll) { n.site.recall.saved = roll }

// RememberRetired gives a node that has just started the hosts that retired at the end of its previous run.
func (n *Node) RememberRetired(hashes []uint64) {
	for _, hash := range hashes {
		n.site.meet(hash)
	}
}

func (s *site) recollect(roll *searchwire.Roll, settled clock.Time) {
	r := &s.recall
	r.settled = min(r.settled, settled)
	for _, hash := range slices.Concat(roll.Heard, roll.Missing) {
		r.hosts[hash] = true
	}
	for _, hash := range roll.Absent {
		if !r.met[hash] {
			s.noteAbsent(hash, s.absent[hash])
		}
	}
}

func (s *site) meet(hash uint64) {
	delete(s.absent, hash)
	if r := &s.recall; s.recallUntil != clock.Never && (r.hosts[hash] || len(r.met) < 2*MaxSiteHosts) {
		r.met[hash] = true
	}
}

// callRoll gives a batch its roll, and makes it partial while the site waits for the hosts of its last run.
func (n *Node) callRoll(b *batch) {
	s, roll := &n.site, &searchwire.Roll{}
	for _, h := range s.hosts {
		switch s.meet(h.hash); {
		case h.expectedUntil == clock.Never:
		case n.now.Sub(h.row.Born) > MaxReportGap:
			roll.Missing = append(roll.Missing, h.hash)
		default:
			roll.Heard = append(roll.Heard, h.hash)
		}
	}
	if r := &s.recall; r.saved != nil && r.settled == clock.Forever && s.recallUntil != clock.Never && n.now >= s.recallUntil {
		s.recollect(r.saved, n.now)
	}
	var unreturned []uint64
	for hash := range s.recall.hosts {
		if !s.recall.met[hash] {
			unreturned = append(unreturned, hash)
		}
	}
	if slices.Sort(unreturned); n.recallOver(len(unreturned), b.partial) {
		if s.recallUntil != clock.Never {
			for _, hash := range unreturned {
				s.noteAbsent(hash, "")
			}
		}
		s.recallUntil, s.recall = clock.Never, recall{settled: clock.Never}
	} else {
		b.partial, b.silent.Hosts = true, b.silent.Hosts+uint32(len(unreturned))
		roll.Missing = append(roll.Missing, unreturned...)
	}
	if n.now >= s.recall.settled {
		slices.Sort(roll.Heard)
		slices.Sort(roll.Missing)
		roll.Absent = slices.Sorted(maps.Keys(s.absent))
		b.roll = roll
	}
}

// recallOver reports whether the site has waited long enough for the hosts of its last run. It does not
// know when they fell silent, so fewer than half of them count as one that is silent alone.
func (n *Node) recallOver(lacking int, partial bool) bool {
	s := &n.site
	if s.recallUntil == clock.Never || s.firstRun && !partial {
		return true
	}
	if !s.firstRun && !s.recall.inTouch && len(n.layout.Own.Sites) > 1 {
		s.recallUntil = max(s.recallUntil, n.now.Add(reminderTime))
	}
	if lacking == 0 {
		return n.now >= s.recallUntil
	}
	return n.now.Sub(s.recallUntil) >= LoneLimit-SilenceLimit && (lacking == 1 || 2*lacking < len(s.recall.hosts))
}

// onReminder takes what a message from the region says of the site's hosts.
func (n *Node) onReminder(at arrival, message *searchwire.Message) {
	s, dated := &n.site, at.base != clock.Never
	if r := &s.recall; s.recallUntil != clock.Never {
		r.inTouch = r.inTouch || dated && at.from != n.layout.Self
		// Others may have joined unknown to the member, so its word can only lengthen the wait.
		if roll := message.YourRoll; roll != nil {
			s.recollect(roll, n.now.Add(handover.Covered))
		}
	}
}

// onMoved takes a member's word that other sites hear some hosts.
func (n *Node) onMoved(at arrival, moved []uint64) {
	if len(moved) == 0 || at.base == clock.Never {
		return
	}
	s := &n.site
	for _, hash := range moved {
		s.meet(hash)
		delete(s.recall.hosts, hash)
	}
	for _, h := range s.hosts {
		// Of two sites that a host has left, the later must go on waiting.
		if at.base.Sub(h.heard) > handover.Window && lists(moved, h.hash) {
			h.stopped, h.moved = true, true
		}
	}
}

// keptRoll is a site's last roll, less the hosts that have joined other sites since it was made.
type keptRoll struct {
	*searchwire.Roll
	made clock.Time
}

func (m *member) keepRoll(b *batch) {
	last := m.rolls[b.site]
	m.rolls[b.site] = keptRoll{b.roll, b.made}
	if last.Roll == nil || slices.Equal(last.Heard, b.roll.Heard) {
		return
	}
	joined := without(b.roll.Heard, last.Heard)
	for site, kept := range m.rolls {
		had := func(hash uint64) bool {
			return lists(kept.Heard, hash) || lists(kept.Missing, hash) || lists(kept.Absent, hash)
		}
		if kept.made < b.made && slices.ContainsFunc(joined, had) {
			kept.Roll = &searchwire.Roll{Heard: without(kept.Heard, joined), Missing: without(kept.Missing, joined), Absent: without(kept.Absent, joined)}
			m.rolls[site] = kept
		}
	}
}

func without(hashes, sorted []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(hashes), func(hash uint64) bool { return lists(sorted, hash) })
}

// remind tells the site of a new batch what the member knows of its hosts and it does not.
func (n *Node) remind(m *member, b *batch) {
	if b.roll == nil {
		if kept := m.rolls[b.site].Roll; kept != nil {
			n.send(b.site, &searchwire.Message{YourRoll: kept, Heartbeat: true})
		}
		return
	}
	n.tellMoved(m, b.site, slices.Concat(b.roll.Missing, b.roll.Absent))
}

// tellMoved tells a site which of the hosts that it lacks are heard in the member's shard.
func (n *Node) tellMoved(m *member, site string, lacking []uint64) {
	if len(lacking) == 0 {
		return
	}
	var moved []uint64
	for _, other := range m.batches {
		if other == nil || other.roll == nil || n.now.Sub(other.made) > witnessAge {
			continue
		}
		for _, hash := range lacking {
			if lists(other.roll.Heard, hash) {
				moved = append(moved, hash)
			}
		}
	}
	if slices.Sort(moved); len(moved) > 0 {
		n.send(site, &searchwire.Message{Moved: moved, Heartbeat: true})
	}
}
