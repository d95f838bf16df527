//go:build ignore

// The load of checked-catch-up. It appends all that it sends and gets back to a file, one JSON object on each line.
// A value names its key, its fence and its place among that lease's writes, and so its place among all writes of the record.
//
//	heavy ROLE NAME FILE LARGE_BYTES NODES
package main

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
	"golang.org/x/sys/unix"
)

type M = map[string]any

const hotKeys = 10

var (
	bg    = context.Background()
	homes = []string{"ha", "hb", "hc"}
	name  string
	file  *os.File
	large int
	nodes []string
)

func now() float64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return float64(t.Nano()/1000) / 1e6
}

func note(kind string, began float64, m M) {
	m["is"], m["who"], m["began"], m["t"] = kind, name, began, now()
	line, _ := json.Marshal(m)
	_, _ = file.Write(append(line, '\n'))
}

func outcome(err error) string {
	for word, kind := range map[string]error{"ok": nil, "fenced": client.ErrFenced, "held": client.ErrHeld, "absent": client.ErrNotFound,
		"invalid": client.ErrInvalid, "refused": client.ErrRefused, "unknown": client.ErrUnknown} {
		if errors.Is(err, kind) {
			return word
		}
	}
	return "unclassed"
}

func nap(ms int)             { time.Sleep(rand.N(time.Duration(ms) * time.Millisecond)) }
func anyHome() string        { return homes[rand.N(len(homes))] }
func hot(home string) string { return fmt.Sprintf("%s/hot/%d", home, rand.N(hotKeys)) }

func loops(n int, step func()) {
	for range n {
		go func() {
			for {
				step()
			}
		}()
	}
}

func dial(shuffled bool) *client.Client {
	addrs := append([]string{}, nodes...)
	if shuffled {
		rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	}
	c, err := client.Dial(addrs[:3])
	if err != nil {
		panic(err)
	}
	return c
}

func tagOf(key string, value []byte) string {
	if len(value) == 0 {
		return ""
	}
	parts := bytes.SplitN(value, []byte(" "), 4)
	if len(parts) < 4 || string(parts[0]) != key || string(parts[2]) != fmt.Sprint(crc32.ChecksumIEEE(parts[3])) {
		return "damaged"
	}
	return string(parts[1])
}

// held is a lease whose beliefs and writes are recorded.
type held struct {
	*client.Lease
	writes int
}

func hold(l *client.Lease, began float64) *held {
	value, _ := l.Value()
	note("grant", began, M{"key": l.Key(), "fence": l.Fence(), "tag": tagOf(l.Key(), value)})
	go func() {
		for ; !l.Deadline().IsZero(); time.Sleep(100 * time.Millisecond) {
			if at := now(); l.Err() == nil {
				note("belief", at, M{"key": l.Key(), "fence": l.Fence()})
			}
		}
	}()
	return &held{Lease: l}
}

// next notes a write before it is sent. A size below zero is a delete.
func (h *held) next(size int) ([]byte, func(uint64, error)) {
	h.writes++
	tag, pad, began := fmt.Sprintf("%d.%d", h.Fence(), h.writes), make([]byte, max(size, 0)), now()
	_, _ = crand.Read(pad)
	note("sent", began, M{"key": h.Key(), "tag": tag, "size": size})
	return append(fmt.Appendf(nil, "%s %s %d ", h.Key(), tag, crc32.ChecksumIEEE(pad)), pad...), func(version uint64, err error) {
		note("wrote", began, M{"key": h.Key(), "tag": tag, "version": version, "out": outcome(err), "why": fmt.Sprint(err)})
	}
}

func (h *held) put(ctx context.Context, size int) {
	value, done := h.next(size)
	done(h.Put(ctx, value))
}

func (h *held) remove() {
	_, done := h.next(-1)
	done(0, h.Delete(bg))
}

func anySize() int {
	if rand.N(3) == 0 {
		return rand.N(large)
	}
	return rand.N(200)
}

func controller() {
	c := dial(false)
	s, err := c.Open(bg, client.Controller{Name: name})
	for ; err != nil; nap(200) {
		s, err = c.Open(bg, client.Controller{Name: name})
	}
	var busy sync.Map
	with := func(key string, patience time.Duration, work func(*held)) {
		if _, taken := busy.LoadOrStore(key, true); taken {
			return
		}
		defer busy.Delete(key)
		ctx, cancel := context.WithTimeout(bg, patience)
		defer cancel()
		began := now()
		if l, err := s.Acquire(ctx, key); err == nil {
			work(hold(l, began))
			_ = l.Release(bg)
		}
	}
	loops(6, func() {
		home := anyHome()
		with(hot(home), rand.N(5*time.Second), func(h *held) {
			var flying sync.WaitGroup
			for range rand.N(4) {
				value, done := h.next(anySize())
				flying.Add(1)
				h.PutAsync(value, func(version uint64, err error) { done(version, err); flying.Done() })
			}
			hurried, cancel := context.WithTimeout(bg, rand.N(time.Second))
			defer cancel()
			h.put(hurried, anySize())
			with(hot(home), rand.N(time.Second), func(mate *held) {
				a, doneA := h.next(anySize() / 2)
				b, doneB := mate.next(anySize() / 2)
				note("batch", now(), M{"tags": M{h.Key(): tagOf(h.Key(), a), mate.Key(): tagOf(mate.Key(), b)}})
				versions, err := s.Write(bg, client.Mutation{Lease: h.Lease, Value: a}, client.Mutation{Lease: mate.Lease, Value: b})
				versions = append(versions, 0, 0)
				doneA(versions[0], err)
				doneB(versions[1], err)
			})
			if rand.N(8) == 0 {
				h.remove()
			}
			flying.Wait()
		})
		nap(200)
	})
	// Cold records are seldom written again, so only snapshots and checkpoints carry them.
	loops(3, func() {
		with(fmt.Sprintf("%s/cold/%d", anyHome(), rand.N(200)), 3*time.Second, func(h *held) {
			if h.put(bg, anySize()/4); rand.N(5) == 0 {
				h.remove()
			}
		})
		nap(100)
	})
	for _, home := range homes {
		loops(1, func() {
			with(home+"/steady", time.Hour, func(h *held) {
				for ; !h.Deadline().IsZero(); nap(300) {
					h.put(bg, 10)
				}
			})
			nap(100)
		})
	}
	loops(2, func() {
		began := now()
		_, l, err := s.Place(bg, client.Query{}, map[string]int64{"cores": 1 + rand.N[int64](3)}, nil)
		note("placed", began, M{"out": outcome(err)})
		if err == nil {
			h := hold(l, began)
			if nap(3000); rand.N(2) == 0 {
				h.remove()
			}
			_ = l.Release(bg)
		}
		nap(200)
	})
	select {}
}

