//go:build ignore

// The scenes of refused-delete-ends-recalled-mates. Usage: lastwork [control] OWNER_ADDR NEXT_ADDR
package main

import (
	"context"
	"errors"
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

// lastWordSaved plays one scene, and reports whether the next owner got what the last Work wrote.
func lastWordSaved(name string, alone bool) bool {
	ctx, stem := context.Background(), "r0-s0/"+name
	var owner *client.Session
	working, saved := make(chan bool, 9), make(chan error, 1)
	work := func(held context.Context, l *client.Lease) {
		working <- true
		if <-held.Done(); !errors.Is(context.Cause(held), client.ErrRecalled) {
			return
		}
		if l.Key() != stem+"/session" {
			if alone {
				time.Sleep(110 * time.Millisecond)
			}
			return
		}
		mates := l.Mates()
		time.Sleep(100 * time.Millisecond)
		var refused, last []client.Mutation
		for _, mate := range mates {
			if last = append(last, client.Mutation{Lease: mate, Value: []byte("last")}); !alone || mate == l {
				refused = append(refused, client.Mutation{Lease: mate, Delete: os.Args[1] != "control", IfVersion: new(uint64(7))})
			}
		}
		if _, err := owner.Write(ctx, refused...); !errors.Is(err, client.ErrVersionMismatch) {
			panic(fmt.Sprint("the conditional write: ", err))
		}
		_, err := owner.Write(ctx, last...)
		saved <- err
	}
	owner = must(must(client.Dial(os.Args[2:3])).Open(ctx, client.Controller{Name: "owner", Pool: "p", TTL: 10 * time.Second, Work: work}))
	next := must(must(client.Dial(os.Args[3:])).Open(ctx, client.Controller{Name: "next", Pool: "p", TTL: 10 * time.Second}))
	first := []byte("first")
	for range must(owner.CreateBundle(ctx, name, map[string][]byte{stem + "/hop/0": first, stem + "/hop/1": first, stem + "/session": first})) {
		<-working
	}
	bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	value, _ := must(next.Request(bounded, stem+"/session")).Value()
	fmt.Printf("%s: the last Work's batch: %v; the next owner has %q\n", name, <-saved, value)
	return string(value) == "last"
}

func main() {
	const rounds = 3
	failed := 0
	for n := range rounds {
		for name, alone := range map[string]bool{"bundle": false, "alone": true} {
			if !lastWordSaved(fmt.Sprint(name, "-", n), alone) {
				failed++
			}
		}
	}
	fmt.Printf("%d of %d recalled bundles were released in part under a running Work\n", failed, 2*rounds)
	os.Exit(min(failed, 1))
}
