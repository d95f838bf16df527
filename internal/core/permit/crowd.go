package permit

import (
	"cmp"
	"slices"
	"time"
)

// crowd is how late a sponsor's nodes have been. Where processors run short, many stall briefly before any stalls for
// a TTL, and that one has had no gap of its own to ask for patience by. So what several have survived is allowed to all.
//
// Three nodes have had gaps of 0.9, 0.7 and 0.55 s. The third is 0.35 s over the period, so every silence may last 3 s.
// One slow site delays nobody's failover, and the dead add nothing, since their gaps never end.
type crowd struct {
	// gaps has the longest recent ones of different nodes, longest first.
	gaps []gap
}

// So many nodes make a crowd. More gaps are kept, for when the longest are forgotten.
const crowdNodes, keptGaps = 3, 16

type gap struct {
	node       string
	length, at time.Duration
}

func (c *crowd) note(now time.Duration, node string, length time.Duration) {
	c.gaps = slices.DeleteFunc(c.gaps, func(g gap) bool { return now-g.at >= touchEvery || g.node == node && g.length <= length })
	if slices.ContainsFunc(c.gaps, func(g gap) bool { return g.node == node }) {
		return
	}
	c.gaps = append(c.gaps, gap{node, length, now})
	slices.SortStableFunc(c.gaps, func(a, b gap) int { return cmp.Compare(b.length, a.length) })
	c.gaps = c.gaps[:min(len(c.gaps), keptGaps)]
}

func (c *crowd) patienceAt(now time.Duration) time.Duration {
	count := 0
	for _, g := range c.gaps {
		if now-g.at >= touchEvery {
			continue
		}
		if count++; count == crowdNodes {
			return min(period+crowdFactor*(g.length-period), mostPatience)
		}
	}
	return 0
}

// pulse is the pace of one session's renewals.
type pulse struct {
	sequence    uint64
	at, meanGap time.Duration
}

// take returns the gap before a renewal if that is late, or else zero. A lost one is not, nor one of a program that renews seldom.
func (p *pulse) take(now time.Duration, sequence uint64) (late time.Duration) {
	if sequence <= p.sequence {
		return 0
	}
	length := min(now-p.at, mostPatience)
	if p.sequence > 0 && sequence == p.sequence+1 && p.meanGap < 2*period && length > period*3/2 {
		late = length
	}
	p.meanGap += (length - p.meanGap) / 4
	p.sequence = sequence
	p.at = now
	return late
}
