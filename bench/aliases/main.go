// Command aliases times creations with four aliases, one of them a number, beside plain ones, and then their lookups and their cleaning up.
//
//	kestrel dev --regions 3 --sites 1 --dir /tmp/dev &
//	kestrel admin add-space timed --addr ADDR
//	go run ./bench/aliases -addr ADDR -records 100000 -width 256
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
)

var (
	addr    = flag.String("addr", "", "a node of a cluster with the space \"timed\"")
	records = flag.Int("records", 1000, "how many records, and how many numbers their pool has")
	width   = flag.Int("width", 1, "how many calls at once")
)

const space = client.Space("timed")

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// timed makes a call for each record from one up to another.
func timed(what string, from, to int, call func(i int) error) {
	var calls errgroup.Group
	calls.SetLimit(*width)
	took, began := make([]time.Duration, to-from), time.Now()
	for i := range took {
		calls.Go(func() error {
			defer func(start time.Time) { took[i] = time.Since(start) }(time.Now())
			return call(from + i)
		})
	}
	check(calls.Wait())
	slices.Sort(took)
	fmt.Printf("%-28s %7.0f a second, p50 %v, p99 %v\n", what, float64(len(took))/time.Since(began).Seconds(), took[len(took)/2], took[len(took)*99/100])
}

func main() {
	if flag.Parse(); *records < 10 || *width < 1 {
		log.Fatal("it needs at least 10 records, and a width of 1")
	}
	ctx := context.Background()
	c, err := client.Dial([]string{*addr})
	check(err)
	session, err := c.Open(ctx, client.Controller{Name: "timed", TTL: 10 * time.Second})
	check(err)
	run := time.Now().UnixMilli()
	key := func(kind string, i int) string { return space.Key(fmt.Sprint(kind, "-", run, "-", i)) }
	pool := client.Numbers{Prefix: key("ip", 0) + "/", First: 1, Last: uint64(*records)}
	leases, value := make([]*client.Lease, *records), make([]byte, 100)
	attach := func(i int) (err error) {
		change := client.Aliases{Add: []string{key("guti", i), key("imei", i), key("teid", i)}, Take: []client.Numbers{pool}}
		leases[i], err = session.Create(ctx, key("named", i), value, client.Aliased(change))
		return err
	}
	timed("create, plain", 0, *records, func(i int) error {
		_, err := session.Create(ctx, key("plain", i), value)
		return err
	})
	timed("create, pool up to 90% full", 0, *records*9/10, attach)
	timed("create, pool up to 100% full", *records*9/10, *records, attach)
	timed("get", 0, *records, func(i int) error {
		_, err := c.Get(ctx, key("named", i))
		return err
	})
	timed("resolve", 0, *records, func(i int) error {
		number, _ := leases[i].Number(pool)
		record, err := c.Resolve(ctx, pool.Alias(number))
		if err == nil && record.Key != leases[i].Key() {
			err = fmt.Errorf("%s and %s both have the number %d", record.Key, leases[i].Key(), number)
		}
		return err
	})
	timed("delete", 0, *records, func(i int) error { return leases[i].Delete(ctx) })
	began := time.Now()
	for left := true; left; time.Sleep(100 * time.Millisecond) {
		left = false
		for _, err := range c.List(ctx, client.Filter{Prefix: pool.Prefix}) {
			check(err)
			left = true
			break
		}
	}
	fmt.Println("all numbers are free after", time.Since(began).Round(100*time.Millisecond))
	check(session.Close(ctx))
}
