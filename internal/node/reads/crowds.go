package reads

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/internal/shared/sleep"
)

// Go's scheduler has no priorities, so a crowd of reads that keeps the processors busy delays every
// other call on the node, however fair the queues are. A connection with a crowd is therefore paced
// while the node has other clients.
const (
	// crowdCalls is how many calls of one kind to one cell a connection may have before it is paced.
	crowdCalls = 32
	// A crowd gets one read of a cell in each readPace, or one message of a watch in each messagePace,
	// and one KiB in each kibPace. It may run crowdLead ahead.
	readPace    = 200 * time.Microsecond
	messagePace = 20 * time.Microsecond
	kibPace     = 20 * time.Microsecond
	crowdLead   = 20 * time.Millisecond
	// A connection counts as a client of the node for this long after a call.
	companyFor = 5 * time.Second
)

// company knows whether a connection has the node to itself.
type company struct {
	mu sync.Mutex
	// latest made the last call, at latestAt, and otherAt is the last call of any other connection.
	latest            string
	latestAt, otherAt time.Time
}

// call notes a connection's call, and reports whether another has made one lately.
func (c *company) call(connection string, now time.Time) (shared bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if connection != c.latest {
		c.latest, c.otherAt = connection, c.latestAt
	}
	c.latestAt = now
	return now.Sub(c.otherAt) < companyFor
}

// pace waits for a call's turn, if it is one of a crowd, before it takes so much time of its own.
func (r *read) pace(ctx context.Context, work time.Duration) {
	if ahead := r.book(work); ahead > crowdLead {
		sleep.For(ctx, ahead-crowdLead)
	}
}

// spend puts off a crowd's later calls by what an answer has cost.
func (r *read) spend(bytes int) { r.book(time.Duration(r.cost(bytes)>>10) * kibPace) }

func (r *read) book(work time.Duration) (ahead time.Duration) {
	if shared := r.server.company.call(r.connection, time.Now()); r.unpaced || !shared {
		return 0
	}
	return r.place.Book(work, crowdCalls)
}
