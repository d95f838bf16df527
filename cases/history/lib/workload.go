//go:build ignore

// Controllers that do all in Work, on records that are never deleted, with every call written down for workload.py.
// Usage: workload SETTINGS_JSON. It calms down when its input ends. Build it together with wire.go.
//
// Keys: HOME/b/N/I are bundles of 1 to 5 records that are only written as one batch; HOME/g/N/I are bundles that grow;
// HOME/q/N are queued for; HOME/h/N are written over HTTP in pipelines; HOME/s/N are many, and written once.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

var settings struct {
	Sites, Homes []string
	Addr, HTTP   map[string]string
	History      string
	// Faults lets controllers crash and their connections stall.
	Faults                   bool
	PaceMs, Keys, LargeBytes int
}

type row map[string]any

const stillRecords = 1500

var (
	began         = time.Now()
	ids           atomic.Int64
	mu            sync.Mutex
	out           *bufio.Writer
	running       = map[int]*controller{}
	loading, calm = context.WithCancel(context.Background())
	background    = context.Background()
	names         = []any{
		client.ErrUnknown, "unknown", client.ErrFenced, "fenced", client.ErrHeld, "held", client.ErrNotFound, "notfound", client.ErrInvalid, "invalid",
		client.ErrVersionMismatch, "mismatch", client.ErrExists, "exists", client.ErrCompacted, "compacted", client.ErrClosed, "closed", client.ErrRefused, "refused",
	}
)

func now() float64 { return time.Since(began).Seconds() }

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

func ms(most int) time.Duration { return time.Duration(1+rand.IntN(most*1000)) * time.Microsecond }

