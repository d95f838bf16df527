//go:build ignore

// Scenes in which many calls wait for one record. Build it together with scenes.go and wire.go.
package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

func init() {
	scenes["request-behind-many-acquires"] = func() {
		c, waiting := dial(nil, "r0-s0"), 16
		if world.Control {
			waiting = 15
		}
		owner := open(c, client.Controller{Name: "owner", Pool: "p", Work: func(ctx context.Context, _ *client.Lease) { <-ctx.Done() }})
		key := get(owner.Create(background, "r0-s0/radio", []byte("v"))).Key()
		taker := open(dial(nil, "r1-s0"), client.Controller{Name: "taker", Pool: "p"})
		for range waiting {
			go taker.Acquire(background, key)
		}
		eventually(5*time.Second, func() bool { return len(get(c.Get(background, key)).Queue) == waiting })
		began := time.Now()
		_, err := taker.Request(within(20*time.Second), key)
		verdict(err != nil, "Request behind %d acquires, after %.1f s: %v; the owner is %s", waiting, time.Since(began).Seconds(), err, get(c.Get(background, key)).Owner)
	}

	scenes["few-controllers-fill-queue"] = func() {
		const controllers = 16
		c, calls := dial(nil, "r0-s0"), 16
		if world.Control {
			calls = 1
		}
		owner := open(c, client.Controller{Name: "owner", Pool: "p", Work: func(ctx context.Context, _ *client.Lease) { <-ctx.Done() }})
		key := get(owner.Create(background, "r0-s0/radio", []byte("v"))).Key()
		var refused atomic.Int32
		for i := range controllers {
			s := open(c, client.Controller{Name: fmt.Sprint("waiter", i), Pool: "q"})
			for range calls {
				go func() {
					if _, err := s.Acquire(background, key); err != nil {
						refused.Add(1)
					}
				}()
			}
		}
		eventually(10*time.Second, func() bool { return len(get(c.Get(background, key)).Queue) == controllers*calls })
		places := len(get(c.Get(background, key)).Queue)
		need(places >= controllers, "only", places, "places")
		_, err := open(c, client.Controller{Name: "taker", Pool: "p"}).Request(within(20*time.Second), key)
		verdict(err != nil || refused.Load() > 0, "%d controllers have %d places, and %d of their calls failed; another's Request: %v", controllers, places, refused.Load(), err)
	}
}
