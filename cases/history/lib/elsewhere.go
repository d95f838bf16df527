//go:build ignore

// The scenes of a program that opens another session after its first node has gone. Usage: elsewhere SCENE OWNER_ADDR FIRST_ADDR SECOND_ADDR
// It prints a line when that node may go, and then waits for one.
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
	const key = "r0-s0/record"
	ctx, machine, program := context.Background(), must(client.Dial(os.Args[2:3])), must(client.Dial(os.Args[3:]))
	must(0, must(program.Open(ctx, client.Controller{Name: "next"})).Close(ctx))
	fmt.Println("ready")
	must(bufio.NewReader(os.Stdin).ReadString('\n'))

	held := must(must(machine.Open(ctx, client.Controller{Name: "owner", Pool: "p"})).Create(ctx, key, []byte("state")))
	controller := client.Controller{Name: "next", Notify: func(client.Event) {}}
	if os.Args[1] == "inherit" {
		controller.Pool, controller.Capacity = "p", 100
	}
	next := must(program.Open(ctx, controller))
	err := next.WaitStandby(ctx)
	time.Sleep(3 * time.Second)
	if os.Args[1] == "inherit" {
		machine.Close()
	} else {
		for range 3 {
			if err = held.Handoff(ctx, "next@"+next.Site()); err == nil {
				break
			}
			time.Sleep(time.Second)
		}
	}
	for end := time.Now().Add(20 * time.Second); len(next.Leases()) == 0 && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
	fmt.Printf("next@%s has %d of 1 records, whose owner is %q; the last error was %v\n", next.Site(), len(next.Leases()), must(program.Get(ctx, key)).Owner, err)
	if len(next.Leases()) == 0 {
		os.Exit(1)
	}
}
