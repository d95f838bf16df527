package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
)

// reachHomes bounds the homes that one check reads.
const reachHomes = 16

// feedReach dates the statuses of a node of 0.6.0, which says that it is current until 7 s after it is cut off. Each such status
// starts a check that the node can still read the feed's homes linearizably, and counts as of the last check that has passed.
type feedReach struct {
	ctx context.Context
	api kestrelv1.OwnershipClient

	mu       sync.Mutex
	asOf     clock.Instant
	checking bool
	// homes are those of a check that has yet to pass.
	homes []string
}

func (r *feedReach) date(request *kestrelv1.FeedRequest) clock.Instant {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.checking {
		return r.asOf
	}
	if len(r.homes) == 0 {
		all := slices.Collect(maps.Keys(request.Cursor))
		rand.Shuffle(len(all), reflect.Swapper(all))
		r.homes = all[:min(len(all), reachHomes)]
	}
	_, names, _ := strings.Cut(request.Prefix, "/")
	r.checking = true
	go r.check(r.homes, names, clock.Present())
	return r.asOf
}

func (r *feedReach) check(homes []string, names string, began clock.Instant) {
	ctx, cancel := context.WithTimeout(r.ctx, FeedCurrentFor)
	defer cancel()
	var reads errgroup.Group
	for _, home := range homes {
		reads.Go(func() error {
			_, err := r.api.List(ctx, &kestrelv1.ListRequest{Prefix: home + "/" + names, Limit: 1})
			return err
		})
	}
	err := reads.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checking = false
	if err == nil {
		r.asOf, r.homes = began, nil
	}
}