func list(c *client.Client, prefix string) bool {
	began, tags := now(), M{}
	for r, err := range c.List(bg, client.Filter{Prefix: prefix, Values: true}) {
		if err != nil {
			return false
		}
		tags[r.Key] = tagOf(r.Key, r.Value)
	}
	note("list", began, M{"prefix": prefix, "tags": tags})
	return true
}

// mirror keeps a copy by a feed, which it leaves and resumes at other nodes.
type mirror struct {
	id     uint32
	cursor client.Cursor
	tags   map[string]string
}

func newMirror() *mirror { return &mirror{rand.Uint32(), client.Cursor{}, map[string]string{}} }

// follow returns once the copy has been current so many times, or false after an error.
func (m *mirror) follow(prefix string, times int) bool {
	c := dial(true)
	defer c.Close()
	for b, err := range c.Feed(bg, prefix, m.cursor, client.EveryStatus()) {
		if err != nil {
			note("feed failed", now(), M{"feed": m.id, "compacted": errors.Is(err, client.ErrCompacted), "out": outcome(err), "why": err.Error()})
			break
		}
		m.cursor.Advance(b)
		changes := [][]any{}
		for _, change := range b.Changes {
			r := change.Record
			tag := tagOf(r.Key, r.Value)
			if change.Kind == client.Deleted {
				delete(m.tags, r.Key)
			} else if change.Kind == client.Written {
				m.tags[r.Key] = tag
			}
			changes = append(changes, []any{change.Revision, change.Kind, r.Key, tag, r.Fence, r.Version, r.Owner})
		}
		if b.Kind != client.FeedStatus {
			note("fed", now(), M{"feed": m.id, "home": b.Home, "kind": b.Kind, "changes": changes})
		} else if !b.AsOf.IsZero() {
			at := now()
			note("current", at-time.Since(b.AsOf).Seconds(), M{"prefix": prefix, "tags": m.tags})
			if times--; times <= 0 {
				return true
			}
		}
		if b.Kind == client.FeedSnapshot && rand.N(10) == 0 {
			break
		}
	}
	nap(1000)
	return false
}

func observer() {
	c, reporter := dial(true), dial(false)
	loops(3, func() {
		key, began := hot(anyHome()), now()
		r, err := c.Get(bg, key)
		note("get", began, M{"key": key, "tag": tagOf(key, r.Value), "fence": r.Fence, "out": outcome(err)})
		nap(150)
	})
	loops(1, func() { list(c, anyHome()+"/"); nap(8000) })
	absentee := newMirror()
	loops(1, func() {
		if absentee.follow("", 1+rand.N(20)) {
			nap(20000)
		}
	})
	loops(1, func() {
		for m, prefix := newMirror(), anyHome()+"/"; !m.follow(prefix, 2); {
		}
		nap(8000)
	})
	loops(1, func() {
		var reports []client.HostReport
		measured, at := time.Now(), now()
		for i := range 8 {
			attrs := map[string]float64{"cpu": float64(rand.N(80)), "at": at}
			reports = append(reports, client.HostReport{ID: fmt.Sprint(name, "-", i), Attrs: attrs, Measured: measured})
		}
		reports[0].Attrs["cores_capacity"], reports[0].Labels = 4, map[string]string{"reserve_in": homes[name[1]-'0']}
		reports[7].Attrs["cpu"] = 90
		ctx, cancel := context.WithTimeout(bg, 3*time.Second)
		defer cancel()
		note("report", at, M{"out": outcome(reporter.Report(ctx, reports...))})
		time.Sleep(time.Until(measured.Add(time.Second)))
	})
	loops(1, func() {
		began, hosts := now(), M{}
		answer, err := c.Search(bg, client.Query{Where: "cpu < 80"})
		if at := now(); err == nil {
			for _, host := range answer.Hosts {
				hosts[host.ID] = host.Attrs()
			}
			note("search", began, M{"at": at, "hosts": hosts, "incomplete": answer.Incomplete})
		}
		nap(200)
	})
	select {}
}

// closing reads everything once the load has ended.
func closing() {
	for _, home := range homes {
		for !list(dial(true), home+"/") {
		}
	}
	for m := newMirror(); !m.follow("", 1); {
	}
}

func witness() {
	for m := newMirror(); ; {
		m.follow("", 1<<30)
	}
}

func main() {
	name, nodes = os.Args[2], strings.Split(os.Args[5], ",")
	file, _ = os.OpenFile(os.Args[3], os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	large, _ = strconv.Atoi(os.Args[4])
	map[string]func(){"controller": controller, "observer": observer, "witness": witness, "closing": closing}[os.Args[1]]()
}
