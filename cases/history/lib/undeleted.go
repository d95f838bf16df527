//go:build ignore

// The scene of unknown-delete-splits-bundle. Usage: undeleted [control] OWNER_ADDR HEIR_ADDR...
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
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

// narrow is an uplink of 2 Mbit/s.
type narrow struct{ net.Conn }

func (n narrow) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, 1400) {
		time.Sleep(time.Duration(len(packet)) * 4 * time.Microsecond)
		if _, err := n.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func dialNarrow(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", addr)
	return narrow{conn}, err
}

func main() {
	const rounds, size = 40, 200
	ctx, parts, split := context.Background(), make(chan int, rounds*size), 0
	for i, addr := range os.Args[3:] {
		count := 0
		heir := must(must(client.Dial([]string{addr})).Open(ctx, client.Controller{Name: fmt.Sprint("heir", i), Pool: "p", Capacity: 1000000, Notify: func(e client.Event) {
			if e.Kind == client.Granted {
				if count++; e.Whole {
					parts <- count
					count = 0
				}
			}
		}}))
		must(0, heir.WaitStandby(ctx))
	}
	for n := range rounds {
		owner, values := must(must(client.Dial(os.Args[2:3], client.WithDialer(dialNarrow))).Open(ctx, client.Controller{Name: "owner", Pool: "p"})), map[string][]byte{}
		for i := range size {
			values[fmt.Sprint("r0-s0/chain-", n, "/", i)] = []byte("nat")
		}
		var batch []client.Mutation
		for _, lease := range must(owner.CreateBundle(ctx, fmt.Sprint("chain-", n), values)) {
			batch = append(batch, client.Mutation{Lease: lease, Delete: true, IfVersion: new(uint64(7))})
		}
		if os.Args[1] == "control" {
			must(0, owner.Close(ctx))
		} else {
			short, cancel := context.WithCancel(ctx)
			time.AfterFunc(20*time.Millisecond, cancel)
			if _, err := owner.Write(short, batch...); !errors.Is(err, client.ErrUnknown) {
				panic(fmt.Sprint("the delete: ", err))
			}
		}
		var seen []int
		for total := 0; total < size; total += seen[len(seen)-1] {
			select {
			case part := <-parts:
				seen = append(seen, part)
			case <-time.After(20 * time.Second):
				panic(fmt.Sprint("the heirs got only ", seen))
			}
		}
		if len(seen) != 1 || seen[0] != size {
			split++
			fmt.Println("the sizes of the parts that were called whole:", seen)
		}
	}
	fmt.Printf("%d of %d bundles came in parts\n", split, rounds)
	os.Exit(min(split, 1))
}
