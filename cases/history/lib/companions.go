//go:build ignore

// The scene of created-bundle-has-strangers. Usage: companions [control] GIVER_ADDR CREATOR_ADDR
package main

import (
	"context"
	"fmt"
	"os"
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
	const rounds = 40
	ctx, reader := context.Background(), must(client.Dial(os.Args[3:]))
	giver := must(must(client.Dial(os.Args[2:3])).Open(ctx, client.Controller{Name: "giver", Pool: "p", TTL: 10 * time.Second}))
	creator := must(reader.Open(ctx, client.Controller{Name: "creator", Pool: "p", TTL: 10 * time.Second, Notify: func(client.Event) {}}))
	must(creator.Create(ctx, "r0-s0/first", nil))
	wrong, overwritten := 0, 0
	for n := range rounds {
		label, stem := fmt.Sprint("subscriber-", n), fmt.Sprint("r0-s0/", n)
		givenLabel := label
		if os.Args[1] == "control" {
			givenLabel += "-session"
		}
		given := must(giver.Create(ctx, stem+"/session", []byte("session"), client.InBundle(givenLabel)))
		var handing sync.WaitGroup
		handing.Go(func() { must(0, given.Handoff(ctx, "creator@"+creator.Site())) })
		time.Sleep(time.Duration(n%4) * 200 * time.Microsecond)
		keys := []string{stem + "/hop/0", stem + "/hop/1"}
		leases := must(creator.CreateBundle(ctx, label, map[string][]byte{keys[0]: []byte("hop"), keys[1]: []byte("hop")}))
		handing.Wait()
		var got []string
		for _, l := range leases {
			got = append(got, l.Key())
		}
		for i := range keys {
			must(leases[i].Put(ctx, fmt.Append(nil, "state of hop ", i)))
		}
		value := string(must(reader.Get(ctx, stem+"/session")).Value)
		if fmt.Sprint(got) != fmt.Sprint(keys) {
			wrong++
			fmt.Printf("CreateBundle of %v returned %v; %s/session now holds %q\n", keys, got, stem, value)
		}
		if value != "session" {
			overwritten++
		}
	}
	fmt.Printf("%d of %d calls returned other leases than they created; %d records were overwritten for that\n", wrong, rounds, overwritten)
	os.Exit(min(wrong, 1))
}
