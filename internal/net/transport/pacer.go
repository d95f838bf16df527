package transport

import "time"

// After computing for handshakeSpell, handshakes rest for handshakeRest. Go looks at its sockets
// only when it runs out of work, or else every 10 ms of a CPU that the node may have little of.
const (
	handshakeSpell = 2 * time.Millisecond
	handshakeRest  = 100 * time.Microsecond
	// dialCost is about what it takes to open and tune a socket.
	dialCost = 200 * time.Microsecond
)

// pacer lets one handshake compute at a time. Hundreds that were all ready to run would keep a small
// node from its renewals for seconds. A handshake that waits for its peer holds up no other.
type pacer struct {
	// turn is a channel, since a mutex would let newcomers overtake.
	turn  chan struct{}
	since time.Time
	spent time.Duration
}

func (p *pacer) enter() {
	p.turn <- struct{}{}
	p.since = time.Now()
}

func (p *pacer) leave() {
	if p.spent += time.Since(p.since); p.spent >= handshakeSpell {
		p.spent = 0
		time.Sleep(handshakeRest)
	}
	<-p.turn
}

// admitDial waits for a turn, and counts the work that the caller is about to do outside it.
func (p *pacer) admitDial() {
	p.enter()
	p.spent += dialCost
	p.leave()
}

// run paces a handshake on the connection.
func (p *pacer) run(conn *corkedConn, handshake func() error) error {
	p.enter()
	defer p.leave()
	conn.pacer = p
	defer func() { conn.pacer = nil }()
	return handshake()
}

func (c *corkedConn) Read(buffer []byte) (int, error) {
	if c.pacer != nil {
		c.pacer.leave()
		defer c.pacer.enter()
	}
	return c.Conn.Read(buffer)
}
