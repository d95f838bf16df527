package main

import (
	"context"
	"log/slog"

	"example.com/kestrel/client"
)

// book reserves a host of this site for each hop that wants cores of its own, and returns a function that gives them back.
// A hop that finds none runs on the shared equipment. The controller's certificate must cover the hosts' HOME/reserved/.
func (c *Controller) book(ctx context.Context, id ID, chain []Hop) (giveBack func()) {
	var bookings []*client.Lease
	for i, hop := range chain {
		if hop.Cores == 0 {
			continue
		}
		here := client.Query{Where: "cores_left > 0", Sites: []string{c.session.Site()}}
		host, booking, err := c.session.Place(ctx, here, map[string]int64{"cores": hop.Cores}, []byte(id))
		if err != nil {
			slog.Warn("a hop gets no cores of its own", "subscriber", id, "service", hop.Service, "error", err)
			continue
		}
		chain[i].Host, bookings = host.ID, append(bookings, booking)
	}
	return func() {
		for _, booking := range bookings {
			if booking.Delete(context.WithoutCancel(ctx)) != nil {
				// Whatever the error of a release, the reservation ends.
				_ = booking.Release(context.WithoutCancel(ctx))
			}
		}
	}
}
