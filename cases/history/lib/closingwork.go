//go:build ignore

// The scenes of close-abandons-work. Usage: closingwork [control] OWNER_ADDR NEXT_ADDR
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

// scene is what a Work does when it is told to stop, and who must then be granted which value.
type scene struct {
	name string
	last func(l *client.Lease, peer string) error
	want string
}

func (s scene) play(round int) (asWanted bool) {
	ctx, name := context.Background(), fmt.Sprint(s.name, "-", round)
	working, finished, granted := make(chan bool, 1), make(chan error, 1), make(chan string, 2)
	open := func(addr string, controller client.Controller) *client.Session {
		controller.Pool, controller.TTL = name, 10*time.Second
		session := must(must(client.Dial([]string{addr})).Open(ctx, controller))
		must(0, session.WaitStandby(ctx))
		return session
	}
	notify := func(role string) func(client.Event) {
		return func(event client.Event) {
			if value, _ := event.Lease.Value(); event.Kind == client.Granted {
				granted <- role + " " + string(value)
			}
		}
	}
	open(os.Args[3], client.Controller{Name: "heir", Capacity: 1000, Notify: notify("heir")})
	peer := name + "@" + open(os.Args[3], client.Controller{Name: name, Notify: notify("peer")}).Site()
	owner := open(os.Args[2], client.Controller{Name: "owner", Work: func(held context.Context, l *client.Lease) {
		working <- true
		if <-held.Done(); errors.Is(context.Cause(held), client.ErrRecalled) {
			finished <- s.last(l, peer)
		}
	}})
	must(owner.Create(ctx, "r0-s0/"+name, []byte("first")))
	if <-working; os.Args[1] == "control" {
		must(0, owner.Drain(ctx))
	}
	must(0, owner.Close(ctx))
	select {
	case got := <-granted:
		fmt.Printf("%s: granted to %q, wanted %q; the Work's last call: %v\n", name, got, s.want, <-finished)
		return got == s.want
	case <-time.After(20 * time.Second):
		panic("nobody has a grant")
	}
}

func main() {
	const rounds = 3
	ctx, failed := context.Background(), 0
	saveAfter := func(l *client.Lease, refusal error) error {
		if !errors.Is(refusal, client.ErrRefused) {
			return fmt.Errorf("no refusal: %w", refusal)
		}
		_, err := l.Put(ctx, []byte("last"))
		return err
	}
	scenes := []scene{
		{"refused-delete", func(l *client.Lease, _ string) error { return saveAfter(l, l.Delete(ctx, client.IfVersion(7))) }, "heir last"},
		{"refused-handoff", func(l *client.Lease, _ string) error { return saveAfter(l, l.Handoff(ctx, "nobody")) }, "heir last"},
		{"handoff", func(l *client.Lease, peer string) error { return l.Handoff(ctx, peer) }, "peer first"},
	}
	for round := range rounds {
		for _, s := range scenes {
			if !s.play(round) {
				failed++
			}
		}
	}
	fmt.Printf("%d of %d records passed on before their Work had finished\n", failed, rounds*len(scenes))
	os.Exit(min(failed, 1))
}
