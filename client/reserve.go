package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/reservation"
)

// sweptAtOnce bounds the ended reservations that one call deletes at a time.
const sweptAtOnce = 16

// Reserve takes part of a host that a search has found, for as long as the lease that it returns. However many
// tools race, the reservations that they hold together never exceed the "NAME_capacity" that the last of them saw.
// Within about 3 s searches see the rest as "NAME_left". The host must have the label "reserve_in", which names a home.
//
// It takes one commit, which saves value in the reservation's record, and one read. It fails with [ErrHeld] if too little
// is left, as may both of two that race for the last part. After any error nothing stays reserved, and the controller
// has had no event or Work for it. [Lease.Delete] gives the part back. The session must have no pool.
func (s *Session) Reserve(ctx context.Context, host Host, amounts map[string]int64, value []byte) (*Lease, error) {
	return s.reserve(ctx, host, amounts, value, (*Lease).disclose)
}

// reserve calls disclose for a reservation that fits, and gives that back if it fails.
func (s *Session) reserve(ctx context.Context, host Host, amounts map[string]int64, value []byte, disclose func(*Lease) error) (*Lease, error) {
	home, _ := host.Label(reservation.HomeLabel)
	if home == "" || strings.Contains(home, "/") {
		return nil, failf(ErrInvalid, "host %q has no label %s that names the home of its reservations", host.ID, reservation.HomeLabel)
	}
	// Either the check sees a drain, or that waits for this call.
	s.reserving.Add(1)
	defer s.reserving.Add(-1)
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
	ctx, cancel := s.client.bound(ctx)
	defer cancel()
	lease, err := s.createReservation(ctx, home, host.ID, amounts, value)
	if err != nil {
		return nil, err
	}
	reserved, err := s.client.reservedBeside(ctx, lease.Key())
	if err == nil {
		reserved.Add(amounts)
		err = checkFit(host, amounts, reserved)
	}
	if err == nil {
		err = disclose(lease)
	}
	if err != nil {
		lease.giveBack(ctx)
		return nil, err
	}
	return lease, nil
}

// createReservation returns a withheld lease. The records of ended reservations count towards a quota, so it deletes those if they are in the way.
func (s *Session) createReservation(ctx context.Context, home, host string, amounts reservation.Amounts, value []byte) (*Lease, error) {
	create := func() (*Lease, error) {
		wanted := terms{create: &kestrelv1.Creation{Value: value}, withheld: true}
		return s.acquire(ctx, reservation.Key(home, host, rand.Uint64(), amounts), wanted)
	}
	lease, err := create()
	if !errors.Is(err, ErrOverQuota) {
		return lease, err
	}
	_, ended, listErr := s.client.listReservations(ctx, reservation.HomePrefix(home), "")
	if listErr != nil {
		return nil, err
	}
	// Rivals then sweep different records, and each makes room for itself.
	rand.Shuffle(len(ended), reflect.Swapper(ended))
	for {
		// Even if none is left, a rival may have just made room.
		some := ended[:min(len(ended), sweptAtOnce)]
		ended = ended[len(some):]
		s.client.sweep(ctx, some)
		if lease, err = create(); len(ended) == 0 || !errors.Is(err, ErrOverQuota) {
			return lease, err
		}
	}
}

// giveBack deletes a reservation that has failed, or else releases it. That goes on after ctx has ended.
func (l *Lease) giveBack(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if l.Delete(l.session.life) != nil {
			_ = l.Release(l.session.life)
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// checkReserving refuses what no host could take.
func (s *Session) checkReserving(amounts map[string]int64) error {
	switch {
	case s.controller.Pool != "" || !reservation.Held(s.controller.Name+"@", ""):
		// An heir could inherit a reservation that had yet to be checked.
		return failf(ErrInvalid, "a session that reserves can have no pool, nor the name %s", reservation.Sweeper)
	case s.drainsTo.Load() > 0:
		return failf(ErrInvalid, "a session that has drained to a successor can reserve no more")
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
	reserved, ended, err := c.listReservations(ctx, prefix, key)
	if len(ended) > 0 {
		go c.sweep(c.life, ended[:min(len(ended), sweptAtOnce)])
	}
	return reserved, err
}

// listReservations adds up those under a prefix that are held, but for one, and returns the keys of those that have ended.
func (c *Client) listReservations(ctx context.Context, prefix, except string) (reserved reservation.Amounts, ended []string, err error) {
	reserved = reservation.Amounts{}
	for record, err := range c.List(ctx, Filter{Prefix: prefix}) {
		if err != nil {
			return nil, nil, err
		}
		switch _, amounts := reservation.Parse(record.Key); {
		case record.Key == except || amounts == nil:
		case reservation.Held(record.Owner, record.Pool):
			reserved.Add(amounts)
		default:
			ended = append(ended, record.Key)
		}
	}
	return reserved, ended, nil
}

// sweep may fail: those records count for nothing, and a later reservation tries again.
func (c *Client) sweep(ctx context.Context, keys []string) {
	if len(keys) == 0 {
		return
	}
	session, err := c.Open(ctx, Controller{Name: reservation.Sweeper})
	if err != nil {
		return
	}
	defer func() { go session.Close(c.life) }()
	ctx, cancel := c.bound(ctx)
	defer cancel()
	var deletions sync.WaitGroup
	for _, key := range keys {
		deletions.Go(func() {
			// It queues behind another sweeper, so that the record is gone when it returns.
			if lease, err := session.Acquire(ctx, key, IfExists()); err == nil {
				_ = lease.Delete(ctx)
			}
		})
	}
	deletions.Wait()
}
