package socket

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Crowd bounds the connections of some listeners together. At the limit a newcomer takes the place of
// the one that has been idle longest, so leaked connections lock nobody out. If all are busy, the
// newcomer is closed.
type Crowd struct {
	limit     int
	idleAfter time.Duration
	began     time.Time

	mu      sync.Mutex
	members map[*member]struct{}
	dropped atomic.Int64
}

// NewCrowd admits so many connections. One is idle once it has carried nothing for idleAfter.
func NewCrowd(limit int, idleAfter time.Duration) *Crowd {
	return &Crowd{limit: limit, idleAfter: idleAfter, began: time.Now(), members: map[*member]struct{}{}}
}

// Dropped counts the connections that were closed for lack of room.
func (c *Crowd) Dropped() int64 { return c.dropped.Load() }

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
		newcomer := &member{Conn: conn, crowd: l.crowd}
		newcomer.touch()
		loser := l.crowd.admit(newcomer)
		if loser != nil {
			l.crowd.dropped.Add(1)
			loser.Close()
		}
		if loser != newcomer {
			return newcomer, nil
		}
	}
}

// admit returns the connection that must go, if any.
func (c *Crowd) admit(newcomer *member) *member {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.members[newcomer] = struct{}{}; len(c.members) <= c.limit {
		return nil
	}
	loser, oldest := newcomer, int64(time.Since(c.began)-c.idleAfter)
	for m := range c.members {
		if usedAt := m.usedAt.Load(); usedAt < oldest {
			loser, oldest = m, usedAt
		}
	}
	delete(c.members, loser)
	return loser
}

type member struct {
	net.Conn
	crowd  *Crowd
	usedAt atomic.Int64
}

func (m *member) touch() { m.usedAt.Store(int64(time.Since(m.crowd.began))) }

func (m *member) Read(buffer []byte) (int, error) {
	defer m.touch()
	return m.Conn.Read(buffer)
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
	delete(m.crowd.members, m)
	m.crowd.mu.Unlock()
	return m.Conn.Close()
}
