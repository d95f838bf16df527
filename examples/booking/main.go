// Booking reserves a slot on one of the least loaded hosts that match, for as long as it runs. However many copies race,
// no host is overbooked. Search only suggests: its reports may be seconds old. The lease decides.
//
//	kestrel agent reserve_in=HOME slots_capacity=4
//	booking ADDR JOB QUERY
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"example.com/kestrel/client"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: booking ADDR JOB QUERY")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Print(err)
		defer os.Exit(1)
	}
}

func run(ctx context.Context, addr, job, where string) error {
	kestrel, err := client.Dial([]string{addr})
	if err != nil {
		return err
	}
	defer kestrel.Close()
	session, err := kestrel.Open(ctx, client.Controller{Name: "booking"})
	if err != nil {
		return err
	}
	defer session.Close(context.Background())

	leastLoaded := client.Query{Where: where, OrderBy: "cpu"}
	host, booking, err := session.Place(ctx, leastLoaded, map[string]int64{"slots": 1}, []byte(job))
	if err != nil {
		return err
	}
	// A real tool would send the key with the job, so that the host can stop it once that record has no owner.
	fmt.Printf("booked %s as %s\n", host.ID, booking.Key())
	select {
	case <-ctx.Done():
		return booking.Delete(context.Background())
	case <-booking.Context().Done():
		return context.Cause(booking.Context())
	}
}
