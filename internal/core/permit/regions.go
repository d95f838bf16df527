package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// Patience is for nodes that stall, and those stall one by one. A region that falls silent as a whole has gone.
//
// A sponsor allows 6 s, since several nodes have been late. From 0 s it hears nothing of region B, where it has three
// nodes' sessions, and goes on hearing A and C. It warns of those sessions at 1.05 s and withdraws at 1.45 s, as it would
// in the calm. The others are heard only once a period, so it decides each a period ahead, and takes that back if B is heard again.

// absence is what a sponsor makes of a region's silence.
type absence uint8

const (
	regionHeard absence = iota
	// A region that is missed gets no patience before a warning, and one that is gone none at all.
	regionMissed
	regionGone
)

// These are the silences that show each.
const (
	goneAfter   = limits.DefaultTTL - mostHold - period
	missedAfter = goneAfter - warnAhead
)

// hearing is a spell in which a sponsor has heard some node of a region at least once a second.
type hearing struct {
	region    string
	since, at time.Duration
	// judged is what has been made of its end.
	judged absence
}

// Hear takes any sign of a node's life, such as its answer as a sponsor.
func (s *Sponsor) Hear(now time.Duration, node string) {
	region := s.regionOf(node)
	i := slices.IndexFunc(s.hearings, func(h hearing) bool { return h.region == region })
	if i < 0 {
		i = len(s.hearings)
		s.hearings = append(s.hearings, hearing{at: longAgo})
	}
	if s.hearings[i].judged != regionHeard {
		s.hearings[i].judged = regionHeard
		s.restorePatience(region)
	}
	if now-s.hearings[i].at > touchGap+period {
		s.hearings[i] = hearing{region: region, since: now}
	}
	s.hearings[i].at = now
	for i, h := range s.hearings {
		switch {
		case h.judged < regionGone && s.outlasted(h):
			s.hearings[i].judged = regionGone
			s.losePatience(now, h.region, regionGone)
		case h.judged < regionMissed && s.outlastedBy(h, missedAfter):
			s.hearings[i].judged = regionMissed
			s.losePatience(now, h.region, regionMissed)
		}
	}
}

func (s *Sponsor) outlasted(silent hearing) bool { return s.outlastedBy(silent, goneAfter) }

// outlastedBy reports whether two regions are still heard after so much of another's silence, and the backbone has worked throughout it.
// The sponsor's own region shows nothing of that, and is there as long as the sponsor is, whether or not its other nodes stall.
func (s *Sponsor) outlastedBy(silent hearing, silence time.Duration) bool {
	own, throughout := "", 0
	if s.Site != "" {
		own = s.regionOf(s.Site)
	}
	if own != "" && own != silent.region {
		throughout++
	}
	for _, h := range s.hearings {
		if h.region != own && h.at-silent.at >= silence && h.since <= silent.at {
			throughout++
		}
	}
	return throughout >= 2
}

func (s *Sponsor) losePatience(now time.Duration, region string, judged absence) {
	var silent []*support
	nodes := map[string]bool{}
	for _, each := range s.order {
		if s.regionOf(each.node) == region && now-each.silentSince < mostPatience {
			silent = append(silent, each)
			nodes[each.node] = true
		}
	}
	if len(nodes) < crowdNodes {
		return
	}
	for _, each := range silent {
		each.region = judged
	}
	s.dueAt = min(s.dueAt, now)
}

func (s *Sponsor) restorePatience(region string) {
	for _, each := range s.order {
		if each.region != regionHeard && !each.withdrawn && s.regionOf(each.node) == region {
			each.region = regionHeard
		}
	}
}
