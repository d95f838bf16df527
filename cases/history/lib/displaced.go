//go:build ignore

// The scenes in which a session waits for a record and then makes another call for it. Usage: displaced SCENE [control] OWNER_ADDR NEXT_ADDR
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/client"
)

var (
	ctx     = context.Background()
	control = os.Args[2] == "control"
	reader  = must(client.Dial(os.Args[3:4]))
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(addr, name, pool string) *client.Session {
	return must(must(client.Dial([]string{addr})).Open(ctx, client.Controller{Name: name, Pool: pool, TTL: 10 * time.Second}))
}

// queue returns once the session has its place. The channel gets its lease, or nil.
func queue(s *client.Session, key string, options ...client.AcquireOption) chan *client.Lease {
	granted, before := make(chan *client.Lease, 1), len(must(reader.Get(ctx, key)).Queue)
	go func() {
		l, _ := s.Acquire(ctx, key, options...)
		granted <- l
	}()
	for len(must(reader.Get(ctx, key)).Queue) == before {
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(500 * time.Millisecond)
	return granted
}

func request(s *client.Session, key string) error {
	bounded, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, err := s.Request(bounded, key)
	return err
}

func exists() bool {
	owner, next, wrong := open(os.Args[3], "owner", ""), open(os.Args[4], "next", ""), 0
	for i := range 10 {
		key := fmt.Sprint("r0-s0/job", i)
		held := must(owner.Create(ctx, key, []byte("first")))
		if !control {
			queue(next, key, client.IfExists())
		}
		must(0, held.Delete(ctx))
		_, created := next.Create(ctx, key, []byte("second"))
		if _, err := reader.Get(ctx, key); errors.Is(created, client.ErrExists) && errors.Is(err, client.ErrNotFound) {
			wrong++
		}
	}
	fmt.Printf("%d of 10 creates said that a record exists, after its delete and before a read that found none\n", wrong)
	return wrong == 0
}

func place() bool {
	const key = "r0-s0/session"
	held := must(open(os.Args[3], "owner", "p").Create(ctx, key, []byte("state")))
	first := open(os.Args[4], "first", "p")
	queue(first, key)
	queue(open(os.Args[4], "second", "q"), key)
	var err error
	if !control {
		err = request(first, key)
	}
	_ = held.Release(ctx)
	time.Sleep(3 * time.Second)
	r := must(reader.Get(ctx, key))
	fmt.Printf("the owner is %s and the queue %v; the request's error was %v\n", r.Owner, r.Queue, err)
	return r.Owner == "first@"+first.Site()
}

func label() bool {
	const key = "r0-s0/hop"
	held := must(open(os.Args[3], "owner", "p").Create(ctx, key, []byte("state")))
	next := open(os.Args[4], "next", "p")
	must(next.Create(ctx, "r0-s0/session", nil, client.InBundle("chain")))
	granted := queue(next, key, client.InBundle("chain"))
	if !control {
		_ = request(next, key)
	}
	_ = held.Release(ctx)
	l := <-granted
	fmt.Printf("an acquire in the bundle \"chain\" gave a lease of %q, with %d of 2 mates\n", must(reader.Get(ctx, key)).Bundle, len(l.Mates()))
	return len(l.Mates()) == 2
}

func main() {
	if !map[string]func() bool{"exists": exists, "place": place, "label": label}[os.Args[1]]() {
		os.Exit(1)
	}
}
