//go:build linux

package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// leaseRecipe is etcd's election recipe with one lease for each site. Owner and standby each hold a
// key, and the older key owns. The standby's key exists in advance, so it inherits without a write.
type leaseRecipe struct {
	*fleet
	standbyFences []clientv3.Cmp
}

func newLeaseRecipe(f *fleet) recipe {
	return &leaseRecipe{fleet: f, standbyFences: make([]clientv3.Cmp, f.Sites)}
}

func (r *leaseRecipe) own(ctx context.Context, s *site) (*owner, <-chan time.Time, error) {
	var lease *clientv3.LeaseGrantResponse
	if err := retry(ctx, func() (err error) {
		lease, err = s.client.Grant(ctx, int64(r.LeaseTTLS))
		return err
	}); err != nil {
		return nil, nil, err
	}
	if lease.TTL != int64(r.LeaseTTLS) {
		return nil, nil, fmt.Errorf("etcd raised the TTL to %d s to suit its election timeout", lease.TTL)
	}
	// The library's own keep-alive renews only once a second, and waits behind a stuck renewal.
	go keepRenewing(ctx, renewEvery, func() {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = s.client.KeepAliveOnce(attempt, lease.ID) // An expiry shows in the watch.
	})
	ownerKey, standbyKey := fmt.Sprintf("q/%04d/owner", s.index), fmt.Sprintf("q/%04d/standby", s.index)
	first, err := s.putUntilSaved(ctx, ownerKey, "", clientv3.WithLease(lease.ID))
	if err != nil {
		return nil, nil, err
	}
	// The standby's key has no lease, which spares etcd its renewals and the risk of losing it.
	second, err := s.putUntilSaved(ctx, standbyKey, "")
	if err != nil {
		return nil, nil, err
	}
	r.standbyFences[s.index] = unchanged(standbyKey, second)

	// The leader is the first to apply the deletion, and the standby beside it is the one that acts.
	detected := make(chan time.Time, 1)
	report := sync.OnceFunc(func() { detected <- time.Now() })
	for _, m := range r.survivors() {
		deletions := m.client.Watch(ctx, ownerKey, clientv3.WithRev(first), clientv3.WithFilterPut())
		go func() {
			for response := range deletions {
				if len(response.Events) > 0 {
					report()
				}
			}
		}()
	}
	return &owner{client: s.client, fence: unchanged(ownerKey, first)}, detected, nil
}

func (r *leaseRecipe) inherit(_ context.Context, s *site, client *clientv3.Client) (*owner, error) {
	return &owner{client: client, fence: r.standbyFences[s.index]}, nil
}
