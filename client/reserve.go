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

// Reserve takes part of a host that a search has found. However many tools race, the reservations that they hold
// together never exceed the "NAME_capacity" that the last of them saw. Within about 3 s searches see the rest as "NAME_left".
// The host must have the label "reserve_in", which names a home.
//
// It takes one commit, which saves value in the reservation's record. It fails with [ErrHeld] if too little is left.
// After any error nothing stays reserved, and the controller has had no event or Work for it. [Lease.Delete] gives the part back.
//
// If the session has no pool, the reservation ends with its lease. Otherwise it passes to an heir like any record, and stays
// booked while it waits for one. Its maker may have died before the call returned, so the heir must find out whether the work runs.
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
	capacities := map[string]float64{}
	for name := range amounts {
		capacity, ok := host.Attr(name + reservation.CapacitySuffix)
		if !ok {
			return nil, failf(ErrInvalid, "host %q reports no %s%s", host.ID, name, reservation.CapacitySuffix)
		}
		capacities[name] = capacity
	}
	checkFit := func(others reservation.Amounts) error {
		if name := reservation.Amounts(amounts).Lacking(others, capacities); name != "" {
			return failf(ErrHeld, "host %q has too little %s left", host.ID, name)
		}
		return nil
	}
	if err := checkFit(nil); err != nil {
		return nil, err
	}
	ctx, cancel := s.client.bound(ctx)
	defer cancel()
	creation := &kestrelv1.Creation{Value: value}
	// Without capacities the check is left to this call, and an heir could get the record before that.
	if s.controller.Pool != "" || s.cellsCheckFit.Load() {
		creation.Capacities = capacities
	}
	lease, err := s.createReservation(ctx, home, host.ID, amounts, creation)
	if err != nil {
		return nil, err
	}
	if creation.Capacities == nil {
		var others reservation.Amounts
		if others, err = s.client.reservedBeside(ctx, lease.Key()); err == nil {
			err = checkFit(others)
		}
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
func (s *Session) createReservation(ctx context.Context, home, host string, amounts reservation.Amounts, creation *kestrelv1.Creation) (*Lease, error) {
	create := func() (*Lease, error) {
		wanted := terms{create: creation, withheld: true}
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
		if l.session.controller.Pool != "" {
			<-l.callOff()
		} else if l.Delete(l.session.life) != nil {
			_ = l.Release(l.session.life)
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// callOff cancels the acquire of a withheld reservation, and returns a channel that is closed once that is done. Unlike a delete,
// that frees the host even if the lease has been lost and the record has passed to the pool.
func (l *Lease) callOff() <-chan struct{} {
	s := l.session
	s.mu.Lock()
	defer s.unlock()
	c := l.claimToCancel()
	s.shun(l.key, l.fence)
	l.end(ErrReleased)
	l.drop()
	s.claims[c.key] = append(s.claims[c.key], c)
	c.cancel()
	return c.cleared
}

// Reserved returns the host and the amounts that the lease's record has reserved. For any other record they are empty and nil.
func (l *Lease) Reserved() (host string, amounts map[string]int64) { return reservation.Of(l.key) }

// checkReserving refuses what no host could take.
func (s *Session) checkReserving(amounts map[string]int64) error {
	switch {
	case !reservation.Held(s.controller.Name+"@", ""):
		return failf(ErrInvalid, "a session that reserves cannot have the name %s", reservation.Sweeper)
	case s.controller.Pool != "" && !s.cellsCheckFit.Load():
		return failf(ErrInvalid, "a session with a pool can reserve only in format 8: upgrade the nodes, and run `kestrel admin finish-upgrade`")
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
