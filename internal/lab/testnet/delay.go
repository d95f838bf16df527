package testnet

import "fmt"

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
