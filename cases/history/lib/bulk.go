//go:build ignore

// Tens of thousands of records that are rewritten, deleted and made again while their owners crash, close and drain.
// Each value names its key, life and version, so every grant, list and change is checked as it comes.
// Usage: bulk SETTINGS_JSON. It calms down when its input ends, and exits 1 after a breach. Build it together with wire.go.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

var settings struct {
	Sites, Homes []string
	Addr         map[string]string
	Keys, PaceMs int
	Faults       bool
}

const bundleSize = 4

var (
	began         = time.Now()
	loading, calm = context.WithCancel(context.Background())
	background    = context.Background()
	mu            sync.Mutex
	counts        = map[string]int{}
	// saved is each record's last acknowledged life and version, and fences its highest grant.
	saved, fences []atomic.Uint64
	deleting      []atomic.Bool
	lives         atomic.Uint64
	next          atomic.Int64
)

func count(what string) int {
	mu.Lock()
	defer mu.Unlock()
	counts[what]++
	return counts[what]
}

func breach(rule string, evidence ...any) {
	if count("breaches"); count("BREACH "+rule) < 5 {
		fmt.Printf("%.2f BREACH %s: %v\n", time.Since(began).Seconds(), rule, evidence)
	}
}

// Records come in fours, and every other four are a bundle.
func keyOf(n int) string { return fmt.Sprintf("%s/%06d", settings.Homes[n/400%len(settings.Homes)], n) }

func bundled(n int) bool { return n/bundleSize%2 == 0 }

func numberOf(key string) int {
	n, _ := strconv.Atoi(key[strings.Index(key, "/")+1:])
	return n
}

func valueOf(n int, life, version uint64) []byte {
	if version > 1 && (uint64(n)+version)%11 == 0 {
		return nil
	}
	return append(fmt.Appendf(nil, "%d %d %d ", life, n, version), bytes.Repeat([]byte{byte(n)}, (n*7+int(version)*131)%900)...)
}

func lifeOf(value []byte) uint64 {
	word, _, _ := bytes.Cut(value, []byte(" "))
	life, _ := strconv.ParseUint(string(word), 10, 64)
	return life
}

func raise(at *atomic.Uint64, to uint64) {
	for was := at.Load(); was < to && !at.CompareAndSwap(was, to); was = at.Load() {
	}
}

func inspect(where, key string, value []byte, version, floor uint64) {
	life := lifeOf(value)
	count(where)
	if !bytes.Equal(value, valueOf(numberOf(key), life, version)) || version == 0 {
		breach("wrong value in a "+where, key, version, string(value[:min(len(value), 20)]))
	} else if life != 0 && life<<32|version < floor || life == 0 && version < floor&(1<<32-1) && !deleting[numberOf(key)].Load() {
		breach("old value in a "+where, key, life, version, floor>>32, floor&(1<<32-1))
	}
}

func dial(site string, way *wire) *client.Client {
	c, _ := client.Dial([]string{settings.Addr[site], settings.Addr[settings.Sites[rand.IntN(len(settings.Sites))]]}, client.WithDialer(way.dial))
	return c
}

func create(s *client.Session, first, size int) {
	life, values := lives.Add(1), map[string][]byte{}
	for n := first; n < first+size; n++ {
		values[keyOf(n)] = valueOf(n, life, 1)
	}
	var err error
	if size > 1 {
		_, err = s.CreateBundle(background, fmt.Sprint(first), values)
	} else {
		_, err = s.Create(background, keyOf(first), values[keyOf(first)])
	}
	for n := first; err == nil && n < first+size; n++ {
		raise(&saved[n], life<<32|1)
	}
}

func notify(e client.Event) {
	count(string(e.Kind))
	l := e.Lease
	if n := numberOf(l.Key()); e.Kind == client.Granted {
		floor := saved[n].Load()
		value, version := l.Value()
		// Only the newest owner can be held to what was saved.
		if raise(&fences[n], uint64(l.Fence())); l.Err() != nil {
			floor = 0
		}
		inspect("grant", l.Key(), value, version, floor)
		if mates := len(l.Mates()); bundled(n) && mates != bundleSize && l.Err() == nil {
			breach("bundle in parts", l.Key(), mates, l.Fence(), l.Pushed())
		}
	}
}

