package client

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"

	"example.com/kestrel/internal/shared/reservation"
)

// sweptAtOnce bounds the ended reservations that one call deletes.
const sweptAtOnce = 16

// Reserve takes part of a host that a search has found, for as long as the lease that it returns. However many
// tools race, the reservations that they hold together never exceed what the host reports as "NAME_capacity".
// Within about 3 s searches see the rest as "NAME_left". The host must have the label "reserve_in", which names a home.
//
// It takes one commit, which saves value in the reservation's record, and one read. It fails with [ErrHeld] if too little
// is left, as may both of two that race for the last part. After any error nothing stays reserved. [Lease.Delete] gives
// the part back. The session must have no pool.
func (s *Session) Reserve(ctx context.Context, host Host, amounts map[string]int64, value []byte) (*Lease, error) {
	home, _ := host.Label(reservation.HomeLabel)
	if home == "" || strings.Contains(home, "/") {
		return nil, failf(ErrInvalid, "host %q has no label %s that names the home of its reservations", host.ID, reservation.HomeLabel)
	}
	if err := s.checkReserving(amounts); err != nil {
		return nil, err
	}
	for name := range amounts {
		if _, ok := host.Attr(name + reservation.CapacitySuffix); !ok {
			return nil, failf(ErrInvalid, "host %q reports no %s%s", host.ID, name, reservation.CapacitySuffix)
		}
	}
	if err := checkFit(host, amounts, amounts); err != nil {
		return nil, err
	}
	lease, err := s.Create(ctx, reservation.Key(home, host.ID, rand.Uint64(), amounts), value)
	if err != nil {
		return nil, err
	}
	reserved, err := s.client.reservedBeside(ctx, lease.Key())
	if err == nil {
		reserved.Add(amounts)
		err = checkFit(host, amounts, reserved)
	}
	if err == nil {
		return lease, nil
	}
	// The library goes on with a release until it is done.
	if lease.Delete(ctx) != nil {
		_ = lease.Release(ctx)
	}
	return nil, err
}

// checkReserving refuses what no host could take.
func (s *Session) checkReserving(amounts map[string]int64) error {
	switch {
	case s.controller.Pool != "" || !reservation.Held(s.controller.Name+"@", ""):
		// An heir could inherit a reservation that had yet to be checked.
		return failf(ErrInvalid, "a session that reserves can have no pool, nor the name %s", reservation.Sweeper)
	case len(amounts) == 0:
		return failf(ErrInvalid, "a reservation needs at least one amount")
	}
	for name, amount := range amounts {
		if amount < 1 || amount > reservation.MaxAmount {
			return failf(ErrInvalid, "the amount of %s is %d: it must be from 1 to 2^53", name, amount)
		}
	}
	return nil
}

func checkFit(host Host, wanted, reserved reservation.Amounts) error {
	for name := range wanted {
		capacity, _ := host.Attr(name + reservation.CapacitySuffix)
		if reserved[name] > reservation.MaxAmount || float64(reserved[name]) > capacity {
			return failf(ErrHeld, "host %q has too little %s left", host.ID, name)
		}
	}
	return nil
}

// reservedBeside adds up the other reservations of a key's host, and starts to delete those that have ended.
func (c *Client) reservedBeside(ctx context.Context, key string) (reservation.Amounts, error) {
	prefix, _ := reservation.Parse(key)
	reserved := reservation.Amounts{}
	var ended []string
	for record, err := range c.List(ctx, Filter{Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		switch of, amounts := reservation.Parse(record.Key); {
		case record.Key == key || of != prefix || amounts == nil:
		case reservation.Held(record.Owner, record.Pool):
			reserved.Add(amounts)
		case len(ended) < sweptAtOnce:
			ended = append(ended, record.Key)
		}
	}
	if len(ended) > 0 {
		go c.sweep(ended)
	}
	return reserved, nil
}

// sweep may fail: those records count for nothing, and the host's next reservation tries again.
func (c *Client) sweep(keys []string) {
	session, err := c.Open(c.life, Controller{Name: reservation.Sweeper})
	if err != nil {
		return
	}
	defer session.Close(c.life)
	var deletions sync.WaitGroup
	for _, key := range keys {
		deletions.Go(func() {
			if lease, err := session.TryAcquire(c.life, key, IfExists()); err == nil {
				_ = lease.Delete(c.life)
			}
		})
	}
	deletions.Wait()
}
