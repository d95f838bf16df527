//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// renewEvery is how often Kestrel renews a session.
const renewEvery = 200 * time.Millisecond

// recipe is a way to own a site's records with etcd, and to pass them on.
type recipe interface {
	// own makes the site's first owner and its standby, and keeps both alive until the context ends.
	// The channel gets the time at which the standby learns that the owner is gone.
	own(ctx context.Context, s *site) (*owner, <-chan time.Time, error)
	// inherit then makes the standby the owner.
	inherit(ctx context.Context, s *site, client *clientv3.Client) (*owner, error)
}

// trial is a fleet whose records are written and owned by one recipe.
type trial struct {
	*fleet
	recipe   recipe
	detected []<-chan time.Time // By site.
}

func withRecipe(newRecipe func(*fleet) recipe, measure func(context.Context, *trial) (any, error)) measurement {
	return func(ctx context.Context, f *fleet) (any, error) {
		t := &trial{fleet: f, recipe: newRecipe(f), detected: make([]<-chan time.Time, f.Sites)}
		if err := f.eachSite(func(s *site) error {
			o, detected, err := t.recipe.own(ctx, s)
			s.owner.Store(o)
			t.detected[s.index] = detected
			return err
		}); err != nil {
			return nil, err
		}
		if err := f.fill(ctx); err != nil {
			return nil, err
		}
		if err := f.restoreLeader(ctx); err != nil {
			return nil, err
		}
		// Loss begins after the set-up, which it would only slow down.
		if err := f.network.SetLoss(f.Loss); err != nil {
			return nil, err
		}
		return measure(ctx, t)
	}
}

// falseFailovers counts the sites whose standby has given its owner up.
func (t *trial) falseFailovers() (count int) {
	for _, detected := range t.detected {
		count += len(detected)
	}
	return count
}

// keepRenewing calls renew on a steady beat of random phase, never waiting for the last call.
func keepRenewing(ctx context.Context, period time.Duration, renew func()) {
	for due := time.Now().Add(rand.N(period)); sleep(ctx, time.Until(due)) == nil; due = due.Add(period) {
		go renew()
	}
}
