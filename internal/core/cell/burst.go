package cell

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
)

// One step reads ahead this many values.
const preloadStep = 256

// burst is a voter's use of the end of a TTL, in which it would otherwise only wait.
type burst struct {
	near   bool
	overAt time.Duration
	// records is how many the suspects hold.
	records int
	// suspects are those of the register's that held leases at the last review. A cell may have thousands of sessions, and few of these.
	suspects []lease.SessionID
	// prepared says that there is nothing to read ahead until the next.
	prepared bool
}

// BurstNear reports whether an owner's records are likely to move in a moment.
func (c *Cell) BurstNear() bool { return c.burst.near }

// BurstBytes estimates the values that would move.
func (c *Cell) BurstBytes() int { return c.burst.records * c.state.MeanValueBytes() }

// ValueBytes is the most that a burst could move.
func (c *Cell) ValueBytes() int { return c.state.ValueBytes() }

// suspectOwners visits the suspects that hold leases.
func (c *Cell) suspectOwners(visit func(lease.Session) bool) {
	for _, id := range c.burst.suspects {
		if session, _ := c.state.Session(id); session.Held > 0 && !visit(session) {
			return
		}
	}
}

func (c *Cell) expectBurst() {
	c.burst.suspects = slices.DeleteFunc(c.register.Suspects(c.burst.suspects[:0]), func(id lease.SessionID) bool { return !c.state.Holds(id) })
	c.burst.prepared = false
	c.burst.records = 0
	c.suspectOwners(func(session lease.Session) bool {
		c.burst.records += session.Held
		return true
	})
	if c.burst.near = c.expiryNear(); c.burst.near {
		c.burst.overAt = c.now + burstLasts
	} else if c.now > c.burst.overAt && !c.Bursting() {
		c.state.DropPreloaded()
	}
}

// redirectSubscribers tells the sites of live sessions, once, that the voter at which they may wait has fallen silent or
// started again. A silence is told of 0.3 s before the grants of the controllers that went with it.
func (c *Cell) redirectSubscribers() {
	lost := c.TakeLost()
	if len(lost) == 0 {
		return
	}
	told := map[string]bool{}
	c.state.Sessions(func(session lease.Session) bool {
		if !told[session.Site] && c.stands(session, heard) {
			told[session.Site] = true
			c.TellOfLost(session.Site, lost)
		}
		return true
	})
}

// prepareBurst reads ahead some values of unheard owners, and reports whether there are more. Heirs
// are chosen near the leader, so only a replica there, at which they wait, will be asked for them.
func (c *Cell) prepareBurst() bool {
	if !c.burst.near || c.burst.prepared || !c.Serves() {
		return false
	}
	if !c.BesideNextLeader() {
		return false
	}
	left := preloadStep
	c.suspectOwners(func(session lease.Session) bool {
		if !c.stands(session, heard) {
			left -= c.state.Preload(session.ID, left)
		}
		return left > 0
	})
	c.burst.prepared = left > 0
	return left == 0
}
