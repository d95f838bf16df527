// Package routetest makes routers for tests.
package routetest

import (
	"testing"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
)

// Alone returns a site's router and its network, on which there is no other site. The router knows the voters
// that a new fleet's groups have.
func Alone(t testing.TB, fleet *topology.Topology, site string) (*route.Caller, transport.Network) {
	table, hub := route.NewTable(), transporttest.NewHub()
	t.Cleanup(hub.Close)
	for _, g := range placement.Genesis(fleet) {
		table.Learn(g.ID, g.Voters, 0)
	}
	network := hub.Join(site)
	caller := route.NewCaller(route.Config{Site: site, Network: network, Topology: func() *topology.Topology { return fleet }, Table: table})
	t.Cleanup(caller.Close)
	return caller, network
}
