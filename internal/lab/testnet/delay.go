package testnet

import (
	"errors"
	"fmt"
	"time"
)

// SetRoundTrips changes the delays. A packet takes half of the entry in its source's row, so the two
// directions may differ. Packets that are on their way keep their time, and may be overtaken.
func (n *Network) SetRoundTrips(roundTrips Matrix) error {
	if len(roundTrips) != len(n.regions) {
		return fmt.Errorf("%d rows of round trips for %d regions", len(roundTrips), len(n.regions))
	}
	if err := roundTrips.validate(); err != nil {
		return err
	}
	return n.change(func(c *conditions) error {
		c.RoundTrips = roundTrips
		return nil
	})
}

// SeparateSites sends what the sites of a region exchange through the router too, with this round trip, and the same loss and
// jitter as between regions. That costs processor time, and a dark region's sites no longer reach each other.
// Call it once, before any traffic.
func (n *Network) SeparateSites(roundTrip time.Duration) error {
	return n.change(func(c *conditions) (err error) {
		c.SiteRoundTrip = roundTrip
		for region, space := range n.regions {
			err = errors.Join(err, space.separate(sitesOf(region)))
		}
		return err
	})
}
