package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
)

func TestACrowdedNodesSessionsShareItsRegionsStandIns(t *testing.T) {
	const sessions = 6 * sessionsTogether
	for sites, standIns := range map[int]int{1: 1, 2: 1, 3: 2, 20: maxStandIns} {
		g, firsts := &Server{config: newSurveyConfig(t, topologytest.Reference(3, sites), "r1-s0")}, map[string]int{}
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
