package inflow

import (
	"net"
	"sync"
)

const (
	// Holds that can wait may fill newSevenths of the seats. Four clients' eight connections then leave six: four for the
	// guests of a neighbour that hangs, which may all come here, and two more for the half of those that stay.
	newSevenths = 4
	// An identity may hold holdGreed times the room that it leaves.
	holdGreed = 16
)

// Need says how much of a crowd a [Hold] may use.
type Need int

const (
	// CanWait leaves room for the urgent.
	CanWait Need = iota
	// Urgent may have any seat that is not held.
	Urgent
)

// load is what some holds take: connections, and the places that were reserved with them.
type load struct{ connections, reserved int }

func (l load) plus(other load) load {
	return load{l.connections + other.connections, l.reserved + other.reserved}
}

func (l load) minus(other load) load { return l.plus(load{-other.connections, -other.reserved}) }

func (l load) places() int { return max(l.connections, l.reserved) }

// holds counts a connection's holds, by the places that each reserves.
type holds [3]int

func (h holds) load() load {
	for places := len(h) - 1; places >= 0; places-- {
		if h[places] > 0 {
			return load{1, places}
		}
	}
	return load{}
}

// Hold keeps one connection from being closed for lack of room. Its zero value holds none.
type Hold struct {
	mu     sync.Mutex
	member *member
	places int
	ended  bool
}

// Move holds the connection with a remote address instead, or reports that there is no room and changes
// nothing. It reserves up to two places, for that connection and one that its client has yet to use.
// Holds that share a connection share those. A connection outside any crowd needs no room.
func (h *Hold) Move(remote net.Addr, places int, need Need) bool {
	addr, crowded := remote.(memberAddr)
	h.mu.Lock()
	defer h.mu.Unlock()
	if !crowded || h.ended || h.member == addr.member && h.places == places {
		return true
	}
	crowd := addr.member.crowd
	loser, moved := crowd.move(h, addr.member, places, need)
	if loser != nil {
		// Whoever asks may hold locks that closing a connection needs.
		go crowd.drop(loser)
	}
	return moved
}

// Release lets the connection go, until the next move.
func (h *Hold) Release() { h.release(false) }

// End lets the connection go. Later moves do nothing.
func (h *Hold) End() { h.release(true) }

func (h *Hold) release(end bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended = h.ended || end; h.member != nil {
		crowd := h.member.crowd
		crowd.mu.Lock()
		defer crowd.mu.Unlock()
		crowd.countHold(h.member, h.places, -1)
		h.member = nil
	}
}

// move also returns the connection that must go, if any.
func (c *Crowd) move(h *Hold, to *member, places int, need Need) (loser *member, moved bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.has(to) || to.identity == "" {
		return nil, false
	}
	room, before := c.seats(), c.held[to.identity].places()
	if need == CanWait {
		room = room * newSevenths / 7
	}
	c.countHold(h.member, h.places, -1)
	c.countHold(to, places, 1)
	if own := c.held[to.identity].places(); own > before && own > holdGreed*(room-c.allHeld.places()) || c.allHeld.connections > c.seats() {
		c.countHold(to, places, -1)
		c.countHold(h.member, h.places, 1)
		return nil, false
	}
	h.member, h.places = to, places
	if _, standing := c.standing[to]; standing {
		if delete(c.standing, to); c.seated() > c.seats() {
			loser, _ = c.yielder(func(*member) bool { return true })
			c.remove(loser)
		}
	}
	return loser, true
}

func (c *Crowd) countHold(m *member, places, change int) {
	if m != nil && c.has(m) {
		before := m.holds.load()
		m.holds[places] += change
		c.charge(m.identity, m.holds.load().minus(before))
	}
}

func (c *Crowd) charge(identity string, change load) {
	c.allHeld = c.allHeld.plus(change)
	if c.held[identity] = c.held[identity].plus(change); c.held[identity] == (load{}) {
		delete(c.held, identity)
	}
}
