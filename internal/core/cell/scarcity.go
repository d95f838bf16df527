package cell

import (
	"time"

	"example.com/kestrel/internal/core/lease"
)

// What standbys offer a cell in the calm is only a first guess. Where it falls short, the cell calls the surveyors as soon as
// sponsors warn of an owner, which is 0.65 s before the grants are due. They move room from other cells meanwhile.
// So a pool needs room for the records that fail, and not in every cell for all that might.

// scarcity is what a voter knows of its cell's want of heirs.
type scarcity struct {
	// scarce is set when room is first short, and stays until no record wants an heir. Or the room would go again as it came.
	scarce bool
	// There were so many orphans at the last review. movedAt is when that number last changed, or was zero.
	orphans int
	movedAt time.Duration
}

// reviewRoom follows each review of the permits.
func (c *Cell) reviewRoom() {
	unsettled, orphans := c.state.Backlog()
	if orphans == 0 || orphans != c.orphans {
		c.orphans = orphans
		c.movedAt = c.now
	}
	wanting := unsettled + orphans
	c.suspectOwners(func(session lease.Session) bool {
		if c.missed(session.ID) {
			wanting += session.Held
		}
		return true
	})
	switch {
	case wanting == 0:
		c.scarce = false
	case !c.scarce && !c.register.Starved:
		// Room that is ample in sum may fit no bundle, or no certificate. A large burst that is being dealt needs no help.
		c.scarce = c.now-c.movedAt > orphansWait || c.lacksRoom()
	}
	if !c.scarce {
		wanting = 0
	}
	if c.state.Wanting != uint64(wanting) {
		c.state.Wanting = uint64(wanting)
		c.WakeQueries(lease.WantingTopic)
	}
}

// missed reports whether a session is likely to expire. In a starved cell many only seem so, and moving room would add to the load.
func (c *Cell) missed(id lease.SessionID) bool {
	return !c.register.Starved && c.register.Standing(id) < heard
}

// lacksRoom reports whether some pool's standbys could not take its orphans and the records of its missed owners.
func (c *Cell) lacksRoom() bool {
	spare := map[string]int{}
	c.state.Sessions(func(session lease.Session) bool {
		if c.missed(session.ID) {
			spare[session.Pool] -= session.Held
		} else if c.stands(session, fit) {
			spare[session.Pool] += session.Room
		}
		return true
	})
	delete(spare, "")
	for pool, room := range spare {
		if room < c.state.Orphans(pool) {
			return true
		}
	}
	return false
}
