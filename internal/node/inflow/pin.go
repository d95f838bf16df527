package inflow

import (
	"net"
	"sync"
)

const (
	// Pins that can wait may fill newSevenths of the seats. Four clients' eight connections then leave six: four for the
	// guests of a neighbour that hangs, which may all come here, and two more for the half of those that stay.
	newSevenths = 4
	// An identity may pin pinGreed times the seats that it leaves.
	pinGreed = 16
)

// Need says how much of a crowd a [Pin] may use.
type Need int

const (
	// CanWait leaves seats for the urgent.
	CanWait Need = iota
	// Urgent may have any seat that is not pinned.
	Urgent
)

// load is what some pins take: connections, and the places that were reserved with them.
type load struct{ connections, reserved int }

func (l load) plus(other load) load {
	return load{l.connections + other.connections, l.reserved + other.reserved}
}

func (l load) minus(other load) load { return l.plus(load{-other.connections, -other.reserved}) }

func (l load) places() int { return max(l.connections, l.reserved) }

// pins counts a connection's pins, by the places that each reserves.
type pins [3]int

func (h pins) load() load {
	for places := len(h) - 1; places >= 0; places-- {
		if h[places] > 0 {
			return load{1, places}
		}
	}
	return load{}
}

// Pin keeps one connection from being closed for lack of seats. Its zero value pins none.
type Pin struct {
	mu     sync.Mutex
	member *member
	places int
	ended  bool
}

// Move pins the connection with a remote address instead, or reports that there is no seat and changes
// nothing. It reserves up to two places, for that connection and one that its client has yet to use.
// Pins that share a connection share those. A connection outside any crowd needs no seat.
func (h *Pin) Move(remote net.Addr, places int, need Need) bool {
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
func (h *Pin) Release() { h.release(false) }

// End lets the connection go. Later moves do nothing.
func (h *Pin) End() { h.release(true) }

func (h *Pin) release(end bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended = h.ended || end; h.member != nil {
		crowd := h.member.crowd
		crowd.mu.Lock()
		defer crowd.mu.Unlock()
		crowd.countPin(h.member, h.places, -1)
		h.member = nil
	}
}

// move also returns the connection that must go, if any.
func (c *Crowd) move(h *Pin, to *member, places int, need Need) (loser *member, moved bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.has(to) || to.identity == "" {
		return nil, false
	}
	seats, before := c.seats(), c.pinned[to.identity].places()
	if need == CanWait {
		seats = seats * newSevenths / 7
	}
	c.countPin(h.member, h.places, -1)
	c.countPin(to, places, 1)
	if own := c.pinned[to.identity].places(); own > before && own > pinGreed*(seats-c.allPinned.places()) || c.allPinned.connections > c.seats() {
		c.countPin(to, places, -1)
		c.countPin(h.member, h.places, 1)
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

func (c *Crowd) countPin(m *member, places, change int) {
	if m != nil && c.has(m) {
		before := m.pins.load()
		m.pins[places] += change
		c.charge(m.identity, m.pins.load().minus(before))
	}
}

func (c *Crowd) charge(identity string, change load) {
	c.allPinned = c.allPinned.plus(change)
	if c.pinned[identity] = c.pinned[identity].plus(change); c.pinned[identity] == (load{}) {
		delete(c.pinned, identity)
	}
}
