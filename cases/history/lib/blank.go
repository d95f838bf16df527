//go:build ignore

// The scene of go-grant-comes-blank. Usage: blank ADDR IDENTITY OPERATOR [control]
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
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
	const rounds = 80
	ctx, key := context.Background(), func(n int) string { return fmt.Sprint("r0-s0/b/", n) }
	operator := must(client.Dial(os.Args[1:2], client.WithTLS(must(client.LoadIdentity(os.Args[3])))))
	earlier := must(operator.Open(ctx, client.Controller{Name: "earlier"}))
	for n := range rounds {
		must(earlier.Create(ctx, key(n), []byte("saved")))
	}
	must(0, earlier.Close(ctx))

	// The client dials for data first, and then for renewals.
	var mu sync.Mutex
	var conns []net.Conn
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", addr)
		mu.Lock()
		defer mu.Unlock()
		if err == nil && addr == os.Args[1] {
			conns = append(conns, conn)
		}
		return conn, err
	}
	add := func(e client.Event) {
		if value, _ := e.Lease.Value(); e.Kind == client.Granted {
			_, _ = e.Lease.Put(ctx, slices.Concat(value, []byte("+more")))
		}
	}
	c := must(client.Dial(os.Args[1:2], client.WithTLS(must(client.LoadIdentity(os.Args[2]))), client.WithDialer(dial)))
	s := must(c.Open(ctx, client.Controller{Name: "billing", Notify: add}))
	must(s.TryAcquire(ctx, "r0-s0/a/1"))
	fmt.Println("ready")
	fmt.Scanln()

	lost := 0
	for n := range rounds {
		mu.Lock()
		for i, conn := range conns {
			if i != 1 || os.Args[4] == "control" {
				conn.Close()
			}
		}
		mu.Unlock()
		time.Sleep(time.Millisecond)
		_, err := s.TryAcquire(ctx, key(n))
		time.Sleep(500 * time.Millisecond)
		if record := must(operator.Get(ctx, key(n))); string(record.Value) == "+more" {
			lost++
			fmt.Printf("%s: TryAcquire gave %v; the record is now %q at version %d\n", key(n), err, record.Value, record.Version)
		} else if err != nil {
			fmt.Println(key(n), err)
		}
	}
	fmt.Printf("%d of %d grants came without the saved value, which the new owner then overwrote\n", lost, rounds)
	os.Exit(min(lost, 1))
}
