package drill

// This is cases/failover/lib/controller.go on virtual time, with what the cases ask of its events.

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/virtual"
	"example.com/kestrel/internal/shared/presence"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// glance is how often a case looks at what its controllers have said.
	glance = 50 * time.Millisecond
	never  = time.Duration(math.MaxInt64)
)

// flags are a controller's. It runs on the machine of its first site, unless on names another.
type flags struct {
	on, pool   string
	capacity   int
	ttl, pause time.Duration
	// write is the bytes of each write, or zero for none.
	write int
	// unready says that the case does not wait until the controller stands by.
	unready bool
}

type caseEvent struct {
	kind, key string
	at        time.Time
}

type caseController struct {
	fleet    *caseFleet
	name     string
	process  *virtual.Process
	commands chan func(context.Context, *client.Session)

	mu     sync.Mutex
	events []caseEvent
}

// controller starts one that lists the sites' nodes.
func (f *caseFleet) controller(name string, with flags, sites ...string) *caseController {
	c := &caseController{fleet: f, name: name, commands: make(chan func(context.Context, *client.Session))}
	var addrs, env []string
	for _, site := range sites {
		addrs = append(addrs, f.cluster.Site(site).Addr)
	}
	// Virtual machines share one kernel, in which every node would find every presence.
	if f.silentDeaths || with.on != "" {
		env = []string{presence.Variable + "=off"}
	}
	c.process = f.network.NewMachine(f.ip[cmp.Or(with.on, sites[0])]).Start(env, func(ctx context.Context, _ <-chan os.Signal) error {
		return c.run(ctx, addrs, with)
	})
	f.Cleanup(func() {
		if c.kill(); f.Failed() {
			f.Log(c.story())
		}
	})
	started := map[bool]string{false: "ready", true: "open"}[with.unready]
	require.True(f, until(30*time.Second, glance, func() bool { return c.saw(started) }), "%s did not start", name)
	return c
}

func (c *caseController) run(ctx context.Context, addrs []string, with flags) error {
	kestrel, err := client.Dial(addrs)
	if err != nil {
		return err
	}
	session, err := kestrel.Open(ctx, client.Controller{
		Name: c.name, Pool: with.pool, Capacity: with.capacity, TTL: with.ttl,
		Notify: func(e client.Event) { c.say(fmt.Sprint(e.Kind), e.Lease.Key()) },
		Work: func(ctx context.Context, lease *client.Lease) {
			c.say("working", lease.Key())
			for with.write > 0 && ctx.Err() == nil {
				if _, err := lease.Put(ctx, make([]byte, with.write)); err == nil {
					c.say("written", lease.Key())
				}
				sleep.For(ctx, cmp.Or(with.pause, 200*time.Millisecond))
			}
		},
	})
	if err != nil {
		return err
	}
	c.say("open", "")
	go func() {
		for session.WaitStandby(ctx) != nil {
			time.Sleep(100 * time.Millisecond)
		}
		c.say("ready", "")
	}()
	for command := range c.commands {
		go command(ctx, session)
	}
	return nil
}

func (c *caseController) say(kind, key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.events = append(c.events, caseEvent{kind, key, time.Now()})
}

func (c *caseController) tell(command func(context.Context, *client.Session)) { c.commands <- command }

func (c *caseController) create(keys ...string) {
	for _, key := range keys {
		c.tell(func(ctx context.Context, session *client.Session) { _, _ = session.Create(ctx, key, []byte("v")) })
	}
}

func (c *caseController) take(keys ...string) *caseController {
	began := time.Now()
	c.create(keys...)
	require.NotEqual(c.fleet, never, c.works(began, 20*time.Second, keys...), "no grant of %s", keys[0])
	return c
}

func (c *caseController) kill() time.Time {
	_ = c.process.Signal(syscall.SIGKILL)
	return time.Now()
}

// seen lists the times of some events since a moment: those of the keys, or of any if none is given.
func (c *caseController) seen(kind string, since time.Time, keys ...string) (times []time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.events {
		if e.kind == kind && !e.at.Before(since) && (len(keys) == 0 || slices.Contains(keys, e.key)) {
			times = append(times, e.at)
		}
	}
	return times
}

func (c *caseController) saw(kind string, keys ...string) bool {
	return len(c.seen(kind, time.Time{}, keys...)) > 0
}

// works is the time from since until the controller has been able to act on each of the keys, or never after limit.
func (c *caseController) works(since time.Time, limit time.Duration, keys ...string) (longest time.Duration) {
	for _, key := range keys {
		longest = max(longest, first(since, limit, func() []time.Time { return c.seen("working", since, key) }))
	}
	return longest
}

// first is the time from since to the earliest of some times, or never if there is none after limit.
func first(since time.Time, limit time.Duration, times func() []time.Time) time.Duration {
	if !until(time.Until(since.Add(limit)), glance, func() bool { return len(times()) > 0 }) {
		return never
	}
	return slices.MinFunc(times(), time.Time.Compare).Sub(since)
}

// firstOf is first for an event of any of some controllers.
func firstOf(controllers []*caseController, kind string, since time.Time, limit time.Duration) time.Duration {
	return first(since, limit, func() (times []time.Time) {
		for _, c := range controllers {
			times = append(times, c.seen(kind, time.Time{})...)
		}
		return times
	})
}

// story has the controller's last events, other than its writes.
func (c *caseController) story() string {
	const most = 14
	c.mu.Lock()
	defer c.mu.Unlock()
	var told []string
	for _, e := range c.events {
		if e.kind != "written" {
			told = append(told, fmt.Sprintf("%s %.1f s ago;", e.kind, time.Since(e.at).Seconds()))
		}
	}
	return fmt.Sprint(c.name, " saw: ", told[max(len(told)-most, 0):])
}
