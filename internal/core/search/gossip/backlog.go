package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/clock"
)

// backlog is what may be waiting in the sockets after a brief pause of the node. The hosts that the site expects
// show their own lateness, so only a new host can hide there, and it has been reporting at most since the pause began.
// So the site vouches for its batches as it does when a host that it knows has been silent since then.
//
// A node last runs at 10.0 s, and wakes at 11.6. A new host may have reported from 10.0 on, and must be in answers from 15.0 on.
// Until the backlog is read, at 12.4 s or after further pauses, batches are whole as of 11.7 at the latest. That covers the site until 14.7.
type backlog struct {
	// Whatever came after since has been read by until.
	since, until clock.Time
}

// wake follows a pause that began after the node's last step. A long one may have filled the sockets, and made their senders back off.
func (n *Node) wake(last clock.Time, pause time.Duration) {
	s := &n.site
	s.endBacklogs(last)
	for i := range s.backlogs {
		s.backlogs[i].until = s.backlogs[i].until.Add(n.now.Sub(last))
	}
	if pause >= longPause {
		n.markPartial()
		return
	}
	s.backlogs = append(s.backlogs, backlog{since: last, until: n.now.Add(backlogTime)})
	// With no timer, a second pause could pass for the time in which the backlog was read.
	n.watch()
}

// readUpTo is the time up to which the site has read all that its hosts sent, as far as its pauses go.
func (s *site) readUpTo(now clock.Time) clock.Time {
	s.endBacklogs(now)
	if len(s.backlogs) == 0 {
		return now
	}
	return s.backlogs[0].since
}

func (s *site) endBacklogs(now clock.Time) {
	s.backlogs = slices.DeleteFunc(s.backlogs, func(b backlog) bool { return b.until <= now })
}
