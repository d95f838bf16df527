package mapcache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// resolveTimeout is how long a request for a home that no map lists waits for the root.
const resolveTimeout = 3 * time.Second

// Client reads and changes maps at their quorums, and keeps the cache and the route table up with
// what it sees. It is safe for concurrent use.
type Client struct {
	*Cache
	Gossip  *Gossip
	caller  *route.Caller
	lookups singleflight.Group

	mu sync.Mutex
	// routed is the atlas that the route table has been given.
	routed directory.Atlas
}

// NewClient fills the caller's route table from the cache and becomes its resolver.
func NewClient(gossip *Gossip, caller *route.Caller) *Client {
	c := &Client{Cache: gossip.cache, Gossip: gossip, caller: caller}
	c.Route()
	caller.Table().SetResolver(c)
	return c
}

// Route gives the route table every map that has changed in the cache.
func (c *Client) Route() {
	c.mu.Lock()
	defer c.mu.Unlock()
	table, atlas := c.caller.Table(), c.Atlas()
	for _, m := range atlas {
		if m == c.routed.Map(group.ID(m.Group)) {
			continue
		}
		for _, quorum := range m.Quorums {
			// Controllers stand by with every cell of the table, so one that may not exist stays out.
			if id := group.ID(quorum.Group); !quorum.Creating || !id.IsCell() {
				// A witness answers nothing.
				full := func(sites []string) []string {
					return slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return site == atlas.Witness(quorum) })
				}
				table.Learn(id, full(quorum.Voters), quorum.MembersIndex)
				if !m.Sealed {
					table.Suggest(id, full(quorum.Desired))
				}
			}
		}
		for _, retired := range m.Retired {
			table.Retire(group.ID(retired.Group))
		}
		for _, home := range directory.Placements(m) {
			table.SetHome(home.Name, group.ID(home.Group), home.Epoch)
		}
	}
	c.routed = atlas
}

// Read returns a directory's map, as of some time after the call.
func (c *Client) Read(ctx context.Context, id group.ID) (*wire.Map, error) {
	known := &wire.Map{Group: uint64(id), Version: c.Atlas().Map(id).GetVersion()}
	answer, err := c.caller.Query(ctx, id, wire.Encode(known))
	if err != nil {
		return nil, err
	}
	m := &wire.Map{}
	if err := m.UnmarshalVT(answer); err != nil {
		return nil, fmt.Errorf("the map of %v: %w", id, err)
	}
	c.Learn(m)
	c.Route()
	if m = c.Atlas().Map(id); m == nil {
		return nil, fmt.Errorf("%w: %v has no map yet", route.ErrRefused, id)
	}
	return m, nil
}

// Commit applies a change to the map that it was worked out from. After directory.ErrStale the
// change may still have applied, by an earlier attempt of this call.
func (c *Client) Commit(ctx context.Context, old *wire.Map, change *wire.Change) error {
	change.Version = old.Version
	next, err := directory.Changed(old, change)
	if err != nil {
		return fmt.Errorf("%w: %w", route.ErrInvalid, err)
	}
	answer, err := c.caller.Command(ctx, group.ID(old.Group), wire.Encode(change))
	if err != nil {
		return err
	}
	result := &wire.ChangeResult{}
	if err := result.UnmarshalVT(answer); err != nil {
		return fmt.Errorf("%w: %w", route.ErrUnknown, err)
	}
	switch result.Code {
	case wire.ChangeResult_APPLIED:
		c.Learn(next)
		c.Route()
		return nil
	case wire.ChangeResult_STALE:
		return directory.ErrStale
	}
	return fmt.Errorf("%w: %s", route.ErrInvalid, result.Detail)
}

// Update commits what plan makes of a directory's current map, planning again if another change
// gets in first. Plan returns an empty change if the map is already as it should be.
func (c *Client) Update(ctx context.Context, id group.ID, plan func(*wire.Map) (*wire.Change, error)) error {
	for tried := false; ; tried = true {
		m, err := c.Read(ctx, id)
		if err != nil && tried {
			return fmt.Errorf("%w: %v stopped answering", route.ErrUnknown, id)
		} else if err != nil {
			return err
		}
		change, err := plan(m)
		if err != nil || directory.Empty(change) {
			return err
		}
		if err := c.Commit(ctx, m, change); !errors.Is(err, directory.ErrStale) {
			return err
		}
	}
}

// ResolveHome implements route.Resolver. Only a home that no cached map lists costs a read of the root.
func (c *Client) ResolveHome(ctx context.Context, home string) error {
	c.Route()
	if _, known := c.caller.Table().Home(home); known {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	// A read that was under way may be from before the home was added, so the second one decides.
	var err error
	for range 2 {
		if directory.Home(c.Atlas().Root(), home) == nil && err == nil {
			err = c.sharedRead(ctx, group.Root)
		}
	}
	switch entry := directory.Home(c.Atlas().Root(), home); {
	case entry != nil:
		return c.sharedRead(ctx, group.ID(entry.Group))
	case c.Atlas().Root().GetAwaitsRestore():
		return fmt.Errorf("%w: %w %q: the cluster is closed until it is restored from a backup", route.ErrRefused, route.ErrUnknownHome, home)
	case err != nil:
		return err
	}
	return fmt.Errorf("%w %q", route.ErrUnknownHome, home)
}

func (c *Client) sharedRead(ctx context.Context, id group.ID) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case done := <-c.lookups.DoChan(id.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
		defer cancel()
		return c.Read(ctx, id)
	}):
		return done.Err
	}
}
