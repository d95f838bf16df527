package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
)

// backlog is what may be waiting in the sockets after a brief pause of the node. The hosts that the site expects
// show their own lateness, so only a new host can hide there, and it has been reporting at most since the pause began.
// So the site vouches for its batches as it does when a host that it knows has been silent since then.
//
// A node last runs at 10.0 s, and wakes at 10.6. A new host may have reported from 10.0 on, and must be in answers from
// 15.0 on. Until the backlog is read, at 11.8 s, batches are whole as of 11.7 at the latest. That covers the site until 14.7.
type backlog struct {
	// Whatever came after since has been read by until.
	since, until clock.Time
}

// wake follows a pause that began after the node's last step. A long one may have filled the sockets, and made their senders back off.
func (n *Node) wake(last clock.Time, pause time.Duration) {
	reading := backlogShare * pause
	if reading >= handover.Covered {
		n.markPartial()
		return
	}
	n.site.backlogs = append(n.site.backlogs, backlog{since: last, until: n.now.Add(reading)})
}

// readUpTo is the time up to which the site has read all that its hosts sent, as far as its pauses go.
func (s *site) readUpTo(now clock.Time) clock.Time {
	s.backlogs = slices.DeleteFunc(s.backlogs, func(b backlog) bool { return b.until <= now })
	if len(s.backlogs) == 0 {
		return now
	}
	return s.backlogs[0].since
}
