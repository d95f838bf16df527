//go:build ignore

// scribe writes random bytes to each record that it is granted, until one write is saved. It prints, as JSON lines, a checksum
// of every value that it is given or sends. With -read it prints instead what its node's own replica holds.
package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

func say(event, key string, fence, version uint64, value []byte) {
	sum := sha256.Sum256(value)
	fmt.Printf(`{"event": %q, "key": %q, "fence": %d, "version": %d, "sum": "%x"}`+"\n", event, key, fence, version, sum[:8])
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func write(ctx context.Context, lease *client.Lease) {
	key, fence := lease.Key(), uint64(lease.Fence())
	for ctx.Err() == nil {
		value := make([]byte, 16+mathrand.IntN(2000))
		rand.Read(value)
		say("sent", key, fence, 0, value)
		version, err := lease.Put(ctx, value)
		if err == nil {
			say("saved", key, fence, version, value)
			return
		}
		if !errors.Is(err, client.ErrUnknown) {
			say("refused", key, fence, 0, value)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// read lists a home from the nearest replica, which an early read point allows.
func read(ctx context.Context, api kestrelv1.OwnershipClient, home string) {
	at := must(api.List(ctx, &kestrelv1.ListRequest{Prefix: home + "/", Limit: 1})).ReadAt
	at.Index = 1
	for request := (&kestrelv1.ListRequest{Prefix: home + "/", Values: true, ReadAt: at}); ; {
		page := must(api.List(ctx, request))
		for _, r := range page.Records {
			say("stored", r.Key, r.Fence, r.Version, r.Value)
		}
		if page.Next == "" {
			return
		}
		request.After = page.Next
	}
}

func main() {
	addr := flag.String("addr", "", "")
	name := flag.String("name", "", "")
	home := flag.String("home", "", "")
	count := flag.Int("take", 0, "records to acquire")
	reads := flag.Bool("read", false, "")
	flag.Parse()
	ctx, kestrel := context.Background(), must(client.Dial([]string{*addr}))
	if *reads {
		read(ctx, kestrelv1.NewOwnershipClient(kestrel.Conn()), *home)
		return
	}
	notify := func(e client.Event) {
		if e.Kind == client.Granted {
			value, version := e.Lease.Value()
			say("granted", e.Lease.Key(), uint64(e.Lease.Fence()), version, value)
		}
	}
	session := must(kestrel.Open(ctx, client.Controller{Name: *name, Pool: "scribes", Capacity: 100_000, Work: write, Notify: notify}))
	for session.WaitStandby(ctx) != nil {
		time.Sleep(100 * time.Millisecond)
	}
	say("ready", "", 0, 0, nil)
	for i := range *count {
		go session.Acquire(ctx, fmt.Sprintf("%s/%04d", *home, i))
		time.Sleep(time.Millisecond)
	}
	select {}
}
