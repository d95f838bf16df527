//go:build ignore

// Rivals places jobs on the least loaded hosts, and prints each attempt and the time for which it held each part.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"example.com/kestrel/client"
)

func main() {
	ctx := context.Background()
	jobs, _ := strconv.Atoi(os.Args[2])
	kestrel, err := client.Dial(os.Args[1:2])
	if err != nil {
		log.Fatal(err)
	}
	session, err := kestrel.Open(ctx, client.Controller{Name: "rival"})
	if err != nil {
		log.Fatal(err)
	}
	var running sync.WaitGroup
	for jobs > 0 {
		cores := 1 + rand.Int64N(3)
		answer, err := kestrel.Search(ctx, client.Query{Where: fmt.Sprint("cores_left >= ", cores), OrderBy: "cores_left", Descending: true, AmongBest: 32, Limit: 1})
		if err != nil || len(answer.Hosts) == 0 {
			time.Sleep(time.Second)
			continue
		}
		host := answer.Hosts[0]
		lease, err := session.Reserve(ctx, host, map[string]int64{"cores": cores}, nil)
		if err != nil {
			fmt.Println("failed", errors.Is(err, client.ErrHeld))
			continue
		}
		jobs--
		running.Go(func() {
			began := time.Now()
			sure := began
			for end := began.Add(4*time.Second + rand.N(6*time.Second)); sure.Before(end); time.Sleep(20 * time.Millisecond) {
				now := time.Now()
				if err := lease.Err(); err == nil {
					sure = now
				} else if !errors.Is(err, client.ErrDoubt) {
					break
				}
			}
			fmt.Println("held", host.ID, cores, began.UnixMicro(), sure.UnixMicro())
			if lease.Delete(ctx) != nil {
				_ = lease.Release(ctx)
			}
		})
		time.Sleep(rand.N(2 * time.Second))
	}
	running.Wait()
	fmt.Println("done")
	// The session stays open, so that a part which it has leaked stays reserved.
	time.Sleep(time.Hour)
}
