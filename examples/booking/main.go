// Booking finds a host and claims it with a lease, so that no two copies ever book the same one.
// Search only suggests: its reports may be seconds old. The lease decides.
//
//	booking ADDR JOB QUERY
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"example.com/kestrel/client"
)

// tool is every copy's controller name, by which they find each other's bookings.
const tool = "booking"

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
	session, err := kestrel.Open(ctx, client.Controller{Name: tool})
	if err != nil {
		return err
	}
	defer session.Close(context.Background()) // This frees the host at once.

	host, booking, err := book(ctx, kestrel, session, where)
	if err != nil {
		return err
	}
	if _, err := booking.Put(ctx, []byte(job)); err != nil {
		return err
	}
	// A real tool would send the key and the fence with the job, so that the host can refuse an
	// older booking. Only fences of one key compare.
	fmt.Printf("booked %s under fence %d\n", host.ID, booking.Fence())
	select {
	case <-ctx.Done():
		return nil
	case <-booking.Context().Done():
		return context.Cause(booking.Context())
	}
}

// book tries the matches in turn. They come shuffled, so two tools seldom start with the same.
func book(ctx context.Context, kestrel *client.Client, session *client.Session, where string) (client.Host, *client.Lease, error) {
	for limit := 16; ; limit *= 4 {
		answer, err := kestrel.Search(ctx, client.Query{Where: where, Limit: limit})
		if err != nil {
			return client.Host{}, nil, err
		}
		for _, host := range answer.Hosts {
			booking, err := claim(ctx, kestrel, session, host)
			if !errors.Is(err, client.ErrHeld) {
				return host, booking, err
			}
		}
		if answer.LimitReached {
			continue
		}
		if answer.Incomplete {
			return client.Host{}, nil, fmt.Errorf("no free host was found, but %s could not be searched", answer.Missing[0].Name())
		}
		return client.Host{}, nil, errors.New("no matching host is free")
	}
}

// claim books a host in the home of its site, or fails with [client.ErrHeld].
//
// A host's site is that of the node it reports through, which can change, so it may be booked in
// another home already. Each copy takes its lease first and then looks for others: of two that race,
// at least one sees the other. That list passes over all records. A large fleet would rather add
// one home for bookings, where the lease of "bookings/ID" alone decides.
func claim(ctx context.Context, kestrel *client.Client, session *client.Session, host client.Host) (*client.Lease, error) {
	name := "booking/" + host.ID
	booking, err := session.TryAcquire(ctx, host.Site+"/"+name)
	if err != nil {
		return nil, err
	}
	for other, err := range kestrel.List(ctx, client.Filter{Owner: tool}) {
		if err != nil {
			return nil, err
		}
		if home, otherName, _ := strings.Cut(other.Key, "/"); otherName == name && home != host.Site {
			return nil, errors.Join(client.ErrHeld, booking.Release(ctx))
		}
	}
	return booking, nil
}
