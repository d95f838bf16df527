// Subscribers is a complete controller. It meters the subscribers named on its command line, and
// takes over those of any other copy that dies.
//
//	subscribers ADDR NAME [KEY...]
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"example.com/kestrel/client"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: subscribers ADDR NAME [KEY...]")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	kestrel, err := client.Dial([]string{os.Args[1]})
	check(err)
	session, err := kestrel.Open(ctx, client.Controller{Name: os.Args[2], Pool: "subscribers", Capacity: 10_000, Work: meter})
	check(err)
	for _, key := range os.Args[3:] {
		if _, err := session.TryAcquire(ctx, key); err != nil {
			log.Printf("%s: %v", key, err)
		}
	}
	<-ctx.Done()
	check(session.Close(context.Background())) // The other copies carry on at once.
}

// meter runs for each subscriber that this controller owns, acquired or inherited, until ctx says
// that it no longer may. A write after that is harmless: the fence rejects it.
func meter(ctx context.Context, subscriber *client.Lease) {
	saved, _ := subscriber.Value()
	units, _ := strconv.Atoi(string(saved)) // A new record is empty, and starts at zero.
	log.Printf("serving %s from %d units under fence %d", subscriber.Key(), units, subscriber.Fence())
	for tick := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-tick {
		units++
		if _, err := subscriber.Put(ctx, []byte(strconv.Itoa(units))); err != nil {
			log.Printf("%s: %v", subscriber.Key(), err)
		}
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
