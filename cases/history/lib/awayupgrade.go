//go:build ignore

// Usage: awayupgrade ADDR OTHER_ADDR PID WAIT_SECONDS. It exits 1 if records miss the upgraded controller.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/kestrel/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		fmt.Println("SETUP FAILED:", err)
		os.Exit(2)
	}
	return value
}

func main() {
	ctx := context.Background()
	open := func(addr, name string, grants *atomic.Int64) *client.Session {
		s := must(must(client.Dial([]string{addr})).Open(ctx, client.Controller{Name: name, Pool: "p", Capacity: 100, Notify: func(e client.Event) {
			if e.Kind == client.Granted {
				grants.Add(1)
			}
		}}))
		must(0, s.WaitStandby(ctx))
		return s
	}
	var first, second, other atomic.Int64
	old := open(os.Args[1], "c", &first)
	open(os.Args[2], "other", &other)
	for i := range 20 {
		must(old.Create(ctx, fmt.Sprint("r0-s0/k", i), []byte("v")))
	}
	pid := must(strconv.Atoi(os.Args[3]))
	must(0, syscall.Kill(pid, syscall.SIGSTOP))
	time.Sleep(4 * time.Second)
	must(0, syscall.Kill(pid, syscall.SIGCONT))
	time.Sleep(must(time.ParseDuration(os.Args[4] + "s")))
	upgraded := open(os.Args[1], "c", &second)
	if len(old.Leases()) != 20 || upgraded.Site() != old.Site() {
		must(0, fmt.Errorf("%d leases, sites %s and %s", len(old.Leases()), old.Site(), upgraded.Site()))
	}
	must(0, old.Close(ctx))
	time.Sleep(8 * time.Second)
	fmt.Printf("of 20 records the new controller at %s got %d and holds %d; another site's got %d\n", old.Site(), second.Load(), len(upgraded.Leases()), other.Load())
	if other.Load() > 0 {
		os.Exit(1)
	}
}
