//go:build ignore

// jobs ADDR reports its host each second. On the same client it opens a session for a job when it reads a line, and closes it at the next.
package main

import (
	"bufio"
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
	ctx, c := context.Background(), must(client.Dial([]string{os.Args[1]}))
	go func() {
		for range time.Tick(client.ReportInterval) {
			_ = c.Report(ctx, client.HostReport{ID: "worker", Attrs: map[string]float64{"cpu": 5}})
		}
	}()
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		session := must(c.Open(ctx, client.Controller{Name: "jobs"}))
		must(session.TryAcquire(ctx, "r0-s0/job"))
		fmt.Printf(`{"event": "begun", "site": %q}`+"\n", session.Site())
		in.Scan()
		must(0, session.Close(ctx))
		fmt.Println(`{"event": "ended"}`)
	}
}
