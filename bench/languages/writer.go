package main

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"example.com/kestrel/client"
)

// write is the Go controller. It stands by for a pool, acquires some keys, says that it is ready, and keeps a window
// of writes of 128 bytes in flight under each lease.
func write(ctx context.Context, name, pool, window string, keys []string) error {
	inFlight, err := strconv.Atoi(window)
	if err != nil {
		return err
	}
	kestrel, err := client.Dial([]string{os.Getenv("KESTREL_ADDR")})
	if err != nil {
		return err
	}
	value := make([]byte, 128)
	work := func(ctx context.Context, lease *client.Lease) {
		room := make(chan struct{}, inFlight)
		for ctx.Err() == nil {
			room <- struct{}{}
			lease.PutAsync(value, func(uint64, error) { <-room })
		}
	}
	session, err := kestrel.Open(ctx, client.Controller{Name: name, Pool: pool, Capacity: 100, Work: work})
	if err != nil {
		return err
	}
	if err := session.WaitStandby(ctx); err != nil {
		return err
	}
	for _, key := range keys {
		if _, err := session.TryAcquire(ctx, key); err != nil {
			return err
		}
	}
	fmt.Println("ready")
	<-ctx.Done()
	return nil
}
