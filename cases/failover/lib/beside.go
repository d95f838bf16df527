//go:build ignore

// beside ADDR KEY saves 4 KB again and again with Client.Put. It uses the fence that hold gives it, or else creates the record in a session of its own.
// It prints what happens as controller.go does.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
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
	ctx, key, c := context.Background(), os.Args[2], must(client.Dial(os.Args[1:2]))
	var fence client.Fence
	if given := os.Getenv("KESTREL_FENCE"); given != "" {
		fence = client.Fence(must(strconv.ParseUint(given, 10, 64)))
	} else {
		fence = must(must(c.Open(ctx, client.Controller{Name: "owner"})).Create(ctx, key, nil)).Fence()
	}
	for ; ; time.Sleep(200 * time.Millisecond) {
		event := "written"
		if _, err := c.Put(ctx, key, make([]byte, 4096), fence); err != nil {
			event = "unwritten"
		}
		fmt.Printf("{\"event\": %q, \"key\": %q}\n", event, key)
	}
}
