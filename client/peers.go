package client

import (
	"context"
	"strings"

	"example.com/kestrel/api/kestrelv1"
)

// Peer is one controller of a pool.
type Peer struct {
	Name, Site, Region string
	// Held counts a record that is being recalled for another member as that one's.
	Held int
	// Capacity is how many records it may inherit, and Spare how many more it would.
	Capacity, Spare int
	Draining        bool
}

// String is name@site, as [Lease.Handoff] takes it.
func (p Peer) String() string { return p.Name + "@" + p.Site }

// Peers lists the controllers of a pool that hold records or stand by, by site and then name. It leaves out those that
// may hold none of the caller's keys. It asks every cell, so call it seldom.
//
// If some cells do not answer, it returns what the others said together with [ErrRefused].
func (c *Client) Peers(ctx context.Context, pool string) ([]Peer, error) {
	if err := checkText(pool); err != nil {
		return nil, err
	}
	response, err := read(ctx, c, func(ctx context.Context, api kestrelv1.OwnershipClient) (*kestrelv1.PeersResponse, error) {
		return api.Peers(ctx, &kestrelv1.PeersRequest{Pool: pool})
	})
	var peers []Peer
	for _, p := range response.GetPeers() {
		peers = append(peers, Peer{
			Name: p.Name, Site: p.Site, Region: p.Region,
			Held: int(p.Held), Capacity: int(p.Capacity), Spare: int(p.Spare), Draining: p.Draining,
		})
	}
	if len(response.GetMissing()) > 0 {
		err = failf(ErrRefused, "the list of pool %q lacks the part of these cells: %s", pool, strings.Join(response.Missing, ", "))
	}
	return peers, err
}
