//go:build ignore

// hurried ADDR HOME one|all times Place in one home. It then places ten jobs, there or anywhere, and allows each half as long again.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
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
	c := must(client.Dial([]string{os.Args[1]}))
	session := must(c.Open(context.Background(), client.Controller{Name: "placer", TTL: 10 * time.Second}))
	q := client.Query{Where: "reserve_in = " + os.Args[2]}
	place := func(allowed time.Duration) (time.Duration, error) {
		ctx, cancel := context.WithTimeout(context.Background(), allowed)
		defer cancel()
		began := time.Now()
		_, _, err := session.Place(ctx, q, map[string]int64{"cores": 1}, nil)
		return time.Since(began), err
	}
	var times []time.Duration
	for range 5 {
		times = append(times, must(place(time.Minute)))
	}
	slices.Sort(times)
	allowed := times[2] * 3 / 2
	fmt.Println("allowing", allowed, "after", times)
	if os.Args[3] == "all" {
		q.Where = ""
	}
	for range 10 {
		if took, err := place(allowed); err != nil {
			fmt.Println("failed after", took, err)
		} else {
			fmt.Println("placed in", took)
		}
	}
	fmt.Println("done")
}
