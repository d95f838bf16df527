package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

// The members of a shard's first group keep every site's roll. So they can remind a site that has
// restarted, and tell one that the hosts it misses have moved.

const (
	// maxKeptRolls bounds the copies of one site's roll at a member.
	maxKeptRolls = 4
	// maxStrikeTellings is how often a site is told of hosts that were struck, if it goes on missing them.
	maxStrikeTellings = 30
)

// keptRoll is a copy of a site's roll, less the hosts that other sites have heard since it was made.
type keptRoll struct {
	*searchwire.Roll
	made   clock.Time
	struck []uint64
	told   int
}

// newsTo reports whether the copy says anything that a later batch's roll does not take in.
func (k *keptRoll) newsTo(roll *searchwire.Roll) bool {
	missed := func(hash uint64) bool { return lists(roll.Missing, hash) }
	return !historyOf(roll).covers(decodeStamp(k.Seen[0])) || k.told < maxStrikeTellings && slices.ContainsFunc(k.struck, missed)
}

func (k *keptRoll) strike(heard []uint64) {
	if !slices.ContainsFunc(heard, func(hash uint64) bool { return has(k.Roll, hash) }) {
		return
	}
	without := func(hashes []uint64) (rest []uint64) {
		for _, hash := range hashes {
			if lists(heard, hash) {
				k.struck = append(k.struck, hash)
			} else {
				rest = append(rest, hash)
			}
		}
		return rest
	}
	k.Roll = &searchwire.Roll{Heard: without(k.Heard), Missing: without(k.Missing), Seen: k.Seen}
}

// keepRoll puts a batch's roll last among the copies of its site's, and drops those that have no news for it.
func (m *member) keepRoll(b *batch) {
	copies := m.rolls[b.site]
	m.strike(b.site, b.roll.NewlyHeard, b.made.Back(b.roll.NewlyHeardMs))
	m.strike(b.site, b.roll.Heard, b.made.Add(-MaxReportGap))
	copies = slices.DeleteFunc(copies, func(k *keptRoll) bool { return !k.newsTo(b.roll) })
	if len(copies) == maxKeptRolls {
		// Each roll of a run takes in the one before, so the oldest is the likeliest to be the only one with its news.
		copies = slices.Delete(copies, 1, 2)
	}
	m.rolls[b.site] = append(copies, &keptRoll{Roll: b.roll, made: b.made})
}

// strike takes hosts that have reported to a site since some time off the rolls that others made before.
func (m *member) strike(site string, heard []uint64, since clock.Time) {
	if len(heard) == 0 {
		return
	}
	for other, copies := range m.rolls {
		for _, kept := range copies {
			if kept.made < since && other != site {
				kept.strike(heard)
			}
		}
	}
}

// remind tells the site of a new batch what the member knows of its hosts and it does not.
func (n *Node) remind(m *member, b *batch) {
	if b.roll == nil {
		return
	}
	copies := m.rolls[b.site]
	for _, kept := range copies[:len(copies)-1] {
		kept.told++
		n.send(b.site, &searchwire.Message{YourRoll: kept.Roll, Heartbeat: true})
	}
	n.tellMoved(m, b.site, b.roll.Missing)
}

// onRecall answers in one message, so that a site which has the answer has all that the node knows.
func (n *Node) onRecall(from string, seen []*searchwire.Stamp) {
	answer := &searchwire.Recall{}
	for _, m := range n.members {
		for _, kept := range m.rolls[from] {
			if kept.newsTo(&searchwire.Roll{Seen: seen}) {
				answer.Rolls = append(answer.Rolls, kept.Roll)
			}
		}
	}
	n.reply(from, &searchwire.Message{Recall: answer})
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
