//go:build ignore

// hasty ADDR KEY TTL DEADLINE PAUSE creates a record. For as long as it may act it saves 4 KB, with a deadline for each write and a pause after it.
// It prints what happens as controller.go does, and "writing" before each write.
package main

import (
	"context"
	"fmt"
	"os"
	"path"
	"time"

	"example.com/kestrel/client"
)

func say(event string) { fmt.Printf("{\"event\": %q, \"key\": %q}\n", event, os.Args[2]) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func duration(arg int) time.Duration { return must(time.ParseDuration(os.Args[arg])) }

func work(ctx context.Context, lease *client.Lease) {
	for ctx.Err() == nil {
		say("writing")
		bounded, cancel := context.WithTimeout(ctx, duration(4))
		if _, err := lease.Put(bounded, make([]byte, 4096)); err == nil {
			say("written")
		} else {
			say("unwritten")
		}
		cancel()
		time.Sleep(duration(5))
	}
}

func main() {
	ctx := context.Background()
	session := must(must(client.Dial(os.Args[1:2])).Open(ctx, client.Controller{
		Name: path.Base(os.Args[2]), TTL: duration(3), Work: work, Notify: func(e client.Event) { say(fmt.Sprint(e.Kind)) },
	}))
	must(session.Create(ctx, os.Args[2], nil))
	select {}
}
