package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
)

// backlog is what may be waiting on its way after a pause of the node, or behind a late report. The hosts that the site expects
// show their own lateness, so only a new host can hide there, and it has been reporting at most since the delay began.
// So the site vouches for its batches as it does when a host that it knows has been silent since then.
//
// A node last runs at 10.0 s, and wakes at 11.6. A new host may have reported from 10.0 on, and must be in answers from 15.0 on.
// Until the backlog is read, at 12.4 s or after further pauses, batches are whole as of 11.7 at the latest. That covers the site until 14.7.
type backlog struct {
	// Whatever came after since has been read by until.
	since, until clock.Time
}

// A site keeps so many backlogs apart. Any more are joined to the last.
const mostBacklogs = 16

// wake follows a pause that began after the node's last step.
func (n *Node) wake(last clock.Time, pause time.Duration) {
	s := &n.site
	s.endBacklogs(last)
	for i := range s.backlogs {
		s.backlogs[i].until = s.backlogs[i].until.Add(n.now.Sub(last))
	}
	n.expectBacklog(last, pause)
}

// expectBacklog follows a delay that began at some time. A long one may have filled the sockets, and a sender that has
// backed off for so long may wait as long again.
func (n *Node) expectBacklog(since clock.Time, delay time.Duration) {
	allowed := backlogTime
	if delay >= longPause {
		allowed = min(delay, handover.Covered)
	}
	s, until := &n.site, n.now.Add(allowed)
	s.endBacklogs(n.now)
	if len(s.backlogs) < mostBacklogs {
		s.backlogs = append(s.backlogs, backlog{since, until})
	} else {
		last := &s.backlogs[mostBacklogs-1]
		*last = backlog{min(last.since, since), max(last.until, until)}
	}
	// With no timer, a second pause could pass for the time in which the backlog was read.
	n.watch()
}

// readUpTo is the time up to which the site has read all that its hosts sent, as far as its backlogs go.
// That holds until the second result, which is Forever if it has none.
func (s *site) readUpTo(now clock.Time) (since, until clock.Time) {
	s.endBacklogs(now)
	oldest := backlog{now, clock.Forever}
	for _, b := range s.backlogs {
		if b.since <= oldest.since {
			oldest = b
		}
	}
	return oldest.since, oldest.until
}

func (s *site) endBacklogs(now clock.Time) {
	s.backlogs = slices.DeleteFunc(s.backlogs, func(b backlog) bool { return b.until <= now })
}
