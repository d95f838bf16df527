//go:build ignore

// The scene of request-behind-own-acquire. Usage: behind [control] OWNER_ADDR NEXT_ADDR
package main

import (
	"context"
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
	const key = "r0-s0/session"
	ctx, reader := context.Background(), must(client.Dial(os.Args[3:]))
	owner := must(must(client.Dial(os.Args[2:3])).Open(ctx, client.Controller{Name: "owner", Pool: "p", TTL: 10 * time.Second}))
	next := must(reader.Open(ctx, client.Controller{Name: "next", Pool: "p", TTL: 10 * time.Second}))
	held := must(owner.Create(ctx, key, []byte("state")))
	if os.Args[1] != "control" {
		go next.Acquire(ctx, key)
		for len(must(reader.Get(ctx, key)).Queue) == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	began := time.Now()
	_, err := next.Request(bounded, key)
	fmt.Printf("after %.1f s the request's error is %v, and that of the owner's lease %v\n", time.Since(began).Seconds(), err, held.Err())
	if err != nil {
		os.Exit(1)
	}
}
