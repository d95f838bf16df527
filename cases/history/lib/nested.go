//go:build ignore

// nested ADDR CONTROL takes one record, and then another under the first lease's context.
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
	ctx := context.Background()
	session := must(must(client.Dial([]string{os.Args[1]})).Open(ctx, client.Controller{Name: "nested", TTL: 10 * time.Second}))
	if first := must(session.TryAcquire(ctx, "r0-s0/first")); os.Args[2] != "True" {
		ctx = first.Context()
	}
	time.AfterFunc(16*time.Second, func() { fmt.Println("the second acquire had not returned after 16 s"); os.Exit(1) })
	must(session.TryAcquire(ctx, "r0-s0/second"))
	fmt.Println("the second acquire returned")
}
