package route

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

// sweepGrain is the least time between two looks at everything that waits.
const sweepGrain = 20 * time.Millisecond

// Each sweep in an unbroken run of them makes the grain a sixteenth coarser, up to this many, so
// that long trouble does not keep the node busy looking at it.
const maxSweepsCounted = 80

// Config is what a Caller needs from its node.
type Config struct {
	Site     string
	Network  transport.Network
	Topology func() *topology.Topology
	Table    *Table
}

// Caller sends requests to groups. It has one timer, and no goroutine while its table suffices.
// It is safe for concurrent use. Callbacks run on the transport's goroutines and must not block.
type Caller struct {
	config  Config
	ctx     context.Context
	stop    context.CancelFunc
	lookups sync.WaitGroup

	mu       sync.Mutex
	closed   bool
	nextID   uint64
	groups   map[group.ID]*groupState
	attempts map[uint64]*attempt
	relayed  map[uint64]relayed
	backlog
	timer           *time.Timer
	wakeAt, sweptAt time.Time
	sweeps          int
	// after holds the callbacks to run once the lock is released.
	after []func()
}

// NewCaller starts to handle the node's KindReply, KindForward and KindBreak messages.
func NewCaller(config Config) *Caller {
	c := &Caller{
		config: config,
		// A reply to the node's previous run must match no request of this one.
		nextID:   rand.Uint64()>>1 + probeID,
		groups:   map[group.ID]*groupState{},
		attempts: map[uint64]*attempt{},
		relayed:  map[uint64]relayed{},
		backlog: backlog{
			ordering:  ordering{stragglers: map[lease]straggler{}, gaps: map[gap]bridge{}},
			resolving: map[string][]*Operation{},
		},
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	config.Network.Handle(transport.KindReply, c.handleReply)
	config.Network.Handle(transport.KindForward, c.handleForward)
	config.Network.Handle(transport.KindBreak, c.handleBreak)
	return c
}

// Table is the table that the caller routes by.
func (c *Caller) Table() *Table { return c.config.Table }

// Close fails everything that waits.
func (c *Caller) Close() {
	c.stop()
	c.mu.Lock()
	c.closed = true
	if c.timer != nil {
		c.timer.Stop()
	}
	c.sweepLocked(time.Now())
	c.unlock()
	c.lookups.Wait()
}

// Leader is the site that last was said to lead a group, or empty.
func (c *Caller) Leader(id group.ID) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.groups[id]; g != nil {
		return g.leader
	}
	return ""
}

func (c *Caller) unlock() {
	for c.unblocked {
		c.unblocked = false
		c.releaseDelayed(time.Now())
	}
	callbacks, ended := c.after, c.ended
	c.after, c.ended, c.lastEnded = nil, nil, nil
	c.mu.Unlock()
	for ended != nil {
		op := ended
		ended, op.next = op.next, nil
		op.Done(op.cell, op.result, op.err)
	}
	for _, callback := range callbacks {
		callback()
	}
}

func (c *Caller) newID() uint64 {
	c.nextID++
	return c.nextID
}

// wake makes sure of a sweep no later than about the given time.
func (c *Caller) wake(at, now time.Time) {
	if soonest := now.Add(sweepGrain + time.Duration(c.sweeps)*sweepGrain/16); at.Before(soonest) {
		at = soonest
	}
	if c.closed || !c.wakeAt.IsZero() && !at.Before(c.wakeAt) {
		return
	}
	c.wakeAt = at
	if c.timer == nil {
		c.timer = time.AfterFunc(at.Sub(now), c.sweep)
	} else {
		c.timer.Reset(at.Sub(now))
	}
}

func (c *Caller) sweep() {
	c.mu.Lock()
	defer c.unlock()
	c.wakeAt = time.Time{}
	now := time.Now()
	if c.sweeps = min(c.sweeps+1, maxSweepsCounted); now.Sub(c.sweptAt) > lateAfter-sweepGrain {
		c.sweeps = 0
	}
	c.sweptAt = now
	c.sweepLocked(now)
}

func (c *Caller) sweepLocked(now time.Time) {
	for _, g := range c.groups {
		c.review(g, now)
		// Clients can name cells that do not exist.
		if len(g.voters)+len(g.calls)+len(g.queue) == 0 {
			delete(c.groups, g.id)
		}
	}
	c.sweepOperations(now)
}

func (c *Caller) handleReply(from string, payload []byte) {
	reply := &wire.Reply{}
	if reply.UnmarshalVTUnsafe(payload) != nil {
		return
	}
	// The names are kept, and must not keep a large body alive with them.
	reply.Leader = strings.Clone(reply.Leader)
	for i, site := range reply.Voters {
		reply.Voters[i] = strings.Clone(site)
	}
	c.mu.Lock()
	defer c.unlock()
	if !c.relayReply(from, reply) {
		c.receive(from, "", reply, time.Now())
	}
}

// handleBreak repeats what was on its way to a site. A parked query is there, and is answered on the next connection.
func (c *Caller) handleBreak(site string, _ []byte) {
	c.mu.Lock()
	defer c.unlock()
	now := time.Now()
	for _, a := range c.attempts {
		if k := a.call; a.voter.site == site && k.lane == transport.LaneRequest && k.request.WaitMs == 0 {
			a.lost = true
			c.wake(now, now)
		}
	}
}

// receive takes a reply from a site, which came through a neighbour if via is set.
func (c *Caller) receive(site, via string, reply *wire.Reply, now time.Time) {
	g := c.groups[group.ID(reply.Group)]
	if g == nil {
		return
	}
	c.config.Table.Learn(g.id, reply.Voters, reply.MembersIndex)
	a := c.attempts[reply.Id]
	if a != nil && (a.voter.site != site || a.call.group != g) {
		return
	}
	news := c.observe(g, site, via, reply, a, now)
	if a != nil {
		delete(c.attempts, reply.Id)
		c.answered(a, reply, now)
	}
	if news {
		c.review(g, now)
	}
	c.flush(g, now)
}
