//go:build ignore

// Load on a cluster through the Go client, with every call, event and answer written down for check.py.
// Usage: load SETTINGS_JSON. It calms down when its input ends. Build it together with wire.go.
//
// Keys: HOME/c/N are fought over; HOME/p/N stay with their owners until a failover, drain or request;
// HOME/b/N/0..2 are a bundle, only ever written as one batch; HOME/u/N are created once.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/client"
)

var settings struct {
	Sites, Homes []string
	Addr         map[string]string
	History      string
	Seed         uint64
	// Identity and Operator are certificates' folders. Epoch is the zero of times on CLOCK_MONOTONIC. Patient calls never give up early.
	Identity, Operator string
	Epoch              float64
	Patient            bool
	// Anchor gives every client the address of a site that is never retired. Force lets some revokes be forced.
	Anchor, Force bool
	// A reader pauses for up to ReadMs, and Revokes of its 100 steps are revokes. Its widest list is of the prefix ListAll.
	ReadMs, Revokes int
	ListAll         string
	// Each home has so many Watches of all its records. A controller that cannot open a session tries again after ReopenMs.
	Watches, ReopenMs int
	// Faults lets controllers crash and their connections stall. PaceMs is the mean pause between a lease's writes.
	Faults                   bool
	PaceMs, Keys, LargeBytes int
}

type row map[string]any

var (
	began          = time.Now()
	ids            atomic.Int64
	mu             sync.Mutex
	out            *bufio.Writer
	random         *rand.Rand
	running        = map[int]*controller{}
	busy           sync.WaitGroup
	loading, calm  = context.WithCancel(context.Background())
	background     = context.Background()
	errorsAndNames = []any{
		client.ErrUnknown, "unknown", client.ErrFenced, "fenced", client.ErrHeld, "held", client.ErrNotFound, "notfound", client.ErrInvalid, "invalid",
		client.ErrVersionMismatch, "mismatch", client.ErrExists, "exists", client.ErrCompacted, "compacted", client.ErrClosed, "closed", client.ErrRefused, "refused",
	}
)

func now() float64 { return time.Since(began).Seconds() }

func roll(n int) int {
	mu.Lock()
	defer mu.Unlock()
	return random.IntN(n)
}

func pick[T any](from []T) T { return from[roll(len(from))] }

func ms(most int) time.Duration { return time.Duration(1+roll(most*1000)) * time.Microsecond }

