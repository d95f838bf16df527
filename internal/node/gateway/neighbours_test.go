package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/net/route/routetest"
)

func configOf(t testing.TB, fleet *topology.Topology, site string) Config {
	caller, network := routetest.Alone(t, fleet, site)
	return Config{Site: site, Network: network, Caller: caller, Topology: func() *topology.Topology { return fleet }}
}

func TestACrowdedNodesSessionsShareItsRegionsStandIns(t *testing.T) {
	const sessions = 6 * sessionsTogether
	for sites, standIns := range map[int]int{1: 1, 2: 1, 3: 2, 20: topology.MaxStandIns} {
		g, firsts := &Server{config: configOf(t, topologytest.Reference(3, sites), "r1-s0")}, map[string]int{}
		all := (&session{server: g}).alternatives()
		for company := range sessions {
			addresses := (&session{server: g, company: company}).alternatives()
			require.ElementsMatch(t, all, addresses)
			firsts[addresses[0]]++
		}
		for _, address := range all[:standIns] {
			require.Equal(t, sessions/standIns, firsts[address], "%d sites", sites)
		}
	}
}

func TestAStoppingRegionSpreadsItsSessionsOverTheOthers(t *testing.T) {
	fleet, named := topologytest.Reference(3, 10), map[string]int{}
	for _, site := range fleet.Regions[1].SiteNames() {
		s := &session{server: &Server{config: configOf(t, fleet, site)}}
		require.Equal(t, s.alternatives(), s.refuges()[:topology.MaxStandIns])
		for _, address := range s.refuges()[topology.MaxStandIns:] {
			named[address]++
		}
	}
	for site := range fleet.Sites() {
		require.Equal(t, site.Region != "r1", named[site.Addr] == 1, site.Name)
	}
}

func TestAStoppingNodeNamesEveryVoterOfItsCell(t *testing.T) {
	fleet, voters := topologytest.Reference(3, 10), []string{"r1-s3", "r1-s4", "r0-s5", "r0-s6", "r2-s7"}
	s := &session{server: &Server{config: configOf(t, fleet, "r1-s0")}}
	table := s.server.config.Caller.Table()
	cell := table.Cells()[0]
	table.SetHome("r1-s0", cell, 0)
	table.Learn(cell, voters, 1)
	for _, voter := range voters {
		site, _ := fleet.Site(voter)
		require.Contains(t, s.destinations(), site.Addr)
	}
}
