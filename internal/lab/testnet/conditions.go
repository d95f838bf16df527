package testnet

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

// conditions is all that the router is told. It gets the whole of it after every change.
type conditions struct {
	RoundTrips Matrix
	Loss       float64
	Jitter     time.Duration
	// SiteRoundTrip is that between two sites of a region, once they are separated.
	SiteRoundTrip time.Duration
	faults
}

type faults struct {
	Dark       [MaxRegions]bool
	RegionCuts [MaxRegions]uint64 // Bit "to" of element "from".
	Isolated   map[netip.Addr]bool
	SiteCuts   map[netip.Addr]map[netip.Addr]bool // By source, then destination.
	Impaired   map[netip.Addr]*impairedLink
}

func noFaults() faults {
	return faults{Isolated: map[netip.Addr]bool{}, SiteCuts: map[netip.Addr]map[netip.Addr]bool{}, Impaired: map[netip.Addr]*impairedLink{}}
}

// oneWay draws the delay of a packet from one region to another, or between two sites of one.
func (c *conditions) oneWay(from, to int) time.Duration {
	roundTrip := c.RoundTrips[from][to] + rand.N(c.Jitter+1)
	if from == to {
		roundTrip += c.SiteRoundTrip
	}
	return roundTrip / 2
}

// endpoint is one end of a packet's path.
type endpoint struct {
	region int
	addr   netip.Addr
}

// down says whether an endpoint is off the network. Packets on their way to it are lost too,
// whereas those that it had already sent arrive.
func (f *faults) down(e endpoint) bool { return f.Dark[e.region] || f.Isolated[e.addr] }

// blocks says whether a packet is dropped as it sets out. Unless sites are separated, traffic inside a
// region reaches the router only when a routing rule sent it there to be dropped or impaired.
func (c *conditions) blocks(from, to endpoint) bool {
	return from.region == to.region && c.SiteRoundTrip == 0 && !c.impairs(from, to) || c.down(from) || c.down(to) ||
		c.RegionCuts[from.region]&(1<<to.region) != 0 || c.SiteCuts[from.addr][to.addr]
}
