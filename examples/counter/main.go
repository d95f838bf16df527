// Command counter is the README's controller. It counts up in one record, at the node in $KESTREL_ADDR.
// Start two copies and kill the first: the second inherits the record, and counts on.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"time"

	"example.com/kestrel/client"
)

func main() {
	if err := run(os.Getenv("KESTREL_ADDR")); err != nil {
		log.Fatal(err)
	}
}

func run(addr string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	kestrel, err := client.Dial([]string{addr})
	if err != nil {
		return err
	}
	defer kestrel.Close()
	session, err := kestrel.Open(ctx, client.Controller{Name: "counter", Pool: "counters", Capacity: 100, Work: count})
	if err != nil {
		return err
	}
	_, err = session.Create(ctx, "r0-s0/count", []byte("0"))
	if errors.Is(err, client.ErrExists) {
		err = nil
	}
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, session.Close(context.Background()))
}

// count runs for each record that this copy creates or inherits, until it must stop.
func count(ctx context.Context, lease *client.Lease) {
	for ctx.Err() == nil {
		value, _ := lease.Value()
		version, err := lease.Put(ctx, next(value)) // rejected once another copy owns the record
		show(lease, version, err)
	}
}

// next takes a value that is no number for zero.
func next(value []byte) []byte {
	total, _ := strconv.Atoi(string(value))
	return []byte(strconv.Itoa(total + 1))
}

// show prints a write's outcome, and leaves time to read it.
func show(lease *client.Lease, version uint64, err error) {
	if err != nil {
		log.Print(err)
	} else {
		fmt.Println("saved version", version, "under fence", lease.Fence())
	}
	time.Sleep(200 * time.Millisecond)
}