func nap(d time.Duration) bool {
	select {
	case <-loading.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func note(r row) {
	line, _ := json.Marshal(r)
	mu.Lock()
	defer mu.Unlock()
	out.Write(append(line, '\n'))
}

// done writes down a call that began at start.
func done(op string, start float64, err error, r row) {
	r["op"], r["s"], r["e"], r["r"] = op, start, now(), "ok"
	if err != nil {
		r["r"], r["err"] = "other", err.Error()
		for i := len(errorsAndNames) - 2; i >= 0; i -= 2 {
			if errors.Is(err, errorsAndNames[i].(error)) {
				r["r"] = errorsAndNames[i+1]
			}
		}
		kinds := 0
		for _, kind := range []error{client.ErrFenced, client.ErrHeld, client.ErrNotFound, client.ErrInvalid, client.ErrRefused, client.ErrUnknown} {
			if errors.Is(err, kind) {
				kinds++
			}
		}
		if kinds != 1 {
			r["r"] = "other"
		}
	}
	note(r)
}

// A value names its write and its own length, so that any damage shows.
func newValue() (tag int64, value []byte) {
	size := roll(100)
	if roll(50) == 0 {
		size = roll(settings.LargeBytes)
	}
	tag = ids.Add(1)
	return tag, valueOf(tag, size)
}

func valueOf(tag int64, size int) []byte {
	return append(fmt.Appendf(nil, "%d %d ", tag, size), bytes.Repeat([]byte{byte(tag)}, size)...)
}

func tagOf(value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	if parts := bytes.SplitN(value, []byte(" "), 3); len(parts) == 3 {
		if tag, _ := strconv.ParseInt(string(parts[0]), 10, 64); bytes.Equal(value, valueOf(tag, len(parts[2]))) {
			return tag
		}
	}
	return -1
}

func describe(r client.Record) row {
	return row{"k": r.Key, "f": r.Fence, "v": r.Version, "t": tagOf(r.Value), "o": r.Owner, "q": r.Queue, "b": r.Bundle, "pool": r.Pool}
}

// impatient is a context that now and then ends before a call can.
func impatient() (context.Context, context.CancelFunc) {
	if roll(8) == 0 && !settings.Patient {
		return context.WithTimeout(background, ms(pick([]int{30, 300, 1500})))
	}
	return context.WithCancel(background)
}

func dial(site string, way *wire) *client.Client { return dialAs(settings.Identity, site, way) }

func dialAs(identity, site string, way *wire) *client.Client {
	addrs := []string{settings.Addr[site]}
	for range roll(3) {
		addrs = append(addrs, settings.Addr[pick(settings.Sites)])
	}
	if settings.Anchor {
		addrs = append(addrs, settings.Addr[settings.Sites[0]])
	}
	options := []client.Option{client.WithDialer(way.dial)}
	for identity != "" {
		if config, err := client.LoadIdentity(identity); err == nil {
			options = append(options, client.WithTLS(config))
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	c, err := client.Dial(addrs, options...)
	if err != nil {
		panic(err)
	}
	return c
}

type controller struct {
	id         int64
	name, pool string
	way        wire
	client     *client.Client
	session    atomic.Pointer[client.Session]
	over       atomic.Bool

	mu     sync.Mutex
	leases map[*client.Lease]*tenure
}

type tenure struct {
	*client.Lease
	// writing keeps the order in which writes are made and numbered the same.
	writing  sync.Mutex
	sequence int
	// believed is a time after which Err was nil. It belongs to the sampler.
	believed, told float64
	endedAt        time.Time
}

func (c *controller) tenure(l *client.Lease) *tenure {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leases[l]
}

func (c *controller) notify(e client.Event) {
	l := e.Lease
	r := row{"op": "event", "kind": e.Kind, "c": c.id, "k": l.Key(), "f": l.Fence(), "e": e.At.Sub(began).Seconds()}
	if e.Kind == client.Granted {
		value, version := l.Value()
		r["v"], r["t"], r["pushed"], r["whole"], r["name"] = version, tagOf(value), l.Pushed(), e.Whole, c.name
		t := &tenure{Lease: l}
		c.mu.Lock()
		c.leases[l] = t
		c.mu.Unlock()
		if l.Bundle() == "" || e.Whole {
			busy.Go(func() { c.work(t) })
		}
	}
	note(r)
}

// sample asks each lease whether the controller may act, until well after it has ended.
func (c *controller) sample() {
	for last := false; !last; time.Sleep(10 * time.Millisecond) {
		last = c.over.Load()
		c.mu.Lock()
		for l, t := range c.leases {
			at := now()
			switch err := l.Err(); {
			case err == nil:
				t.believed, t.endedAt = at, time.Time{}
			case t.endedAt.IsZero() && (err == client.ErrLost || err == client.ErrReleased):
				t.endedAt = time.Now()
			case !t.endedAt.IsZero() && time.Since(t.endedAt) > 16*time.Second:
				delete(c.leases, l)
			}
			if t.believed > t.told && (t.believed != at || at > t.told+2 || last) {
				t.told = t.believed
				note(row{"op": "believed", "c": c.id, "k": l.Key(), "f": l.Fence(), "e": t.believed})
			}
		}
		c.mu.Unlock()
	}
}

// write makes one batch. The leases' locks are only tried, so there is no order to keep.
func (c *controller) write(leases []*tenure, remove, async bool, pending *sync.WaitGroup) {
	for _, t := range leases {
		if t == nil || !t.writing.TryLock() {
			return
		}
		defer t.writing.Unlock()
	}
	tag, value := newValue()
	var batch []client.Mutation
	var parts []row
	for _, t := range leases {
		t.sequence++
		m, part := client.Mutation{Lease: t.Lease, Value: value}, row{"k": t.Key(), "f": t.Fence(), "n": t.sequence}
		if remove {
			m.Value, m.Delete = nil, true
		}
		if roll(5) == 0 {
			_, version := t.Value()
			version += uint64(roll(3) / 2)
			m.IfVersion, part["if"] = &version, version
		}
		batch, parts = append(batch, m), append(parts, part)
	}
	r, start := row{"c": c.id, "t": tag, "m": parts, "del": remove}, now()
	if async {
		var options []client.WriteOption
		if batch[0].IfVersion != nil {
			options = append(options, client.IfVersion(*batch[0].IfVersion))
		}
		pending.Add(1)
		leases[0].PutAsync(value, func(version uint64, err error) {
			r["vs"] = []uint64{version}
			done("write", start, err, r)
			pending.Done()
		}, options...)
		return
	}
	ctx, cancel := impatient()
	defer cancel()
	versions, err := c.session.Load().Write(ctx, batch...)
	r["vs"] = versions
	done("write", start, err, r)
}

func family(key string) string { return strings.Split(key, "/")[1] }

func (c *controller) work(t *tenure) {
	for c.session.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	var pending sync.WaitGroup
	kind, lot := family(t.Key()), []*tenure{t}
	if kind == "b" {
		lot = nil
		for _, mate := range t.Mates() {
			lot = append(lot, c.tenure(mate))
		}
	}
	for last := false; !last && nap(ms(2*settings.PaceMs)); {
		// One more step is taken with a lease that is over.
		last = t.Err() == client.ErrLost || t.Err() == client.ErrReleased
		step := roll(100)
		ctx, cancel := impatient()
		switch start := now(); {
		case kind == "b" && len(lot) != 3:
			// A bundle that has come in parts is left alone.
		case kind == "p" && step >= 2 && step < 30:
		case step < 2 && kind != "u" || step < 6 && kind == "c":
			mu.Lock()
			to := running[random.IntN(len(settings.Sites)+3)]
			mu.Unlock()
			if to != nil && to.session.Load() != nil && (kind == "c" || to.pool != "") {
				name := to.name + "@" + to.session.Load().Site()
				done("handoff", start, t.Handoff(ctx, name), row{"c": c.id, "k": t.Key(), "f": t.Fence(), "to": name})
			}
		case step < 20 && kind == "c":
			done("release", start, t.Release(ctx), row{"c": c.id, "k": t.Key(), "f": t.Fence()})
		case step < 27 && kind == "c", step < 4 && kind == "b", step < 40 && kind == "u":
			c.write(lot, true, false, nil)
		case (step >= 97 || last) && kind != "b":
			// A put by the fence alone goes out even if the lease is over.
			tag, value := newValue()
			version, err := c.client.Put(ctx, t.Key(), value, t.Fence())
			done("write", start, err, row{"c": c.id, "t": tag, "del": false, "vs": []uint64{version}, "m": []row{{"k": t.Key(), "f": t.Fence(), "n": 0}}})
		case step < 45 && kind != "b":
			for range 1 + roll(12) {
				c.write(lot, false, true, &pending)
			}
			if roll(2) == 0 {
				pending.Wait()
			}
		case step < 60 && kind != "b":
			batch, home := []*tenure{t}, strings.Split(t.Key(), "/")[0]+"/"
			for _, l := range c.session.Load().Leases() {
				if l != t.Lease && l.Key() != t.Key() && len(batch) < 4 && strings.HasPrefix(l.Key(), home) && family(l.Key()) != "b" {
					batch = append(batch, c.tenure(l))
				}
			}
			c.write(batch, false, false, nil)
		default:
			c.write(lot, false, false, nil)
		}
		cancel()
	}
	pending.Wait()
}

func someKey(kind string) string {
	key := fmt.Sprintf("%s/%s/%d", pick(settings.Homes), kind, roll(settings.Keys))
	if kind == "b" {
		key = fmt.Sprintf("%s/b/%d/%d", pick(settings.Homes), roll(settings.Keys/2), roll(3))
	}
	return key
}

func (c *controller) acquire() {
	s := c.session.Load()
	for nap(ms(4*settings.PaceMs)) && !c.over.Load() {
		kind, how := "c", pick([]string{"try", "try", "queue", "queue", "create", "request", "try-exists", "queue-exists"})
		if n := roll(10); n < 3 && c.pool != "" {
			kind, how = []string{"p", "b", "b"}[n], pick([]string{"create", "create", "request"})
		} else if n == 3 {
			kind, how = "u", "create"
		}
		key := someKey(kind)
		if kind == "u" {
			key = fmt.Sprint(key, "-", ids.Add(1))
		}
		ctx, cancel := impatient()
		ctx, stop := context.WithTimeout(ctx, 20*time.Second)
		unhook := context.AfterFunc(loading, cancel)
		var l *client.Lease
		var err error
		r, start := row{"c": c.id, "how": how, "keys": []string{key}, "name": c.name + "@" + s.Site()}, now()
		switch tag, value := newValue(); {
		case how == "create" && kind == "b":
			stem := key[:len(key)-1]
			var all []*client.Lease
			r["t"], r["keys"] = tag, []string{stem + "0", stem + "1", stem + "2"}
			if all, err = s.CreateBundle(ctx, stem, map[string][]byte{stem + "0": value, stem + "1": value, stem + "2": value}); err == nil {
				l, r["count"] = all[0], len(all)
			}
		case how == "create":
			r["t"] = tag
			l, err = s.Create(ctx, key, value)
		case how == "request":
			l, err = s.Request(ctx, key)
		case how == "try":
			l, err = s.TryAcquire(ctx, key)
		case how == "try-exists":
			l, err = s.TryAcquire(ctx, key, client.IfExists())
		case how == "queue":
			l, err = s.Acquire(ctx, key)
		default:
			l, err = s.Acquire(ctx, key, client.IfExists())
		}
		if err == nil {
			r["f"] = l.Fence()
		}
		done("acquire", start, err, r)
		unhook()
		stop()
		cancel()
	}
}

// run keeps one controller going, and starts another in its place when it crashes, closes or drains.
func run(slot int, site, pool string) {
	for loading.Err() == nil {
		c := &controller{id: ids.Add(1), name: fmt.Sprint("c", slot), pool: pool, leases: map[*client.Lease]*tenure{}}
		c.client = dial(site, &c.way)
		terms := client.Controller{Name: c.name, Pool: pool, Notify: c.notify, TTL: pick([]time.Duration{0, 0, 700 * time.Millisecond, 3 * time.Second, 6 * time.Second})}
		if pool != "" {
			terms.Capacity, terms.Failback = 100000, roll(2) == 0
		}
		s, err := c.client.Open(background, terms)
		if err != nil {
			c.client.Close()
			nap(time.Duration(settings.ReopenMs) * time.Millisecond)
			continue
		}
		c.session.Store(s)
		note(row{"op": "open", "c": c.id, "name": c.name + "@" + s.Site(), "origin": c.name + "@" + site, "pool": pool, "ttl": terms.TTL.Seconds(), "failback": terms.Failback, "e": now()})
		mu.Lock()
		running[slot] = c
		mu.Unlock()
		go c.sample()
		for range 3 {
			busy.Go(c.acquire)
		}
		for !c.over.Load() && nap(ms(10000)) {
			step, start, r := roll(20), now(), row{"c": c.id}
			switch long := ms(pick([]int{500, 2500, 8000})); {
			case step == 0:
				done("drain", start, s.Drain(loading), r)
				fallthrough
			case step == 1:
				done("close", now(), s.Close(background), row{"c": c.id})
				c.over.Store(true)
			case !settings.Faults:
			case step == 2:
				c.over.Store(true)
				done("crash", start, nil, r)
			case step < 6:
				c.way.reset()
				done("reset", start, nil, r)
			case step < 12:
				up, down := long*time.Duration(min(step%3, 1)), long*time.Duration(1-step%3%2)
				c.way.stall(up, down)
				done("stall", start, nil, row{"c": c.id, "up": up.Seconds(), "down": down.Seconds()})
			case step < 15:
				c.way.upDelay.Store(int64(ms(150)))
				c.way.downDelay.Store(int64(ms(150)))
			default:
				c.way.upDelay.Store(0)
				c.way.downDelay.Store(0)
			}
		}
		c.way.upDelay.Store(0)
		c.way.downDelay.Store(0)
		if c.way.stall(0, 0); c.over.Load() {
			c.client.Close()
		}
	}
}

func list(c *client.Client, op, prefix string) {
	start, records := now(), []row{}
	var failure error
	for record, err := range c.List(background, client.Filter{Prefix: prefix, Values: true}) {
		if failure = err; err == nil {
			records = append(records, describe(record))
		}
	}
	done(op, start, failure, row{"prefix": prefix, "records": records})
}

func read(site string) {
	c := dialAs(settings.Operator, site, &wire{})
	for nap(ms(settings.ReadMs)) {
		key, start := someKey(pick([]string{"c", "c", "p", "b"})), now()
		switch step := roll(100); {
		case step < 3:
			list(c, "list", strings.Join(strings.Split(key, "/")[:2], "/")+"/")
		case step == 3:
			if roll(5) == 0 {
				list(c, "list", settings.ListAll)
			}
		case step < 4+settings.Revokes:
			force := settings.Force && family(key) != "b" && roll(2) == 0
			done("revoke", start, c.Revoke(background, key, force), row{"k": key, "force": force})
		default:
			record, err := c.Get(background, key)
			record.Key = key
			done("get", start, err, describe(record))
		}
	}
}

func watch(site, prefix string) {
	c := dial(site, &wire{})
	for after := client.Now; ; time.Sleep(20 * time.Millisecond) {
		id, start := ids.Add(1), now()
		for change, err := range c.Watch(background, prefix, after) {
			switch r := describe(change.Record); {
			case err != nil:
				if done("watch-ended", start, err, row{"w": id, "prefix": prefix, "after": after}); errors.Is(err, client.ErrCompacted) {
					after = client.Now
				}
			case change.Kind == client.Started:
				done("watch", start, nil, row{"w": id, "prefix": prefix, "rev": change.Revision, "now": after == client.Now})
				after = change.Revision
			default:
				after = change.Revision
				note(row{"op": "change", "w": id, "kind": change.Kind, "rev": after, "e": now(), "k": r["k"], "f": r["f"], "v": r["v"], "t": r["t"], "o": r["o"]})
			}
		}
	}
}

func main() {
	settings.ReadMs, settings.Revokes, settings.Watches, settings.ReopenMs = 100, 2, 1, 1000
	if err := json.Unmarshal([]byte(os.Args[1]), &settings); err != nil {
		panic(err)
	}
	var clock unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &clock)
	began = time.Now().Add(-time.Duration(clock.Nano()) + time.Duration(settings.Epoch*1e9))
	file, err := os.Create(settings.History)
	if err != nil {
		panic(err)
	}
	out, random = bufio.NewWriterSize(file, 1<<20), rand.New(rand.NewPCG(settings.Seed, 1))
	for slot, site := range settings.Sites {
		busy.Go(func() { run(slot, site, "p") })
		busy.Go(func() { read(site) })
	}
	for i, home := range settings.Homes {
		if i < 3 {
			busy.Go(func() { run(len(settings.Sites)+i, pick(settings.Sites), "") })
		}
		for range settings.Watches {
			go watch(pick(settings.Sites), home+"/")
		}
		go watch(pick(settings.Sites), home+"/c/1")
	}
	// Each line of input is a note of a fault, and the last says that all have healed.
	for input := bufio.NewReader(os.Stdin); ; {
		line, err := input.ReadString('\n')
		if err == io.EOF {
			break
		}
		note(row{"op": "fault", "what": strings.TrimSpace(line), "e": now()})
	}
	calm()
	note(row{"op": "calm", "e": now()})
	idle := make(chan bool)
	go func() { time.Sleep(time.Second); busy.Wait(); close(idle) }()
	select {
	case <-idle:
	case <-time.After(40 * time.Second):
		note(row{"op": "hang", "e": now()})
	}
	time.Sleep(18 * time.Second)
	reader := dialAs(settings.Operator, settings.Sites[0], &wire{})
	for range 2 {
		list(reader, "final", "")
		mu.Lock()
		var controllers []*controller
		for _, c := range running {
			controllers = append(controllers, c)
		}
		mu.Unlock()
		held := []row{}
		for _, c := range controllers {
			for _, l := range c.session.Load().Leases() {
				held = append(held, row{"c": c.id, "k": l.Key(), "f": l.Fence(), "state": fmt.Sprint(l.Err())})
			}
		}
		note(row{"op": "leases", "held": held, "e": now()})
		time.Sleep(3 * time.Second)
	}
	mu.Lock()
	out.Flush()
	os.Exit(0)
}
