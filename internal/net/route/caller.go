package route

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// Config is what a Caller needs from its node.
type Config struct {
	Site     string
	Network  transport.Network
	Topology func() *topology.Topology
	Table    *Table
	// Strain is [threads.Strain] if nil.
	Strain func() strain.Reading
	// SharesCanvasses reports whether all nodes take KindCanvass. If not, or if it is nil, this one asks the cells itself.
	SharesCanvasses func() bool
}

// Caller sends requests to groups. It has one timer, and no goroutine while its table suffices.
// It is safe for concurrent use. Callbacks run on the transport's goroutines and must not block.
type Caller struct {
	config  Config
	ctx     context.Context
	stop    context.CancelFunc
	lookups sync.WaitGroup

	mu    sync.Mutex
	core  *stream.Caller
	alarm sleep.Alarm
	armed time.Time

	redirectedAt time.Time
	seeking      seeking
	questions    questions
	canvasser    canvasser
	// findings counts the questions about hosts.
	findings atomic.Uint32

	// errands are the changes whose callers could not wait for mu. The first is being made.
	errandsMu sync.Mutex
	errands   []func()
}

// NewCaller starts to handle the node's KindReply, KindProxy, KindBreak, KindRefused and KindCanvass messages.
func NewCaller(config Config) *Caller {
	if config.Strain == nil {
		config.Strain = threads.Strain
	}
	c := &Caller{config: config}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.core = stream.New(stream.Config{
		Site: config.Site, Network: ports{c}, Map: config.Table, Surroundings: ports{c}, LeastCopyWeight: leastCopyWeight,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), PushBytes: int(budget.Bytes(budget.ClientWrites) / 8),
	})
	c.alarm.Ring = func() { c.with(c.wake) }
	config.Network.Handle(transport.KindReply, func(from string, payload []byte) {
		if reply := new(wire.Reply); reply.UnmarshalVTUnsafe(payload) == nil {
			if stream.AnnouncesFailover(reply) {
				budget.PutOffCollection()
			}
			c.with(func() { c.core.Receive(from, reply) })
		}
	})
	config.Network.Handle(transport.KindProxy, func(from string, payload []byte) { c.with(func() { c.core.Proxy(from, payload) }) })
	config.Network.Handle(transport.KindBreak, func(site string, _ []byte) { c.with(func() { c.core.Broke(site) }) })
	config.Network.Handle(transport.KindRefused, func(site string, _ []byte) { c.with(func() { c.core.Refused(site) }) })
	config.Network.Handle(transport.KindCanvass, c.onCanvass)
	return c
}

// wake is the change that the timer makes.
func (c *Caller) wake() {
	if late := time.Since(c.armed); late >= 0 && !c.armed.IsZero() {
		threads.Woke(late)
	}
	c.armed = time.Time{}
	c.core.SetStrain(c.config.Strain())
	c.redirect()
}

// with makes a change to the core, and runs the callbacks once the lock is free.
func (c *Caller) with(change func()) {
	c.mu.Lock()
	now := time.Now()
	c.core.SetTime(now)
	c.core.SetStrain(c.config.Strain())
	change()
	callbacks, due := c.core.Finish()
	if !due.IsZero() && !due.Equal(c.armed) && c.ctx.Err() == nil {
		c.armed = due
		c.alarm.Set(due.Sub(now))
	}
	c.mu.Unlock()
	callbacks.Run()
}

// soon is like with, but never waits for the lock, which writes may hold. Its changes are made in order.
func (c *Caller) soon(change func()) {
	c.errandsMu.Lock()
	defer c.errandsMu.Unlock()
	if c.errands = append(c.errands, change); len(c.errands) == 1 {
		go c.runErrands(c.errands)
	}
}

func (c *Caller) runErrands(errands []func()) {
	for len(errands) > 0 {
		c.with(func() {
			for _, change := range errands {
				change()
			}
		})
		c.errandsMu.Lock()
		if c.errands = c.errands[len(errands):]; len(c.errands) == 0 {
			c.errands = nil
		}
		errands = c.errands
		c.errandsMu.Unlock()
	}
}

// Behind is [stream.Caller.Behind].
func (c *Caller) Behind() (behind bool) {
	c.with(func() { behind = c.core.Behind() })
	return behind
}

// Table is the table that the caller routes by.
func (c *Caller) Table() *Table { return c.config.Table }

// Close fails everything that waits.
func (c *Caller) Close() {
	c.stop()
	c.with(c.core.Close)
	c.with(c.alarm.Stop)
	c.canvasser.close()
	c.lookups.Wait()
}

// Submit starts operations. Those of one session for one cell are sent in order, in as few frames as fit.
func (c *Caller) Submit(operations ...*Operation) { c.with(func() { c.core.Submit(operations...) }) }

// Sighting returns what the node has heard of a group.
func (c *Caller) Sighting(id group.ID) Sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.core.SetTime(time.Now())
	return c.core.Sighting(id)
}

// Leader is the site that last was said to lead a group, or empty.
func (c *Caller) Leader(id group.ID) string { return c.Sighting(id).Leader }
