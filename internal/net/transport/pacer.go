package transport

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// After computing for handshakeSpell, handshakes rest for handshakeRest. Go looks at its sockets
// only when it runs out of work, or else every 10 ms of a CPU that the node may have little of.
const (
	handshakeSpell = 2 * time.Millisecond
	handshakeRest  = 100 * time.Microsecond
	// On a busy node a rest lasts until all other work has had its turn. The next spell is then as long, up to longestSpell.
	longestSpell = 500 * time.Millisecond
	// dialCost is about what it takes to open and tune a socket.
	dialCost = 200 * time.Microsecond
)

// pacer lets one handshake compute at a time. Hundreds that were all ready to run would keep a small
// node from its renewals for seconds. A handshake that waits for its peer holds up no other.
//
// The oldest goes first. If they took turns, a node with more than it can do in their time would finish none.
type pacer struct {
	tickets atomic.Uint64

	mu    sync.Mutex
	taken bool
	// waiting is in the order of the tickets.
	waiting []waiter

	// Only the holder of the turn uses these.
	since         time.Time
	spent, rested time.Duration
}

type waiter struct {
	ticket uint64
	turn   chan struct{}
}

func (p *pacer) enter(ticket uint64) {
	if turn := p.join(ticket); turn != nil {
		<-turn
	}
	p.since = time.Now()
}

// join takes the turn and returns nil, or returns a channel that is closed when the turn comes.
func (p *pacer) join(ticket uint64) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.taken {
		p.taken = true
		return nil
	}
	turn := make(chan struct{})
	place, _ := slices.BinarySearchFunc(p.waiting, ticket, func(w waiter, ticket uint64) int { return cmp.Compare(w.ticket, ticket) })
	p.waiting = slices.Insert(p.waiting, place, waiter{ticket, turn})
	return turn
}

func (p *pacer) leave() {
	if p.spent += time.Since(p.since); p.spent >= max(handshakeSpell, p.rested) {
		began := time.Now()
		time.Sleep(handshakeRest)
		p.spent = 0
		p.rested = min(time.Since(began), longestSpell)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken = len(p.waiting) > 0
	if p.taken {
		close(p.waiting[0].turn)
		p.waiting = p.waiting[1:]
	}
}

// admitDial waits for a turn, and counts the work that the caller is about to do outside it.
func (p *pacer) admitDial() {
	p.enter(p.tickets.Add(1))
	p.spent += dialCost
	p.leave()
}

// run paces a handshake on the connection.
func (p *pacer) run(conn *corkedConn, handshake func() error) error {
	conn.ticket = p.tickets.Add(1)
	p.enter(conn.ticket)
	defer p.leave()
	conn.pacer = p
	defer func() { conn.pacer = nil }()
	return handshake()
}

func (c *corkedConn) Read(buffer []byte) (int, error) {
	if c.pacer != nil {
		c.pacer.leave()
		defer c.pacer.enter(c.ticket)
	}
	return c.Conn.Read(buffer)
}
