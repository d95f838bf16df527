//go:build ignore

// crowded ADDR HOME COUNT holds so many reservations of one core, by the keys of docs/placement.md, on the hosts web-0 to web-99.
// It then prints "done", and keeps its session.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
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
	const workers = 1000
	ctx, count := context.Background(), must(strconv.Atoi(os.Args[3]))
	session := must(must(client.Dial([]string{os.Args[1]})).Open(ctx, client.Controller{Name: "placer", TTL: 10 * time.Second}))
	var calls sync.WaitGroup
	for worker := range workers {
		calls.Go(func() {
			for i := worker; i < count; i += workers {
				must(session.Create(ctx, fmt.Sprintf("%s/reserved/web-%d/%x,cores=1", os.Args[2], i%100, i), nil))
			}
		})
	}
	calls.Wait()
	fmt.Println("done")
	time.Sleep(3 * time.Minute)
}