func nap(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func note(op string, r row) {
	if r["op"] = op; r["e"] == nil {
		r["e"] = now()
	}
	line, _ := json.Marshal(r)
	mu.Lock()
	defer mu.Unlock()
	out.Write(append(line, '\n'))
}

func done(op string, start float64, err error, r row) {
	if r["s"], r["r"] = start, "ok"; err != nil {
		r["r"], r["err"] = "other", err.Error()
		for i := len(names) - 2; i >= 0; i -= 2 {
			if errors.Is(err, names[i].(error)) {
				r["r"] = names[i+1]
			}
		}
	}
	note(op, r)
}

func newValue() (int64, []byte) {
	tag, size := ids.Add(1), 0
	if rand.IntN(50) == 0 {
		size = rand.IntN(settings.LargeBytes)
	}
	return tag, append(fmt.Appendf(nil, "%d ", tag), make([]byte, size)...)
}

func tagOf(value []byte) int {
	word, _, _ := bytes.Cut(value, []byte(" "))
	tag, _ := strconv.Atoi(string(word))
	return tag
}

func describe(r client.Record) row {
	return row{"k": r.Key, "f": r.Fence, "v": r.Version, "t": tagOf(r.Value), "o": r.Owner, "q": r.Queue, "pool": r.Pool}
}

func dial(site string, way *wire) *client.Client {
	c, err := client.Dial([]string{settings.Addr[site], settings.Addr[pick(settings.Sites)]}, client.WithDialer(way.dial))
	if err != nil {
		panic(err)
	}
	return c
}

func family(key string) string { return strings.Split(key, "/")[1] }

func stem(key string) string { return key[:strings.LastIndex(key, "/")+1] }

type controller struct {
	id      int64
	name    string
	way     wire
	client  *client.Client
	session *client.Session
	ready   chan struct{}
	asking  context.Context
	stop    context.CancelFunc
	askers  sync.WaitGroup
}

func (c *controller) write(ctx context.Context, lot []*client.Lease, exact bool) error {
	tag, value := newValue()
	var batch []client.Mutation
	var parts []row
	for _, l := range lot {
		m, part := client.Mutation{Lease: l, Value: value}, row{"k": l.Key(), "f": l.Fence()}
		if _, version := l.Value(); exact {
			m.IfVersion, part["if"] = &version, version
		}
		batch, parts = append(batch, m), append(parts, part)
	}
	start := now()
	versions, err := c.session.Write(ctx, batch...)
	done("write", start, err, row{"c": c.id, "t": tag, "m": parts, "vs": versions})
	return err
}

func (c *controller) work(ctx context.Context, l *client.Lease) {
	start, mates, kind := now(), l.Mates(), family(l.Key())
	value, version := l.Value()
	var keys []string
	for _, mate := range mates {
		keys = append(keys, mate.Key())
	}
	if ctx.Err() == nil {
		note("work", row{"c": c.id, "k": l.Key(), "f": l.Fence(), "v": version, "t": tagOf(value), "mates": keys, "s": start})
	}
	<-c.ready
	believed := 0.0
	defer func() { note("believed", row{"c": c.id, "k": l.Key(), "f": l.Fence(), "e": believed}) }()
	for at := now(); ctx.Err() == nil; at = now() {
		if ctx.Err() == nil {
			believed = at
		}
		switch step := rand.IntN(100); {
		case loading.Err() != nil || kind == "q" || kind == "s" || !strings.HasSuffix(l.Key(), "/0"):
			nap(ctx, ms(200))
			continue
		case step < 2:
			mu.Lock()
			to := running[rand.IntN(len(settings.Sites))]
			mu.Unlock()
			if to != nil && to.name != c.name {
				name := to.name + "@" + to.session.Site()
				done("handoff", at, l.Handoff(ctx, name), row{"c": c.id, "k": l.Key(), "f": l.Fence(), "to": name})
			}
		case step < 8 && kind == "g" && len(l.Mates()) < 40:
			tag, value := newValue()
			key := fmt.Sprint(stem(l.Key()), "x", tag)
			_, err := c.session.Create(ctx, key, value, client.InBundle(l.Bundle()))
			done("grow", at, err, row{"c": c.id, "k": key, "t": tag, "f": l.Fence()})
		default:
			c.write(ctx, l.Mates(), step%2 == 0)
		}
		nap(ctx, ms(2*settings.PaceMs))
	}
	if errors.Is(context.Cause(ctx), client.ErrRecalled) && kind == "b" && strings.HasSuffix(l.Key(), "/0") {
		// A last word, to the mates as they were.
		time.Sleep(ms(100))
		note("parting", row{"c": c.id, "k": l.Key(), "f": l.Fence(), "mates": len(l.Mates()), "state": fmt.Sprint(l.Err())})
		c.write(background, l.Mates(), false)
	}
}

func (c *controller) ask() {
	for nap(c.asking, ms(10*settings.PaceMs)) {
		n, start := rand.IntN(settings.Keys), now()
		kind := pick([]string{"b", "b", "g"})
		label, size := fmt.Sprintf("%s/%s/%d/", pick(settings.Homes), kind, n), 1+n%5
		if kind == "g" {
			size = 1
		}
		ctx, cancel := context.WithTimeout(c.asking, pick([]time.Duration{ms(200), 20 * time.Second, 20 * time.Second, 20 * time.Second}))
		key := fmt.Sprint(label, rand.IntN(size))
		_, err := c.session.Request(ctx, key)
		done("request", start, err, row{"c": c.id, "k": key, "gaveUp": ctx.Err() != nil})
		if errors.Is(err, client.ErrNotFound) {
			tag, value := newValue()
			values := map[string][]byte{}
			for i := range size {
				values[fmt.Sprint(label, i)] = value
			}
			start = now()
			_, err = c.session.CreateBundle(ctx, label, values)
			done("create", start, err, row{"c": c.id, "keys": slices.Collect(maps.Keys(values)), "t": tag})
		}
		cancel()
	}
}

func (c *controller) queue(key string) {
	for nap(c.asking, ms(300)) {
		start := now()
		l, err := c.session.Acquire(c.asking, key)
		r := row{"c": c.id, "k": key, "name": c.name + "@" + c.session.Site(), "gaveUp": c.asking.Err() != nil}
		if err == nil {
			r["f"] = l.Fence()
		}
		if done("queue", start, err, r); err == nil {
			c.write(background, []*client.Lease{l}, true)
			time.Sleep(ms(200))
			start = now()
			done("release", start, l.Release(background), row{"c": c.id, "k": key, "f": l.Fence()})
		}
	}
}

func open(slot int, site string) *controller {
	for {
		c := &controller{id: ids.Add(1), name: fmt.Sprint("c", slot), ready: make(chan struct{})}
		c.client = dial(site, &c.way)
		c.asking, c.stop = context.WithCancel(loading)
		terms := client.Controller{Name: c.name, Pool: "p", Capacity: 20000, Failback: slot%2 == 0, Work: c.work, TTL: pick([]time.Duration{0, 0, 4 * time.Second})}
		terms.Notify = func(e client.Event) {
			if family(e.Lease.Key()) != "s" {
				note("event", row{"kind": e.Kind, "c": c.id, "k": e.Lease.Key(), "f": e.Lease.Fence(), "e": e.At.Sub(began).Seconds(), "pushed": e.Lease.Pushed()})
			}
		}
		var err error
		if c.session, err = c.client.Open(background, terms); err != nil {
			c.client.Close()
			continue
		}
		close(c.ready)
		note("open", row{"c": c.id, "name": c.name + "@" + c.session.Site(), "ttl": terms.TTL.Seconds()})
		return c
	}
}

func run(slot int, site string) {
	var next *controller
	for loading.Err() == nil || next != nil {
		c := next
		if next = nil; c == nil {
			c = open(slot, site)
		}
		mu.Lock()
		running[slot] = c
		mu.Unlock()
		c.askers.Go(c.ask)
		for _, home := range settings.Homes {
			c.askers.Go(func() { c.queue(home + "/q/0") })
		}
		for over := false; !over; {
			if !nap(loading, ms(8000)) {
				return
			}
			switch step, long := rand.IntN(24), ms(pick([]int{500, 2500, 6000})); {
			case step < 4:
				r := row{"c": c.id}
				if step < 2 {
					next = open(slot, site)
					if next.session.WaitStandby(background) == nil && next.session.Site() == c.session.Site() {
						r["to"] = next.id
					}
				}
				if step%2 == 0 {
					c.stop()
					c.askers.Wait()
					start := now()
					err := c.session.Drain(background)
					drained := maps.Clone(r)
					drained["left"] = len(c.session.Leases())
					done("drain", start, err, drained)
					time.Sleep(ms(1000))
				}
				start := now()
				done("close", start, c.session.Close(background), r)
				over = true
			case !settings.Faults:
			case step == 4:
				note("crash", row{"c": c.id})
				over = true
			case step < 8:
				c.way.reset()
			case step < 12:
				c.way.stall(long*time.Duration(min(step%3, 1)), long*time.Duration(1-step%3%2))
				note("stall", row{"c": c.id, "for": long.Seconds()})
			}
		}
		c.stop()
		c.client.Close()
	}
}

func post(site, method string, request row) (answer row, outcome string) {
	body, _ := json.Marshal(request)
	response, err := (&http.Client{Timeout: pick([]time.Duration{ms(100), 15 * time.Second, 15 * time.Second, 15 * time.Second})}).Post("http://"+settings.HTTP[site]+"/v1/Ownership/"+method, "application/json", bytes.NewReader(body))
	if err != nil {
		return row{"message": err.Error()}, "unknown"
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&answer) != nil {
		return nil, "unknown"
	}
	if response.StatusCode == http.StatusOK {
		return answer, "ok"
	}
	if details, _ := answer["details"].([]any); len(details) > 0 {
		if reason, _ := details[0].(map[string]any)["reason"].(string); reason != "" {
			return answer, strings.ToLower(reason)
		}
	}
	return answer, "unknown"
}

// pipeline sends chains of writes over HTTP, each to any node, and repeats some of those whose outcome is unknown.
func pipeline(key string) {
	for nap(loading, ms(100)) {
		site, token := pick(settings.Sites), fmt.Sprint("a-session-over-http-", ids.Add(1))
		post(site, "OpenSession", row{"session": token, "name": "http", "ttl_ms": 5000})
		alive, stop := context.WithCancel(background)
		go func() {
			for n := 1; nap(alive, 200*time.Millisecond); n++ {
				post(site, "Renew", row{"session": token, "sequence": n})
			}
		}()
		start := now()
		answer, outcome := post(site, "Acquire", row{"session": token, "key": key, "request_id": 1})
		if grant, _ := answer["grant"].(map[string]any); outcome == "ok" && grant != nil {
			fence, _ := strconv.Atoi(grant["fence"].(string))
			version, _ := strconv.Atoi(grant["version"].(string))
			note("http-grant", row{"k": key, "f": fence, "v": version, "s": start})
			chains(token, key, fence, version)
		}
		stop()
		post(site, "CloseSession", row{"session": token})
	}
}

func chains(token, key string, fence, version int) {
	var fenced atomic.Bool
	var saved atomic.Int64
	saved.Store(int64(version))
	for sequence := 0; sequence < 200 && !fenced.Load() && loading.Err() == nil; {
		var chain sync.WaitGroup
		for i, base := 0, int(saved.Load()); i < 1+sequence%7; i++ {
			sequence++
			tag, value := newValue()
			m, part := row{"key": key, "fence": fence, "value": value, "sequence": sequence}, row{"k": key, "f": fence, "n": sequence}
			if i > 0 {
				m["after"], part["after"] = sequence-1, sequence-1
			}
			if rand.IntN(4) == 0 {
				expected := base + i + rand.IntN(4)/3
				m["expected_version"], part["if"] = expected, expected
			}
			chain.Go(func() {
				start := now()
				for attempt := 0; ; attempt++ {
					answer, outcome := post(pick(settings.Sites), "Batch", row{"session": token, "mutations": []row{m}, "request_id": tag + 1, "retry": attempt > 0})
					if outcome == "unknown" && attempt < 3 && rand.IntN(8) > 0 {
						continue
					}
					r := row{"t": tag, "m": []row{part}, "s": start, "r": outcome, "err": answer["message"], "attempt": attempt}
					if outcome == "ok" {
						version, _ := strconv.Atoi(answer["versions"].([]any)[0].(string))
						r["vs"] = []int{version}
						saved.Store(max(saved.Load(), int64(version)))
					}
					fenced.CompareAndSwap(false, outcome == "fenced")
					note("write", r)
					return
				}
			})
		}
		chain.Wait()
	}
}

// still creates the records that every list must have.
func still(c *controller, home string) {
	for n := 0; n < stillRecords; {
		values := map[string][]byte{}
		for i := range 100 {
			values[fmt.Sprintf("%s/s/%04d", home, n+i)] = append(fmt.Appendf(nil, "%d ", n+i+1), make([]byte, 2000)...)
		}
		if _, err := c.session.CreateBundle(background, fmt.Sprint("s", n), values); err == nil || errors.Is(err, client.ErrExists) {
			n += 100
		}
	}
	note("still", row{"home": home, "count": stillRecords})
}

func list(c *client.Client, op, prefix string) (records []row, err error) {
	start, stills, wrong, last := now(), map[string]int{}, 0, ""
	for record, failure := range c.List(background, client.Filter{Prefix: prefix, Values: true}) {
		if err = failure; err != nil {
			break
		}
		if record.Key <= last {
			wrong++
		}
		if last = record.Key; family(record.Key) != "s" {
			records = append(records, describe(record))
			continue
		}
		if n, _ := strconv.Atoi(record.Key[len(stem(record.Key)):]); tagOf(record.Value) != n+1 || op == "final" && record.Owner == "" {
			wrong++
		}
		stills[strings.Split(record.Key, "/")[0]]++
	}
	done(op, start, err, row{"prefix": prefix, "records": records, "stills": stills, "wrong": wrong})
	return records, err
}

func read(site string) {
	c := dial(site, &wire{})
	for nap(loading, ms(60)) {
		home, start, n := pick(settings.Homes), now(), rand.IntN(settings.Keys)
		key := pick([]string{home + "/q/0", home + "/h/0", fmt.Sprintf("%s/b/%d/%d", home, n, rand.IntN(1+n%5))})
		switch step := rand.IntN(300); {
		case step < 2:
			list(c, "list", pick([]string{home + "/", home + "/", "r"}))
		case step < 4 && family(key) == "b":
			done("revoke", start, c.Revoke(background, key, false), row{"k": key})
		default:
			record, err := c.Get(background, key)
			record.Key = key
			done("get", start, err, describe(record))
		}
	}
}

// mirror does as the manual says, and returns a function that writes down what it has.
func mirror(site, home string) func() {
	c := dial(site, &wire{})
	var lock sync.Mutex
	var state map[string]row
	follow := func() {
		id, start := ids.Add(1), now()
		for change, err := range c.Watch(background, home+"/", client.Now) {
			r := describe(change.Record)
			if err != nil {
				done("watch-ended", start, err, row{"w": id})
				return
			}
			lock.Lock()
			switch key := change.Record.Key; {
			case change.Kind == client.Started:
				records, err := list(c, "list", home+"/")
				if state = map[string]row{}; err != nil {
					lock.Unlock()
					return
				}
				for _, r := range records {
					state[r["k"].(string)] = r
				}
			case family(key) != "s":
				r["kind"], r["rev"], r["w"] = change.Kind, change.Revision, id
				note("change", maps.Clone(r))
				if change.Kind == client.OwnerChanged && state[key] != nil {
					r["t"] = state[key]["t"]
				}
				state[key] = r
			}
			lock.Unlock()
		}
	}
	go func() {
		for ; ; time.Sleep(20 * time.Millisecond) {
			follow()
		}
	}()
	return func() {
		lock.Lock()
		defer lock.Unlock()
		note("mirror", row{"home": home, "records": state})
	}
}

func main() {
	if err := json.Unmarshal([]byte(os.Args[1]), &settings); err != nil {
		panic(err)
	}
	file, err := os.Create(settings.History)
	if err != nil {
		panic(err)
	}
	out = bufio.NewWriterSize(file, 1<<20)
	var mirrors []func()
	for slot, site := range settings.Sites {
		go run(slot, site)
		go read(site)
	}
	for i, home := range settings.Homes {
		go func() {
			c := open(100+i, pick(settings.Sites))
			still(c, home)
			done("close", now(), c.session.Close(background), row{"c": c.id})
		}()
		go pipeline(home + "/h/0")
		mirrors = append(mirrors, mirror(pick(settings.Sites), home), mirror(pick(settings.Sites), home))
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		note("fault", row{"what": input.Text()})
	}
	calm()
	note("calm", row{})
	time.Sleep(25 * time.Second)
	list(dial(settings.Sites[0], &wire{}), "final", "")
	for _, show := range mirrors {
		show()
	}
	mu.Lock()
	controllers := slices.Collect(maps.Values(running))
	mu.Unlock()
	for _, c := range controllers {
		for _, l := range c.session.Leases() {
			note("held", row{"c": c.id, "k": l.Key(), "f": l.Fence(), "state": fmt.Sprint(l.Err())})
		}
	}
	mu.Lock()
	out.Flush()
	os.Exit(0)
}
