//go:build ignore

// believer waits for a record and writes to it. It prints grants, beliefs and saved writes, dated by the machine's monotonic clock.
// Its arguments are a name, nodes, a TTL and the key. A line of input makes it release the record.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/client"
)

func now() float64 {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return float64(t.Nano()) / 1e9
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, key := context.Background(), os.Args[4]
	c := client.Controller{Name: os.Args[1], TTL: must(time.ParseDuration(os.Args[3]))}
	c.Notify = func(e client.Event) { fmt.Println(e.Kind, now(), uint64(e.Lease.Fence()), 0) }
	c.Work = func(ctx context.Context, l *client.Lease) {
		_, version := l.Value()
		fmt.Println("found", now(), uint64(l.Fence()), version)
		go func() {
			// The clock is read first, so a pause cannot date a belief late.
			for at := now(); l.Err() == nil; at = now() {
				fmt.Println("believes", at, uint64(l.Fence()), time.Until(l.Deadline()).Milliseconds())
				time.Sleep(20 * time.Millisecond)
			}
		}()
		for ctx.Err() == nil {
			if version, err := l.Put(ctx, make([]byte, 300)); err == nil {
				fmt.Println("saved", now(), uint64(l.Fence()), version)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	session := must(must(client.Dial(strings.Split(os.Args[2], ","))).Open(ctx, c))
	go func() {
		for _, err := session.Acquire(ctx, key); err != nil; _, err = session.Acquire(ctx, key) {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		for _, l := range session.Leases() {
			l.Release(ctx)
		}
	}
}
