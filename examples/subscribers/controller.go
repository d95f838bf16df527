package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/client"
)

// A session that no controller has served for abandonedAfter is deleted, which frees its address.
const abandonedAfter = 24 * time.Hour

// Controller serves the subscribers that attach at its site, and those that it inherits.
type Controller struct {
	kestrel *client.Client
	session *client.Session
	plane   Dataplane
	address string
	router  *client.Router
	// meters has a *meter for the ID of each subscriber that is served here.
	meters sync.Map
	// savePeriod bounds how much usage a crash leaves uncharged.
	savePeriod time.Duration
}

// Settings are what differs between controllers.
type Settings struct {
	// Name stays the same across restarts and upgrades, so that the records follow it.
	Name string
	// Address is where the other controllers send those who ask about its subscribers.
	Address string
	// Capacity is how many records it may inherit: one for each session and one for each hop.
	Capacity   int
	TTL        time.Duration
	SavePeriod time.Duration
}

// Open joins the pool. Work on inherited subscribers may begin before it returns.
func Open(ctx context.Context, kestrel *client.Client, plane Dataplane, settings Settings) (c *Controller, err error) {
	c = &Controller{kestrel: kestrel, plane: plane, address: settings.Address, savePeriod: settings.SavePeriod}
	if c.router, err = kestrel.Router(subscribers.Prefix()); err != nil {
		return nil, err
	}
	c.session, err = kestrel.Open(ctx, client.Controller{
		Name: settings.Name, Pool: "subscribers", Capacity: settings.Capacity, TTL: settings.TTL, Failback: true, Work: c.work,
		Address: settings.Address,
	})
	if err != nil {
		c.router.Close()
		return nil, err
	}
	return c, c.session.WaitStandby(ctx)
}

// Provision adds a subscriber, or fails with [client.ErrExists] or, if another has its phone number, [client.ErrAliasTaken].
func (c *Controller) Provision(ctx context.Context, id ID, profile Profile) error {
	lease, err := c.session.Create(ctx, id.profileKey(), encode(profile), client.Aliased(profile.aliases(nil)))
	if err != nil {
		return err
	}
	return lease.Release(ctx)
}

// Change replaces a subscriber's profile, for its next session. A mistyped ID creates nothing.
func (c *Controller) Change(ctx context.Context, id ID, profile Profile) error {
	lease, err := c.session.Acquire(ctx, id.profileKey(), client.IfExists())
	if err != nil {
		return err
	}
	_, err = lease.Put(ctx, encode(profile), client.Aliasing(profile.aliases(lease.Aliases())))
	// Whatever the error of a release, the lease ends.
	_ = lease.Release(ctx)
	return err
}

// Attach serves a subscriber who has turned up at this site. It takes the session and its chain over
// from whichever site has them, or else starts them.
func (c *Controller) Attach(ctx context.Context, id ID) error {
	for {
		if _, err := c.session.Request(ctx, id.sessionKey()); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		// If the session exists after all, whoever has it is asked for it.
		switch err := c.start(ctx, id); {
		case errors.Is(err, client.ErrExists):
			if err := c.sweep(ctx, id); err != nil {
				return err
			}
		case !errors.Is(err, client.ErrUnknown):
			return err
		}
	}
}

// sweep deletes hops that have no session. A forced revoke takes one out of its bundle, so that Detach misses it.
func (c *Controller) sweep(ctx context.Context, id ID) error {
	for hop, err := range c.kestrel.List(ctx, client.Filter{Prefix: id.hopPrefix()}) {
		if err != nil {
			return err
		}
		lease, err := c.session.Request(ctx, hop.Key)
		if errors.Is(err, client.ErrNotFound) {
			continue
		}
		if err != nil || slices.ContainsFunc(lease.Mates(), func(mate *client.Lease) bool { return isSession(mate.Key()) }) {
			return err
		}
		// Another site may be sweeping too.
		if err := c.deleteBundle(ctx, lease); err != nil && !errors.Is(err, client.ErrFenced) {
			return err
		}
	}
	return nil
}

