//go:build ignore

// The scene of drain-to-other-pool-strands-records. Usage: otherpool [control] ADDR ADDR ADDR
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/client"
)

const inherited, acquired = "r0-s0/inherited", "r0-s0/acquired"

var ctx = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(addr, name, pool string, capacity int) (*client.Client, *client.Session) {
	c := must(client.Dial([]string{addr}))
	s := must(c.Open(ctx, client.Controller{Name: name, Pool: pool, Capacity: capacity, Notify: func(client.Event) {}}))
	must(0, s.WaitStandby(ctx))
	return c, s
}

// gets reports whether a session comes to hold so many records.
func gets(s *client.Session, records int, within time.Duration) bool {
	for end := time.Now().Add(within); len(s.Leases()) < records && time.Now().Before(end); {
		time.Sleep(20 * time.Millisecond)
	}
	return len(s.Leases()) == records
}

func main() {
	addrs, control := os.Args[2:], os.Args[1] == "control"
	reader, old := start(addrs[0], "old", "v1", 100)
	must(old.Create(ctx, acquired, []byte("a")))
	if control {
		must(old.Create(ctx, inherited, []byte("i")))
	} else {
		_, first := start(addrs[1], "first", "v1", 0)
		must(first.Create(ctx, inherited, []byte("i")))
		must(0, first.Close(ctx))
	}
	if !gets(old, 2, 15*time.Second) {
		panic("the old controller lacks a record")
	}
	machine, successor := start(addrs[0], "new", "v2", 100)
	must(0, old.DrainTo(ctx, "new"))
	must(0, old.Close(ctx))
	if !gets(successor, 2, 15*time.Second) {
		panic("the successor lacks a record")
	}
	for _, l := range successor.Leases() {
		must(l.Put(ctx, []byte("of v2")))
	}
	_, standby := start(addrs[2], "standby", "v2", 100)
	machine.Close()
	all := gets(standby, 2, 30*time.Second)
	for _, key := range []string{acquired, inherited} {
		r := must(reader.Get(ctx, key))
		fmt.Printf("%s: owner %q, pool %q\n", key, r.Owner, r.Pool)
	}
	fmt.Printf("the standby of the dead owner's pool has %d of its 2 records within 30 s\n", len(standby.Leases()))
	if !all {
		os.Exit(1)
	}
}
