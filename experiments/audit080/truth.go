//go:build ignore

// truth writes records in many homes and reports hosts at each node that it is given, and compares lists and counts with what it has done.
// It stops when its input ends.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
)

// known is what is certain of a record. A zero time has not come yet.
type known struct {
	asked, made, doomed, deleted time.Time
	saves                        []time.Time // by version, from 1
	tries                        uint64
}

type report struct {
	at  time.Time
	cpu float64
}

var (
	ctx     = context.Background()
	mu      sync.Mutex
	records = map[string]*known{}
	hosts   = map[string][]report{}
	retired = map[string]bool{}
	tally   = map[string]int{}
	began   = time.Now()
)

func locked(do func()) {
	mu.Lock()
	defer mu.Unlock()
	do()
}

func breach(what string, detail ...any) {
	if tally["BREACH "+what]++; tally["BREACH "+what] <= 4 {
		fmt.Println("BREACH", what, time.Since(began), detail)
	}
}

func valueOf(key string) []byte {
	if strings.HasSuffix(key, "77") {
		return bytes.Repeat([]byte(key), 2000)
	}
	return []byte(key)
}

func write(s *client.Session, name string, homes []string) {
	var held []*client.Lease
	for n := 0; ; n++ {
		if len(held) < 120 {
			key := fmt.Sprintf("%s/%04x-%s-%d", homes[rand.IntN(1+rand.IntN(len(homes)))], rand.IntN(1<<16), name, n)
			k := &known{asked: time.Now(), tries: 1}
			locked(func() { records[key] = k })
			if l, err := s.Create(ctx, key, valueOf(key)); err == nil {
				locked(func() { k.made = time.Now(); k.saves = []time.Time{k.made} })
				held = append(held, l)
			} else {
				time.Sleep(100 * time.Millisecond)
			}
			continue
		}
		i := rand.IntN(len(held))
		l := held[i]
		var k *known
		locked(func() { k = records[l.Key()]; k.tries++ })
		if rand.IntN(3) == 0 {
			locked(func() { k.doomed = time.Now() })
			if held = append(held[:i], held[i+1:]...); l.Delete(ctx) == nil {
				locked(func() { k.deleted = time.Now() })
			}
		} else if version, err := l.Put(ctx, valueOf(l.Key())); err == nil {
			locked(func() {
				for uint64(len(k.saves)) < version {
					k.saves = append(k.saves, time.Now())
				}
			})
		} else if l.Deadline().IsZero() {
			held = append(held[:i], held[i+1:]...)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func before(a, b time.Time) bool { return !a.IsZero() && a.Before(b) }

func list(c *client.Client) {
	filter := client.Filter{Prefix: []string{"", "", "a.", "b.", "a.1", "r"}[rand.IntN(6)], Values: rand.IntN(2) == 0}
	start, seen, last := time.Now(), map[string]client.Record{}, ""
	for r, err := range c.List(ctx, filter) {
		if err != nil {
			locked(func() { tally["lists that failed"]++ })
			return
		}
		if r.Key <= last {
			locked(func() { breach("order", last, r.Key) })
		}
		seen[r.Key], last = r, r.Key
	}
	end := time.Now()
	mu.Lock()
	defer mu.Unlock()
	tally["lists"]++
	tally["listed records"] += len(seen)
	for key, r := range seen {
		switch k := records[key]; {
		case k == nil || !strings.HasPrefix(key, filter.Prefix) || r.Version > k.tries:
			breach("invented", key)
		case before(k.deleted, start):
			breach("deleted", key, start.Sub(k.deleted))
		case uint64(len(k.saves)) > r.Version && k.saves[r.Version].Before(start):
			breach("stale", key, r.Version, start.Sub(k.saves[r.Version]))
		case filter.Values && !bytes.Equal(r.Value, valueOf(key)):
			breach("value", key)
		}
	}
	for key, k := range records {
		if _, found := seen[key]; !found && strings.HasPrefix(key, filter.Prefix) && before(k.made, start) && !before(k.doomed, end) {
			breach("missing", key, filter, start.Sub(k.made), end.Sub(start))
		}
	}
}

// agent reports 300 lasting hosts that flap on one side of 50%. Every 20 s a tenth change sides, and ten visitors replace the last ten.
func agent(c *client.Client, site int) {
	var visitors []client.HostReport
	for phase := -1; ; time.Sleep(time.Second) {
		var batch []client.HostReport
		now := time.Now()
		if next := int(now.Sub(began) / (20 * time.Second)); next != phase {
			for _, v := range visitors {
				locked(func() { retired[v.ID] = true })
				go func() {
					for c.Retire(ctx, v.ID) != nil {
						time.Sleep(time.Second)
					}
				}()
			}
			phase = next
		}
		for n := range 310 {
			id, high := fmt.Sprintf("h%d-%d", site, n), n%3 == 0 != (n%10 == 0 && phase%2 == 1)
			if n >= 300 {
				id += fmt.Sprint("-", phase)
			}
			cpu := 49 * rand.Float64()
			if high {
				cpu += 50.5
			}
			locked(func() { hosts[id] = append(hosts[id], report{now, cpu}) })
			batch = append(batch, client.HostReport{ID: id, Measured: now, Attrs: map[string]float64{"cpu": cpu, "ram_free": float64(rand.IntN(32 << 30))}})
		}
		visitors = batch[300:]
		go c.Report(ctx, batch...)
	}
}

func count(c *client.Client) {
	below := []float64{50, 50, 101}[rand.IntN(3)]
	q := client.Query{Where: fmt.Sprintf("cpu < %v%%", below), Count: rand.IntN(5) > 0}
	answer, err := c.Search(ctx, q)
	mu.Lock()
	defer mu.Unlock()
	what := map[bool]string{true: "counts", false: "searches"}[q.Count]
	if err != nil {
		tally[what+" that failed"]++
		return
	}
	least, most, since := 0, 0, answer.At.Add(-5*time.Second)
	for id, reports := range hosts {
		some, all := false, !retired[id] && reports[0].at.Before(since.Add(-2500*time.Millisecond))
		for i := len(reports) - 1; i >= 0; i-- {
			r := reports[i]
			if all = all && r.cpu < below; r.at.Before(since) {
				break
			}
			some = some || r.cpu < below
		}
		if some {
			most++
		}
		if all {
			least++
		}
	}
	switch tally[what]++; {
	case answer.Count > most:
		breach(what+" too high", q.Where, answer.Count, most, answer.Incomplete)
	case answer.Incomplete:
		tally[what+" flagged"]++
	case answer.Count < least:
		breach(what+" too low", q.Where, answer.Count, least)
	case least == most:
		tally[what+" exact"]++
	}
}

func main() {
	homes := strings.Split(os.Args[1], ",")
	for n, addrs := range os.Args[2:] {
		dial := func() *client.Client {
			c, err := client.Dial(strings.Split(addrs, ","))
			if err != nil {
				panic(err)
			}
			return c
		}
		s, err := dial().Open(ctx, client.Controller{Name: fmt.Sprint("w", n), TTL: 10 * time.Second})
		if err != nil {
			panic(err)
		}
		for m := range 6 {
			go write(s, fmt.Sprint(n, ".", m), homes)
		}
		go agent(dial(), n)
		for pause, look := range map[time.Duration]func(*client.Client){700 * time.Millisecond: list, 150 * time.Millisecond: count} {
			go func() {
				for c := dial(); ; time.Sleep(pause) {
					look(c)
				}
			}()
		}
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	mu.Lock()
	_ = json.NewEncoder(os.Stdout).Encode(tally)
}
