package inflow

import (
	"cmp"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lobbyPart of a crowd's places is kept for connections that have yet to say whose they are.
	lobbyPart = 16
	// Only as many of them may have sent more than briefBytes. TLS would keep 256 KiB of each one's handshake.
	briefBytes = 48 << 10
	// standTime is how long a connection that stands has to get a pin, before another may have its place.
	standTime = 250 * time.Millisecond
	// Up to standingPart of the seats go to such connections, if those in them can never be pinned.
	standingPart = 4
	// A stranger waits up to turnTime for a place in a lobby that others are leaving.
	turnTime = 300 * time.Millisecond
)

var errWordy = errors.New("too many strangers are sending long handshakes")

// Crowd bounds the connections of some listeners together, and shares them among identities.
//
// At the limit a stranger waits its turn while handshakes end. Otherwise it takes the place of the stranger that has been idle longest, or is closed.
// Once it has proved its identity it takes the seat of a connection of the identity that has most.
// Among equals only an idle connection makes way, so that leaked ones lock nobody out.
//
// A connection under a [Pin] never makes way, and does not count against its identity there. One that finds
// no seat and may yet be pinned stands in half of the lobby, or else in the seat of one that never may. With a pin it takes the seat of any that has none.
type Crowd struct {
	limit     int
	idleAfter time.Duration
	began     time.Time

	mu sync.Mutex
	// members has the connections of each identity, and the strangers' under no name.
	members map[string]map[*member]struct{}
	// count is all members, and wordy the strangers that have sent more than briefBytes.
	count, wordy int
	// standing has the members with an identity and no seat.
	standing map[*member]struct{}
	// pinned is what each identity's pins take.
	pinned    map[string]load
	allPinned load
	dropped   atomic.Int64
	// namedAt is when a stranger last said whose it is, and turn is closed at the next.
	namedAt time.Time
	turn    chan struct{}
}

// NewCrowd admits so many connections. One is idle once it has carried nothing for idleAfter.
func NewCrowd(limit int, idleAfter time.Duration) *Crowd {
	return &Crowd{
		limit: limit, idleAfter: idleAfter, began: time.Now(), turn: make(chan struct{}),
		members: map[string]map[*member]struct{}{}, standing: map[*member]struct{}{}, pinned: map[string]load{},
	}
}

// Dropped counts the connections that were closed for lack of seats.
func (c *Crowd) Dropped() int64 { return c.dropped.Load() }

// Disperse closes every connection, in whatever state its handshake is.
func (c *Crowd) Disperse() {
	var all []*member
	c.mu.Lock()
	for _, its := range c.members {
		all = slices.AppendSeq(all, maps.Keys(its))
	}
	c.mu.Unlock()
	for _, m := range all {
		m.Close()
	}
}

// Listener makes a listener's connections part of the crowd.
func (c *Crowd) Listener(listener net.Listener) net.Listener { return crowdListener{listener, c} }

type crowdListener struct {
	net.Listener
	crowd *Crowd
}

func (l crowdListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		l.crowd.awaitTurn()
		newcomer := &member{Conn: conn, crowd: l.crowd}
		newcomer.touch()
		if l.crowd.drop(l.crowd.admit(newcomer)) != newcomer {
			return newcomer, nil
		}
	}
}

// awaitTurn keeps later strangers in the kernel's queue, in order. If they were closed, those that dial most often would get the places.
func (c *Crowd) awaitTurn() {
	for {
		c.mu.Lock()
		full, left, turn := c.count >= c.limit, turnTime-time.Since(c.namedAt), c.turn
		c.mu.Unlock()
		if !full || left <= 0 {
			return
		}
		select {
		case <-turn:
		case <-time.After(left):
		}
	}
}

// admit returns the connection that must go, if any.
func (c *Crowd) admit(newcomer *member) *member {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.add(newcomer); c.count <= c.limit {
		return nil
	}
	loser, _ := c.idlest("")
	if !c.idle(loser) {
		loser = newcomer
	}
	c.remove(loser)
	return loser
}

// name gives a stranger its identity, and returns the connection that must go, if any.
func (c *Crowd) name(newcomer *member, identity string, mayPin bool) *member {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.remove(newcomer) {
		return nil
	}
	close(c.turn)
	c.namedAt, c.turn = time.Now(), make(chan struct{})
	newcomer.identity, newcomer.mayPin, newcomer.namedAt = identity, mayPin, c.namedAt
	if c.add(newcomer); c.seated() <= c.seats() {
		return nil
	}
	_, own := c.idlest(identity)
	// One that may be pinned has its time for that.
	loser, most := c.yielder(func(m *member) bool { return mayPin || !m.mayPin || time.Since(m.namedAt) >= standTime })
	if loser == nil || most <= own && !c.idle(loser) {
		if loser = newcomer; mayPin {
			loser = c.stand(newcomer)
		}
	}
	if loser != nil {
		c.remove(loser)
	}
	return loser
}

func (c *Crowd) seats() int { return c.limit - c.limit/lobbyPart }

