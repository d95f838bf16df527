//go:build ignore

// The second load of checked-places. It runs until its input ends. Build it together with scenes.go and wire.go.
package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

// asker acquires each record once, over a way that now and then stalls for longer than its TTL.
type asker struct {
	name    string
	way     wire
	session *client.Session

	sync.Mutex
	outcomes map[string]error
	granted  map[string]bool
	pushes   int
}

func (a *asker) notify(e client.Event) {
	a.Lock()
	defer a.Unlock()
	if e.Kind != client.Granted {
		return
	}
	if a.granted[e.Lease.Key()] = true; e.Lease.Pushed() {
		a.pushes++
	}
}

func (a *asker) ask(key string) {
	ctx, cancel := context.WithTimeout(background, rand.N([]time.Duration{200 * time.Millisecond, 6 * time.Second}[rand.N(2)]))
	defer cancel()
	call := a.session.TryAcquire
	if rand.N(2) == 0 {
		call = a.session.Acquire
	}
	_, err := call(ctx, key)
	a.Lock()
	defer a.Unlock()
	a.outcomes[key] = err
}

func (a *asker) stall() {
	length := 2*time.Second + rand.N(4*time.Second)
	a.way.downStall.Store(time.Now().Add(length).UnixNano())
	// Some requests get through first, and are granted unheard.
	time.Sleep(rand.N(500 * time.Millisecond))
	a.way.upStall.Store(time.Now().Add(length - rand.N(time.Second)).UnixNano())
	if time.Sleep(length); rand.N(2) == 0 {
		a.way.reset()
	}
}

func init() {
	scenes["failbacks"] = func() {
		var over atomic.Bool
		var work sync.WaitGroup
		var askers []*asker
		sites := slices.Sorted(maps.Keys(world.Addr))
		reader := dial(nil, sites...)
		must(open(reader, client.Controller{Name: "standby", Pool: "p", Capacity: 1000000}).WaitStandby(background))
		for number, site := range sites[:4] {
			a := &asker{name: fmt.Sprint("c", number), outcomes: map[string]error{}, granted: map[string]bool{}}
			a.session = open(dial(&a.way, site), client.Controller{Name: a.name, Pool: "p", Failback: true, TTL: 1700 * time.Millisecond, Notify: a.notify})
			askers = append(askers, a)
			work.Go(func() {
				for time.Sleep(3 * time.Second); !world.Control && !over.Load(); time.Sleep(5*time.Second + rand.N(12*time.Second)) {
					a.stall()
				}
			})
			work.Go(func() {
				for n := 0; !over.Load(); n++ {
					work.Go(func() { a.ask(fmt.Sprintf("%s/%s-%d", sites[n%2], a.name, n)) })
					time.Sleep(150 * time.Millisecond)
				}
			})
		}
		_, _ = io.Copy(io.Discard, os.Stdin)
		over.Store(true)
		work.Wait()
		time.Sleep(30 * time.Second)
		calls, failed, pushes, breaches := 0, 0, 0, 0
		for _, a := range askers {
			a.Lock()
			calls, pushes = calls+len(a.outcomes), pushes+a.pushes
			for key, err := range a.outcomes {
				if err == nil {
					continue
				}
				failed++
				record, _ := reader.Get(background, key)
				if a.granted[key] || record.Owner != "" && record.Owner[:2] == a.name || definite(err) && record.Key != "" {
					breaches++
					fmt.Printf("BREACH: %v; granted: %v; now %+v\n", err, a.granted[key], record)
				}
			}
			a.Unlock()
		}
		need(world.Control || breaches > 0 || failed > 20 && pushes > 20, "too little happened:", failed, pushes)
		verdict(breaches > 0, "%d acquires, of which %d failed; %d failbacks; breaches: %d", calls, failed, pushes, breaches)
	}
}
