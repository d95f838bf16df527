package permit

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// Patience is for nodes that stall, and those stall one by one. A region that falls silent as a whole has gone.
//
// A sponsor allows 6 s, since several nodes have been late. From 0 s it hears nothing of region B, where it has three
// nodes' sessions, and goes on hearing A and C. At 1.45 s it withdraws from those sessions as it would in the calm.

// hearing is a spell in which a sponsor has heard some node of a region at least once a second.
type hearing struct {
	region    string
	since, at time.Duration
	// judged says that its end has been dealt with.
	judged bool
}

// Hear takes any sign of a node's life, such as its answer as a sponsor.
func (s *Sponsor) Hear(now time.Duration, node string) {
	region := s.regionOf(node)
	i := slices.IndexFunc(s.hearings, func(h hearing) bool { return h.region == region })
	if i < 0 {
		i = len(s.hearings)
		s.hearings = append(s.hearings, hearing{at: longAgo})
	}
	if now-s.hearings[i].at > touchGap+period {
		s.hearings[i] = hearing{region: region, since: now}
	}
	s.hearings[i].at = now
	for i, h := range s.hearings {
		if !h.judged && s.outlasted(h) {
			s.hearings[i].judged = true
			s.losePatience(now, h.region)
		}
	}
}

// outlasted reports whether two regions are still heard after another's silence, and the backbone has worked throughout it.
// The sponsor's own region shows nothing of that, so a gap there does not count against it.
func (s *Sponsor) outlasted(silent hearing) bool {
	throughout := 0
	for _, h := range s.hearings {
		if h.at-silent.at < limits.DefaultTTL-mostHold {
			continue
		}
		if h.since <= silent.at || s.Site != "" && h.region == s.regionOf(s.Site) {
			throughout++
		}
	}
	return throughout >= 2
}

func (s *Sponsor) losePatience(now time.Duration, region string) {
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
		each.regionGone = true
	}
	s.dueAt = min(s.dueAt, now)
}