func (c *Crowd) seated() int {
	return c.count - len(c.members[""]) - min(len(c.standing), c.mostStanding())
}

func (c *Crowd) mostStanding() int { return c.limit / lobbyPart / 2 }

// yielder is the idlest connection of the identities that have most that could make way, among those that may be asked to.
func (c *Crowd) yielder(asked func(*member) bool) (yielder *member, most int) {
	for name := range c.members {
		m, count := c.idlest(name)
		if name != "" && m != nil && asked(m) && (count > most || count == most && m.usedAt.Load() < yielder.usedAt.Load()) {
			yielder, most = m, count
		}
	}
	return yielder, most
}

// stand lets a newcomer wait for a pin, and returns the connection that must go, if any.
func (c *Crowd) stand(newcomer *member) (loser *member) {
	if c.standing[newcomer] = struct{}{}; len(c.standing) <= c.mostStanding() {
		return nil
	}
	loser = newcomer
	for m := range c.standing {
		if time.Since(m.namedAt) >= standTime && m.namedAt.Before(loser.namedAt) {
			loser = m
		}
	}
	if len(c.standing) <= c.seats()/standingPart && !c.idle(loser) {
		sitter, _ := c.yielder(func(m *member) bool { return !m.mayPin })
		loser = cmp.Or(sitter, loser)
	}
	return loser
}

// indulge reports whether a stranger may go on with a long handshake.
func (c *Crowd) indulge(m *member) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, stranger := c.members[""][m]; stranger && !m.wordy {
		if c.wordy > c.limit/lobbyPart {
			return false
		}
		m.wordy, c.wordy = true, c.wordy+1
	}
	return true
}

// idlest counts the connections of an identity that neither stand nor are pinned, and returns the idlest of them.
func (c *Crowd) idlest(identity string) (idlest *member, count int) {
	for m := range c.members[identity] {
		if _, standing := c.standing[m]; standing || m.pins != (pins{}) {
			continue
		}
		if count++; idlest == nil || m.usedAt.Load() < idlest.usedAt.Load() {
			idlest = m
		}
	}
	return idlest, count
}

func (c *Crowd) has(m *member) bool {
	_, present := c.members[m.identity][m]
	return present
}

func (c *Crowd) idle(m *member) bool { return m.usedAt.Load() < int64(time.Since(c.began)-c.idleAfter) }

func (c *Crowd) add(m *member) {
	if c.members[m.identity] == nil {
		c.members[m.identity] = map[*member]struct{}{}
	}
	c.members[m.identity][m] = struct{}{}
	c.count++
}

func (c *Crowd) remove(m *member) (present bool) {
	its := c.members[m.identity]
	if _, present = its[m]; present {
		c.count--
		delete(c.standing, m)
		c.charge(m.identity, load{}.minus(m.pins.load()))
		if m.wordy {
			m.wordy, c.wordy = false, c.wordy-1
		}
		if delete(its, m); len(its) == 0 {
			delete(c.members, m.identity)
		}
	}
	return present
}

func (c *Crowd) drop(loser *member) *member {
	if loser != nil {
		c.dropped.Add(1)
		loser.Close()
	}
	return loser
}

type member struct {
	net.Conn
	crowd  *Crowd
	usedAt atomic.Int64
	named  atomic.Bool
	// read counts a stranger's bytes, for its one reader.
	read int
	// These are guarded by the crowd's lock.
	identity string
	mayPin   bool
	namedAt  time.Time
	wordy    bool
	pins     pins
}

// memberAddr is how a member is found under the layers that wrap it.
type memberAddr struct {
	net.Addr
	member *member
}

func (m *member) RemoteAddr() net.Addr { return memberAddr{m.Conn.RemoteAddr(), m} }

// Identify tells a connection's crowd, if it has one, whose it is and whether that may get a [Pin]. It asks only
// once, and may close the connection. The handshake must be complete: until then a certificate proves nothing.
func Identify(conn net.Conn, identity func() (name string, mayPin bool)) {
	if addr, crowded := conn.RemoteAddr().(memberAddr); crowded && !addr.member.named.Swap(true) {
		crowd := addr.member.crowd
		name, mayPin := identity()
		crowd.drop(crowd.name(addr.member, name, mayPin))
	}
}

func (m *member) touch() { m.usedAt.Store(int64(time.Since(m.crowd.began))) }

func (m *member) Read(buffer []byte) (int, error) {
	defer m.touch()
	if m.named.Load() {
		return m.Conn.Read(buffer)
	}
	if m.read > briefBytes && !m.crowd.indulge(m) {
		return 0, errWordy
	}
	n, err := m.Conn.Read(buffer)
	m.read += n
	return n, err
}

func (m *member) Write(data []byte) (int, error) {
	defer m.touch()
	return m.Conn.Write(data)
}

// CloseWrite lets an HTTP server refuse a large request without a reset overtaking the answer.
func (m *member) CloseWrite() error {
	if conn, ok := m.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}

func (m *member) Close() error {
	m.crowd.mu.Lock()
	m.crowd.remove(m)
	m.crowd.mu.Unlock()
	return m.Conn.Close()
}
