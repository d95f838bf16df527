//go:build ignore

// Steady is one site's controller for checked-failovers. It writes all that it sends and gets as lines of JSON, with the machine's monotonic time.
// Usage: steady ADDR TTL HOME... It makes its records when it reads "create", and closes its session on "close".
//
// Keys: HOME/p/SITE and the bundle HOME/b/SITE/0..1 are written for as long as they are held; all queue for HOME/q in turn; HOME/u/N are created once.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/socket"
)

type row = map[string]any

var (
	writing    sync.Mutex
	numbers    atomic.Int64
	background = context.Background()
	process    = os.Getpid()
	kinds      = map[string]error{"unknown": client.ErrUnknown, "fenced": client.ErrFenced, "held": client.ErrHeld, "notfound": client.ErrNotFound, "invalid": client.ErrInvalid, "refused": client.ErrRefused}
)

func now() float64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return float64(t.Nano()) / 1e9
}

func note(op string, start float64, err error, r row) {
	r["op"], r["s"], r["e"], r["p"], r["r"] = op, start, now(), process, "ok"
	if err != nil {
		r["r"], r["err"] = "other", err.Error()
		for name, kind := range kinds {
			if errors.Is(err, kind) {
				r["r"] = name
			}
		}
	}
	writing.Lock()
	defer writing.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(r)
}

func unique() string { return fmt.Sprint(process, "-", numbers.Add(1)) }

func notify(e client.Event) {
	value, version := e.Lease.Value()
	note("event", now()-time.Since(e.At).Seconds(), nil, row{"kind": e.Kind, "k": e.Lease.Key(), "f": e.Lease.Fence(), "v": version, "t": string(value)})
}

func work(ctx context.Context, l *client.Lease) {
	if kind := strings.Split(l.Key(), "/")[1]; kind != "p" && kind != "b" {
		return
	}
	for time.Sleep(20 * time.Millisecond); ; time.Sleep(rand.N(400 * time.Millisecond)) {
		start, tag := now(), unique()
		if ctx.Err() != nil {
			return
		}
		version, err := l.Put(ctx, []byte(tag))
		note("write", start, err, row{"k": l.Key(), "f": l.Fence(), "v": version, "t": tag})
	}
}

// tap notes when an acquire of HOME/q is sent and when its answer comes, which the library does not tell. It needs plain connections.
type tap struct{ *socket.Conn }

// unanswered has the IDs of those acquires as its keys.
var unanswered sync.Map

func (t tap) Write(data []byte) (int, error) {
	// An AcquireRequest has its key, `queue` and the 8 bytes of `request_id` in a row.
	for _, home := range os.Args[3:] {
		if _, rest, _ := bytes.Cut(data, []byte(home+"/q\x18\x01\x29")); len(rest) >= 8 {
			unanswered.Store(string(rest[:8]), nil)
			note("asked", now(), nil, row{"k": home + "/q", "id": rest[:8]})
		}
	}
	return t.Conn.Write(data)
}

func (t tap) Read(buffer []byte) (int, error) {
	size, err := t.Conn.Read(buffer)
	for id := range unanswered.Range {
		// This is the `request_id` of an AcquireResponse.
		if bytes.Contains(buffer[:size], []byte("\x11"+id.(string))) {
			unanswered.Delete(id)
			note("answered", now(), nil, row{"id": []byte(id.(string))})
		}
	}
	return size, err
}

func dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := socket.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return tap{conn.(*socket.Conn)}, nil
}

func queue(s *client.Session, key string) {
	for {
		start := now()
		l, err := s.Acquire(background, key)
		if err != nil {
			note("queue", start, err, row{"k": key})
			time.Sleep(time.Second)
			continue
		}
		note("queue", start, nil, row{"k": key, "f": l.Fence()})
		time.Sleep(300 * time.Millisecond)
		_ = l.Release(background)
	}
}

func create(s *client.Session, key string) {
	start := now()
	l, err := s.Create(background, key, []byte(key))
	if note("create", start, err, row{"k": key}); err == nil {
		_ = l.Release(background)
	}
}

func read(c *client.Client, key string) {
	start := now()
	r, err := c.Get(background, key)
	note("get", start, err, row{"k": key, "f": r.Fence, "v": r.Version, "t": string(r.Value), "o": r.Owner, "q": r.Queue})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	c, ttl, homes := must(client.Dial([]string{os.Args[1]}, client.WithDialer(dial))), must(time.ParseDuration(os.Args[2])), os.Args[3:]
	open := func(terms client.Controller) *client.Session {
		for ; ; time.Sleep(200 * time.Millisecond) {
			if s, err := c.Open(background, terms); err == nil {
				return s
			}
		}
	}
	owner := open(client.Controller{Name: "owner", Pool: "p", Capacity: 10000, Failback: true, TTL: ttl, Work: work, Notify: notify})
	guest := open(client.Controller{Name: fmt.Sprint("guest", process), TTL: ttl, Notify: notify})
	go func() { note("standby", now(), owner.WaitStandby(background), row{"site": owner.Site()}) }()
	for _, home := range homes {
		go queue(guest, home+"/q")
	}
	go func() {
		for range time.Tick(500 * time.Millisecond) {
			home := homes[rand.IntN(len(homes))]
			go create(guest, home+"/u/"+unique())
			go read(c, home+"/q")
			go read(c, home+"/p/"+owner.Site())
		}
	}()
	for input := bufio.NewScanner(os.Stdin); input.Scan() && input.Text() == "create"; {
		for _, home := range homes {
			stem := home + "/b/" + owner.Site()
			must(owner.Create(background, home+"/p/"+owner.Site(), []byte("first")))
			must(owner.CreateBundle(background, owner.Site(), map[string][]byte{stem + "/0": []byte("first"), stem + "/1": []byte("first")}))
		}
	}
	note("close", now(), errors.Join(owner.Close(background), guest.Close(background)), row{})
}
