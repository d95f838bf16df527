//go:build ignore

// member is a controller, a rival or some front ends. It answers each line of its input with a line of JSON.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
)

const space = client.Space("ue")

var (
	addr     = flag.String("addr", "", "the site's node")
	name     = flag.String("name", "member", "")
	pool     = flag.String("pool", "", "")
	capacity = flag.Int("capacity", 0, "")

	ctx     = context.Background()
	kestrel *client.Client
	session *client.Session
	routers []*client.Router

	mu sync.Mutex
	// grantedAt has the Unix milliseconds at which each record came unasked, and learnedAt those at which each router named its next owner.
	grantedAt = map[string]int64{}
	learnedAt = map[string][]int64{}

	written, failed atomic.Int64
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func each(calls, width int, call func(i int) error) {
	var group errgroup.Group
	group.SetLimit(width)
	for i := range calls {
		group.Go(func() error { return call(i) })
	}
	must(0, group.Wait())
}

func keyOf(i int) string { return space.Key(fmt.Sprint(i)) }

func notify(event client.Event) {
	if event.Kind == client.Granted && event.Lease.Pushed() {
		mu.Lock()
		defer mu.Unlock()
		grantedAt[event.Lease.Key()] = event.At.UnixMilli()
	}
}

// write goes round the session's leases, at so many writes a second.
func write(rate int) {
	for {
		for i, lease := range session.Leases() {
			if i%10 == 0 {
				time.Sleep(10 * time.Second / time.Duration(rate))
			}
			if lease.Err() == nil {
				lease.PutAsync(make([]byte, 200), func(_ uint64, err error) {
					if written.Add(1); err != nil {
						failed.Add(1)
					}
				})
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// track notes when each router first names another owner for some keys. It only looks in their memories.
func track(keys []string) {
	type watch struct {
		router *client.Router
		key    string
		fence  client.Fence
	}
	var open []watch
	for _, router := range routers {
		for _, key := range keys {
			route, _ := router.Lookup(key)
			open = append(open, watch{router, key, route.Fence})
		}
	}
	go func() {
		for ; len(open) > 0; time.Sleep(5 * time.Millisecond) {
			left := open[:0]
			mu.Lock()
			for _, w := range open {
				if route, _ := w.router.Lookup(w.key); route.Fence > w.fence {
					learnedAt[w.key] = append(learnedAt[w.key], time.Now().UnixMilli())
				} else {
					left = append(left, w)
				}
			}
			mu.Unlock()
			open = left
		}
	}()
}

// wrong counts the routes that differ from a list.
func wrong() (count int) {
	for record, err := range kestrel.List(ctx, client.Filter{Prefix: space.Prefix()}) {
		must(0, err)
		for _, router := range routers {
			route, found := router.Lookup(record.Key)
			owner, _, _ := strings.Cut(record.Owner, "@")
			if !found || route.Owner != record.Owner || route.Fence != record.Fence || route.Address != owner+":80" {
				count++
			}
		}
	}
	return count
}

func sample(first, count, step int) (keys []string) {
	for i := range count {
		keys = append(keys, keyOf(first+i*step))
	}
	return keys
}

func heap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

var commands = map[string]func(n []int) any{
	"ready": func([]int) any { return true },
	"count": func([]int) any { return len(session.Leases()) },
	// create FIRST COUNT
	"create": func(n []int) any {
		each(n[1], 4096, func(i int) error { _, err := session.Create(ctx, keyOf(n[0]+i), []byte("new")); return err })
		return true
	},
	// write RATE
	"write":  func(n []int) any { go write(n[0]); return true },
	"writes": func([]int) any { return []int64{written.Load(), failed.Load()} },
	// granted FIRST COUNT STEP
	"granted": func(n []int) any {
		mu.Lock()
		defer mu.Unlock()
		times := map[string]int64{}
		for _, key := range sample(n[0], n[1], n[2]) {
			if at := grantedAt[key]; at != 0 {
				times[key] = at
			}
		}
		return times
	},
	// route COUNT starts so many routers, each with a client of its own, and returns the bytes that each takes.
	"route": func(n []int) any {
		before := heap()
		routers = make([]*client.Router, n[0])
		each(n[0], n[0], func(i int) error {
			routers[i] = must(must(client.Dial([]string{*addr})).Router(space.Prefix()))
			return routers[i].Wait(ctx)
		})
		return (heap() - before) / uint64(n[0])
	},
	// track FIRST COUNT STEP
	"track": func(n []int) any { track(sample(n[0], n[1], n[2])); return true },
	"learned": func([]int) any {
		mu.Lock()
		defer mu.Unlock()
		return json.RawMessage(must(json.Marshal(learnedAt)))
	},
	"wrong": func([]int) any { return wrong() },
	"behind": func([]int) any {
		behind := 0
		for _, router := range routers {
			if router.Behind() {
				behind++
			}
		}
		return behind
	},
	// lookups COUNT returns the nanoseconds that each takes.
	"lookups": func(n []int) any {
		keys := sample(0, n[0], 1)
		began := time.Now()
		for _, key := range keys {
			must(routers[0].Owner(ctx, key))
		}
		return time.Since(began).Nanoseconds() / int64(n[0])
	},
	// place COUNT
	"place": func(n []int) any {
		each(n[0], 1, func(int) error {
			_, _, err := session.Place(ctx, client.Query{}, map[string]int64{"cores": 4}, []byte("job"))
			return err
		})
		return true
	},
	// compete SECONDS keeps asking each host for room, and returns how often it was given some and how often refused.
	"compete": func(n []int) any {
		hosts, end := must(kestrel.Search(ctx, client.Query{})).Hosts, time.Now().Add(time.Duration(n[0])*time.Second)
		var given, refused atomic.Int64
		each(len(hosts), len(hosts), func(i int) error {
			for time.Now().Before(end) {
				if _, err := session.Reserve(ctx, hosts[i], map[string]int64{"cores": 4}, nil); err == nil {
					given.Add(1)
				} else {
					refused.Add(1)
				}
			}
			return nil
		})
		return []int64{given.Load(), refused.Load()}
	},
}

func main() {
	flag.Parse()
	kestrel = must(client.Dial([]string{*addr}))
	session = must(kestrel.Open(ctx, client.Controller{Name: *name, Address: *name + ":80", Pool: *pool, Capacity: *capacity, Notify: notify}))
	must(0, session.WaitStandby(ctx))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		var numbers []int
		for _, word := range words[1:] {
			numbers = append(numbers, must(strconv.Atoi(word)))
		}
		must(0, json.NewEncoder(os.Stdout).Encode(commands[words[0]](numbers)))
	}
}