// start creates a session, its address and its hops in one step, so that no heir gets half of them.
func (c *Controller) start(ctx context.Context, id ID) error {
	record, err := c.kestrel.Get(ctx, id.profileKey())
	if err != nil {
		return err
	}
	profile, err := decode[Profile](record.Value)
	if err != nil {
		return fmt.Errorf("%s: %w", record.Key, err)
	}
	values := map[string][]byte{id.sessionKey(): encode(Session{Subscriber: id})}
	for i, hop := range profile.Chain {
		values[id.hopKey(i)] = encode(hop)
	}
	address := client.AliasedAt(id.sessionKey(), client.Aliases{Take: []client.Numbers{addresses}})
	_, err = c.session.CreateBundle(ctx, string(id), values, address, client.Expiring(client.Expiry{Unowned: abandonedAfter}))
	return err
}

// Detach ends a subscriber's session, wherever it is served.
func (c *Controller) Detach(ctx context.Context, id ID) error {
	lease, err := c.session.Request(ctx, id.sessionKey())
	if err != nil {
		return err
	}
	return c.deleteBundle(ctx, lease)
}

func (c *Controller) deleteBundle(ctx context.Context, lease *client.Lease) error {
	var batch []client.Mutation
	for _, mate := range lease.Mates() {
		batch = append(batch, client.Mutation{Lease: mate, Delete: true})
	}
	_, err := c.session.Write(ctx, batch...)
	return err
}

// Retire gives all subscribers, a few at a time, to another controller at this site.
func (c *Controller) Retire(ctx context.Context, successor string) error {
	return c.session.DrainTo(ctx, successor)
}

// Close passes the subscribers to a newer controller of the same name, or else to the pool.
func (c *Controller) Close(ctx context.Context) error {
	c.router.Close()
	return c.session.Close(ctx)
}

// work runs for each record that the controller owns, however it came, until ctx says to stop.
func (c *Controller) work(ctx context.Context, lease *client.Lease) {
	var err error
	switch {
	case isSession(lease.Key()):
		err = c.serve(ctx, lease)
	case lease.Bundle() == "" && lease.Pushed():
		// Its last owner died while it changed this profile, or had booked this host for a chain that is now served elsewhere.
		err = lease.Release(ctx)
	}
	if err != nil {
		slog.Error("cannot serve a record", "key", lease.Key(), "error", err)
	}
}

// serve carries one subscriber's traffic, and saves how much that was.
func (c *Controller) serve(ctx context.Context, lease *client.Lease) error {
	session, chain, err := readBundle(lease)
	// A bundle that has been lost meanwhile may have been read in part.
	if err != nil || ctx.Err() != nil {
		return err
	}
	giveBack := c.book(ctx, session.Subscriber, chain)
	defer giveBack()
	if ctx.Err() != nil {
		return nil
	}
	flow := c.plane.Install(session.Subscriber, addressOf(lease), lease.Fence(), chain)
	before := session.UsedBytes
	live := &meter{lease, func() uint64 { return before + flow.UsedBytes() }}
	c.meters.Store(session.Subscriber, live)
	defer c.meters.CompareAndDelete(session.Subscriber, live)
	save := func(ctx context.Context) error {
		// A total, unlike an increment, is right whether or not the last write applied.
		session.UsedBytes = live.usedBytes()
		_, err := lease.Put(ctx, encode(session))
		return err
	}
	for tick := time.Tick(c.savePeriod); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-tick:
			if err := save(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("usage is not saved", "subscriber", session.Subscriber, "error", err)
			}
		}
	}
	flow.Remove()
	// After a recall the next owner waits for this write. In doubt, the fence decides.
	if cause := context.Cause(ctx); errors.Is(cause, client.ErrRecalled) || errors.Is(cause, client.ErrDoubt) {
		if err := save(context.WithoutCancel(ctx)); !errors.Is(err, client.ErrFenced) {
			return err
		}
	}
	return nil
}
