//go:build ignore

// Reserver takes parts of hosts for some time, without asking what is left, and prints each moment at which it is sure of one.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"example.com/kestrel/client"
)

func main() {
	ctx := context.Background()
	length, _ := time.ParseDuration(os.Args[2])
	end := time.Now().Add(length)
	kestrel, err := client.Dial(strings.Split(os.Args[1], ","))
	if err != nil {
		log.Fatal(err)
	}
	session, err := kestrel.Open(ctx, client.Controller{Name: "reserver"})
	if err != nil {
		log.Fatal(err)
	}
	for ; time.Now().Before(end); time.Sleep(rand.N(500 * time.Millisecond)) {
		answer, err := kestrel.Search(ctx, client.Query{Limit: 1})
		if err != nil || len(answer.Hosts) == 0 {
			continue
		}
		// Some calls run out of time at each of their steps.
		hasty, cancel := context.WithTimeout(ctx, rand.N(time.Second))
		lease, err := session.Reserve(hasty, answer.Hosts[0], map[string]int64{"cores": 1 + rand.Int64N(3)}, nil)
		cancel()
		if err != nil {
			continue
		}
		for range 1 + rand.N(60) {
			if now := time.Now(); lease.Err() == nil {
				fmt.Println(lease.Key(), now.UnixMicro())
			}
			time.Sleep(30 * time.Millisecond)
		}
		if lease.Delete(ctx) != nil {
			_ = lease.Release(ctx)
		}
	}
	// The session stays open, so that a part which it has leaked stays reserved.
	time.Sleep(time.Hour)
}