func write(s *client.Session, l *client.Lease) {
	n, at := numberOf(l.Key()), uint64(l.Fence())
	if newest := fences[n].Load(); newest > at && l.Err() == nil {
		breach("two believers", l.Key(), at, newest)
	}
	value, version := l.Value()
	life := lifeOf(value)
	if life == 0 {
		record, err := reader.Get(background, l.Key())
		if life = saved[n].Load() >> 32; err != nil || life == 0 || record.Fence != l.Fence() || deleting[n].Load() {
			return
		}
	}
	if !bundled(n) && n%8 == 7 && rand.IntN(10) == 0 {
		deleting[n].Store(true)
		if l.Delete(background) == nil {
			create(s, n, 1)
		}
		return
	}
	l.PutAsync(valueOf(n, life, version+1), func(version uint64, err error) {
		if err == nil {
			count("saved")
			raise(&saved[n], life<<32|version)
		} else if !errors.Is(err, client.ErrVersionMismatch) {
			count("not saved")
		}
	}, client.IfVersion(version))
}

var reader *client.Client

func run(slot int, site string) {
	for loading.Err() == nil {
		way := &wire{}
		c := dial(site, way)
		s, err := c.Open(background, client.Controller{Name: fmt.Sprint("c", slot), Pool: "p", Capacity: settings.Keys, Failback: slot%2 == 0, Notify: notify, TTL: 3 * time.Second})
		if err != nil {
			continue
		}
		alive, stop := context.WithCancel(loading)
		for range 40 {
			go func() {
				for alive.Err() == nil {
					first := int(next.Add(bundleSize)) - bundleSize
					if first >= settings.Keys {
						return
					}
					if bundled(first) {
						create(s, first, bundleSize)
					}
					for n := first; !bundled(first) && n < first+bundleSize; n++ {
						create(s, n, 1)
					}
				}
			}()
		}
		go func() {
			for ; alive.Err() == nil; time.Sleep(time.Duration(settings.PaceMs) * time.Millisecond) {
				leases := s.Leases()
				for _, l := range leases[:min(len(leases), 100)] {
					if value, _ := l.Value(); len(value) == 0 || numberOf(l.Key())%8 == 7 {
						go write(s, l)
					} else {
						write(s, l)
					}
				}
			}
		}()
		select {
		case <-loading.Done():
			stop()
			return
		case <-time.After(time.Duration(10+rand.IntN(70)) * time.Second):
		}
		switch step := rand.IntN(4); {
		case step == 0:
			count(fmt.Sprint("drain done ", s.Drain(background) == nil))
			fallthrough
		case step == 1 || !settings.Faults:
			count(fmt.Sprint("close done ", s.Close(background) == nil))
		default:
			count("crash")
		}
		stop()
		c.Close()
	}
}

func list(c *client.Client, final bool) {
	floors, seen := make([]uint64, len(saved)), make([]bool, len(saved))
	for n := range floors {
		floors[n] = saved[n].Load()
	}
	last := ""
	for r, err := range c.List(background, client.Filter{Values: true}) {
		if err != nil {
			count(fmt.Sprint("list failed ", final))
			return
		}
		if n := numberOf(r.Key); r.Key <= last {
			breach("list out of order", last, r.Key)
		} else if last, seen[n] = r.Key, true; final && r.Owner == "" {
			breach("no heir", r.Key, r.Pool, r.Fence)
		}
		inspect("list", r.Key, r.Value, r.Version, floors[numberOf(r.Key)])
	}
	for n, floor := range floors {
		if floor != 0 && !seen[n] && !deleting[n].Load() {
			breach("record missing", keyOf(n))
		}
	}
	count("whole list")
}

func watch(c *client.Client, home string) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		var last uint64
		for change, err := range c.Watch(background, home+"/", client.Now) {
			if err != nil {
				count("watch ended")
				break
			}
			if change.Kind != client.Started && change.Revision != last+1 {
				breach("watch skips", last, change.Revision)
			}
			if last = change.Revision; change.Kind == client.Written {
				inspect("change", change.Record.Key, change.Record.Value, change.Record.Version, 0)
			}
		}
	}
}

func main() {
	if err := json.Unmarshal([]byte(os.Args[1]), &settings); err != nil {
		panic(err)
	}
	saved, fences, deleting = make([]atomic.Uint64, settings.Keys), make([]atomic.Uint64, settings.Keys), make([]atomic.Bool, settings.Keys)
	reader = dial(settings.Sites[0], &wire{})
	for slot, site := range settings.Sites {
		go run(slot, site)
	}
	for i, home := range settings.Homes {
		go watch(dial(settings.Sites[i], &wire{}), home)
	}
	go func() {
		for ; loading.Err() == nil; time.Sleep(4 * time.Second) {
			c := dial(settings.Sites[rand.IntN(len(settings.Sites))], &wire{})
			list(c, false)
			c.Close()
		}
	}()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fmt.Printf("%.2f %.90s\n", time.Since(began).Seconds(), input.Text())
	}
	calm()
	time.Sleep(25 * time.Second)
	list(reader, true)
	mu.Lock()
	fmt.Println(counts)
	os.Exit(min(counts["breaches"]+counts["list failed true"], 1))
}
