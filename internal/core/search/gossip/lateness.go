package gossip

import (
	"time"

	"example.com/kestrel/internal/shared/clock"
)

// A second request helps if one node is slow or gone, and only adds to the load if all are late. So a region gets none
// while its last answers have come late from two different nodes, with none in time between them.

// lateFor is how long that holds without another late answer.
const lateFor = LongDeadline

// timedCall is the one request to a peer that is being timed. Its call may have ended when the answer comes.
type timedCall struct {
	id    uint64
	dueAt clock.Time
}

// lateRegion is a run of late answers.
type lateRegion struct {
	first string
	until clock.Time
}

// timeCall takes a request that has just left.
func (n *Node) timeCall(to string, id uint64, dueAt clock.Time) {
	// One that has had no answer for so long never will.
	const lostAfter = 5 * time.Second
	if p := n.peer(to); p.timed.id == 0 || n.now.Sub(p.timed.dueAt) > lostAfter {
		p.timed = timedCall{id, dueAt}
	}
}

// timeAnswer takes any answer.
func (n *Node) timeAnswer(from string, id uint64) {
	p := n.peer(from)
	if p.timed.id != id {
		return
	}
	dueAt, region := p.timed.dueAt, n.layout.Fleet.RegionOf(from)
	p.timed = timedCall{}
	run, known := n.asker.late[region]
	switch {
	case n.now <= dueAt:
		delete(n.asker.late, region)
	case !known:
		if n.asker.late == nil {
			n.asker.late = map[string]lateRegion{}
		}
		n.asker.late[region] = lateRegion{first: from, until: clock.Never}
	case from != run.first || n.now < run.until:
		n.asker.late[region] = lateRegion{run.first, n.now.Add(lateFor)}
	}
}

// onlyLate reports whether the node that a call has last tried is likely no slower than the others of its region.
func (n *Node) onlyLate(c *call) bool {
	run, known := n.asker.late[n.layout.Fleet.RegionOf(c.tried[len(c.tried)-1])]
	return known && n.now < run.until
}
