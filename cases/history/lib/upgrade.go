//go:build ignore

// An owner whose Work takes 3 s to wind down. Usage: upgrade ADDR KEY calm|drain. It prints "at work", during the wind-down if it drains.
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
	work := func(ctx context.Context, _ *client.Lease) {
		<-ctx.Done()
		fmt.Println("at work")
		time.Sleep(3 * time.Second)
	}
	s := must(must(client.Dial(os.Args[1:2])).Open(ctx, client.Controller{Name: "radio", Pool: "p", TTL: 9 * time.Second, Work: work}))
	must(s.Create(ctx, os.Args[2], []byte("40W")))
	if time.Sleep(3 * time.Second); os.Args[3] == "drain" {
		go s.Drain(ctx)
	} else {
		fmt.Println("at work")
	}
	select {}
}
