//go:build ignore

// sized ADDRS KEY TTL DEADLINE PAUSE BYTES is hasty.go with writes of any size. A number on its input is the size of the next write alone.
// It prints what happens as controller.go does, and "writing" before each write.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

var nextSize atomic.Int64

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
		size := cmp.Or(int(nextSize.Swap(0)), must(strconv.Atoi(os.Args[6])))
		bounded, cancel := context.WithTimeout(ctx, duration(4))
		if _, err := lease.Put(bounded, make([]byte, size)); err == nil {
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
	session := must(must(client.Dial(strings.Split(os.Args[1], ","))).Open(ctx, client.Controller{
		Name: path.Base(os.Args[2]), TTL: duration(3), Work: work, Notify: func(e client.Event) { say(fmt.Sprint(e.Kind)) },
	}))
	must(session.Create(ctx, os.Args[2], nil))
	for {
		var size int64
		must(fmt.Scan(&size))
		nextSize.Store(size)
	}
}
