//go:build ignore

// steady ADDR NAME TTL HOME RECORDS heeds|ignores creates records and writes each, one write after another. It prints what happens as controller.go does.
// With "ignores" it goes on writing while a lease is in doubt, as docs/client.md allows.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/client"
)

func say(event, key string) { fmt.Printf("{\"event\": %q, \"key\": %q}\n", event, key) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, name := context.Background(), os.Args[2]
	session := must(must(client.Dial(strings.Split(os.Args[1], ","))).Open(ctx, client.Controller{
		Name: name, TTL: must(time.ParseDuration(os.Args[3])),
		Notify: func(e client.Event) { say(fmt.Sprint(e.Kind), e.Lease.Key()) },
	}))
	for i := range must(strconv.Atoi(os.Args[5])) {
		lease := must(session.Create(ctx, fmt.Sprintf("%s/%s-%d", os.Args[4], name, i), nil))
		go func() {
			for {
				if os.Args[6] == "heeds" && lease.Err() != nil {
					time.Sleep(20 * time.Millisecond)
				} else if _, err := lease.Put(ctx, []byte("v")); err == nil {
					say("written", lease.Key())
				} else {
					say("unwritten", lease.Key())
					time.Sleep(200 * time.Millisecond)
				}
			}
		}()
	}
	select {}
}
