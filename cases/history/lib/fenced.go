//go:build ignore

// The scene of fenced-lease-resumes. Usage: fenced ADDR RIVAL_ADDR [control]
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, wrong, rounds := context.Background(), 0, 3
	owner := must(must(client.Dial(os.Args[1:2])).Open(ctx, client.Controller{Name: "owner"}))
	rival := must(must(client.Dial(os.Args[2:3])).Open(ctx, client.Controller{Name: "rival"}))
	for n := range rounds {
		lease, handed := must(owner.Create(ctx, fmt.Sprint("r0-s0/radio-", n), []byte("40W"))), make(chan error, 1)
		held := lease.Context()
		go func() { handed <- lease.Handoff(ctx, "absent@r1-s0") }()
		if <-held.Done(); os.Args[3] == "control" {
			handed <- <-handed
		}
		_, put := lease.Put(ctx, []byte("20W"))
		release := lease.Release(ctx)
		if err := <-handed; !errors.Is(err, client.ErrRefused) {
			panic(fmt.Sprint("the handoff: ", err))
		}
		wait, cancel := context.WithTimeout(ctx, 15*time.Second)
		_, waited := rival.Acquire(wait, lease.Key())
		cancel()
		_, later := lease.Put(ctx, []byte("10W"))
		fmt.Printf("Put: %v\nRelease: %v\n  then a rival's Acquire: %v; Err: %v; Put: %v\n", put, release, waited, lease.Err(), later)
		if later == nil && (release == nil || errors.Is(release, client.ErrFenced) || errors.Is(put, client.ErrFenced)) {
			wrong++
		}
	}
	fmt.Printf("%d of %d leases that were called over went on\n", wrong, rounds)
	os.Exit(min(wrong, 1))
}
