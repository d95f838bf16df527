//go:build ignore

// The scene of done-drain-applies-again. Build it together with scenes.go and wire.go.
package main

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/client"
)

// lingering is a connection whose end reaches the node late, as if that packet had been lost.
type lingering struct{ net.Conn }

func (c lingering) Close() error {
	time.AfterFunc(time.Minute, func() { c.Conn.Close() })
	return c.SetDeadline(time.Now())
}

func dialLingering(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return lingering{conn}, err
}

func init() {
	scenes["done-drain-applies-again"] = func() {
		const count = 12
		second := other(world.Site)
		must(open(dial(nil, second), client.Controller{Name: "heir", Pool: "p", Capacity: 1000, Notify: func(client.Event) {}}).WaitStandby(background))
		var operators [count]*client.Client
		var leases [count]*client.Lease
		for i := range count {
			operators[i] = get(client.Dial([]string{world.Addr[world.Site], world.Addr[second]}, client.WithTimeout(30*time.Second), client.WithDialer(dialLingering)))
			get(operators[i].Locate(background, "r0-s0/k"))
		}
		must(syscall.Kill(world.Pid[world.Site], syscall.SIGSTOP))
		time.Sleep(50 * time.Millisecond)
		var all sync.WaitGroup
		for i, operator := range operators {
			all.Go(func() {
				name := fmt.Sprint("worker", i)
				must(operator.Drain(background, client.Controllers{Name: name}))
				must(operator.Undrain(background, client.Controllers{Name: name}))
				worker := open(dial(nil, second), client.Controller{Name: name, Pool: "p", Notify: func(client.Event) {}})
				leases[i] = get(worker.Create(background, fmt.Sprint("r0-s0/radio-", i), []byte("40W")))
			})
		}
		all.Wait()
		time.Sleep(3 * time.Second)
		for _, lease := range leases {
			must(lease.Err())
		}
		must(syscall.Kill(world.Pid[world.Site], map[bool]syscall.Signal{false: syscall.SIGCONT, true: syscall.SIGKILL}[world.Control]))
		time.Sleep(10 * time.Second)
		drained := 0
		for _, lease := range leases {
			if record := get(dial(nil, second).Get(background, lease.Key())); record.Fence > lease.Fence() {
				if drained++; drained == 1 {
					fmt.Printf("%s: %v; its owner is now %s\n", lease.Key(), lease.Err(), record.Owner)
				}
			}
		}
		verdict(drained > 0, "controllers that were drained after Drain and then Undrain had succeeded: %d of %d", drained, count)
	}
}
