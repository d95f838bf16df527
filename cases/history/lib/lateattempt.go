//go:build ignore

// The scene of late-attempt-denies-handoff. Build it together with scenes.go and wire.go.
package main

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/kestrel/client"
)

func init() {
	scenes["late-attempt-denies-handoff"] = func() {
		const count = 16
		// Site names the owners' two nodes, and Home the one that leads the cell.
		hung, crashed, _ := strings.Cut(world.Site, ",")
		// Each owner's way to the second node stalls before that node's answer can pass it.
		var ways [count]wire
		var inherited sync.Map
		var arrived atomic.Int32
		heir := open(dial(nil, "r0-s0"), client.Controller{Name: "heir", Notify: func(e client.Event) {
			if e.Kind == client.Granted && e.Lease.Pushed() {
				var i int
				get(fmt.Sscanf(e.Lease.Key(), "r0-s0/subscriber-%d/", &i))
				ways[i].stall(0, time.Hour)
				inherited.Store(e.Lease.Key(), e.Lease)
				arrived.Add(1)
			}
		}})
		get(heir.TryAcquire(background, "r0-s0/heir"))
		// The second node has a controller of its own, and so is connected to the cell.
		local := get(open(dial(nil, crashed), client.Controller{Name: "local"}).TryAcquire(background, "r0-s1/local"))
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				local.PutAsync([]byte("x"), func(uint64, error) {})
			}
		}()
		var bundles [count][]*client.Lease
		var meters [count]*client.Lease
		var errs [count]error
		var all sync.WaitGroup
		for i := range count {
			all.Go(func() {
				ways[i].downDelay.Store(int64(120 * time.Millisecond))
				c := get(client.Dial([]string{world.Addr[hung], world.Addr[crashed]}, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
					if addr == world.Addr[crashed] {
						return ways[i].dial(ctx, addr)
					}
					return new(net.Dialer).DialContext(ctx, "tcp", addr)
				})))
				s := open(c, client.Controller{Name: fmt.Sprint("owner", i)})
				stem := fmt.Sprint("r0-s0/subscriber-", i)
				bundles[i] = get(s.CreateBundle(background, stem, map[string][]byte{stem + "/a": []byte("a"), stem + "/b": []byte("b")}))
				meters[i] = get(s.TryAcquire(background, fmt.Sprint("r0-s1/meter-", i)))
			})
		}
		all.Wait()
		time.Sleep(2 * time.Second)
		must(syscall.Kill(world.Pid[hung], syscall.SIGSTOP))
		time.Sleep(50 * time.Millisecond)
		began := time.Now()
		for i := range count {
			all.Go(func() { errs[i] = bundles[i][0].Handoff(background, "heir@r0-s0") })
			go func() {
				for range 200 {
					time.Sleep(5 * time.Millisecond)
					meters[i].PutAsync(make([]byte, 4096), func(uint64, error) {})
				}
			}()
		}
		need(eventually(6*time.Second, func() bool { return arrived.Load() > 0 }), "no handoff arrived")
		eventually(2*time.Second, func() bool { return arrived.Load() == 2*count })
		must(syscall.Kill(world.Pid[crashed], syscall.SIGKILL))
		fmt.Printf("the second node crashed after %.1f s, and %d handoffs had got through it\n", time.Since(began).Seconds(), arrived.Load()/2)
		if world.Control {
			time.Sleep(3 * time.Second)
		} else {
			flood(world.Home, "r0-s0", 34000)
		}
		must(syscall.Kill(world.Pid[hung], syscall.SIGCONT))
		fmt.Printf("the node woke after %.1f s\n", time.Since(began).Seconds())
		need(time.Since(began) < 10*time.Second, "too late for a third attempt")
		all.Wait()
		time.Sleep(20 * time.Second)
		denied, believers := 0, 0
		for i, bundle := range bundles {
			mate := bundle[1]
			next, handed := inherited.Load(mate.Key())
			if !handed {
				continue
			}
			both := mate.Err() == nil && next.(*client.Lease).Err() == nil
			fmt.Printf("Handoff: %v; 20 s later, Err of the mate's old lease (fence %d): %v, and of its new one (fence %d): %v\n",
				errs[i], mate.Fence(), mate.Err(), next.(*client.Lease).Fence(), next.(*client.Lease).Err())
			if definite(errs[i]) {
				denied++
			}
			if both {
				believers++
			}
		}
		verdict(denied+believers > 0, "handoffs that applied and were called failed: %d of %d; records with two believers: %d", denied, count, believers)
	}
}
