package overview

import (
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/wire"
)

// surveyOf is what a look finds in a new cluster whose sites with these prefixes are down.
func surveyOf(fleet *topology.Topology, prefixes ...string) *survey {
	down := func(site string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(site, prefix) })
	}
	s := &survey{fleet: fleet, paths: map[string]probe.Paths{}}
	s.atlas, _ = s.atlas.With(directory.Founding(fleet)...)
	for _, site := range sample(fleet, "") {
		if s.paths[site] = (probe.Paths{}); !down(site) {
			s.paths[site] = probe.Paths{Echo: &wire.Echo{Bbr: site != "r2-s4"}, Datagrams: true, LargeDatagrams: true}
		}
	}
	homes := s.atlas.Homes()
	for _, placed := range s.atlas.Groups() {
		status, echoes := &wire.ReplicaStatus{Standing: true}, map[string]*wire.Echo{}
		for _, site := range placed.Voters {
			peer := &wire.ReplicaStatus_Peer{Site: site, Voter: true, Standing: !down(site), SilentMs: 9000}
			if status.Peers = append(status.Peers, peer); !down(site) {
				peer.SilentMs, status.Leader, echoes[site] = 0, site, &wire.Echo{Status: status, Bbr: site != "r2-s4"}
			}
		}
		status.Leading = probe.Slack(status) >= 0
		stats := &wire.Stats{}
		for name, home := range homes {
			if home.Group == placed.Group {
				stats.Homes = append(stats.Homes, &wire.HomeState{Name: name})
			}
		}
		s.groups = append(s.groups, surveyed{Placed: placed, Sighting: probe.Sighting{Status: status, Echoes: echoes}, stats: stats})
	}
	return s
}

func TestTheVerdictSaysWhatRecordsCanSurvive(t *testing.T) {
	for _, test := range []struct {
		regions, sites int
		down           []string
		health         kestrelv1.StatusResponse_Health
		says           []string
	}{
		{3, 5, nil, kestrelv1.StatusResponse_HEALTHY, []string{"any one region or of any 2 sites", "1 site without BBR in the kernel: r2-s4"}},
		{3, 1, nil, kestrelv1.StatusResponse_HEALTHY, []string{"any one region or of any 1 site"}},
		{1, 5, nil, kestrelv1.StatusResponse_HEALTHY, []string{"any 2 sites", "not survive the loss of region r0", "three regions"}},
		{1, 1, nil, kestrelv1.StatusResponse_HEALTHY, []string{"no voter to spare"}},
		{3, 2, []string{"r0-s0"}, kestrelv1.StatusResponse_DEGRADED, []string{"any 1 site", "loss of region r1 or r2", "1 site silent: r0-s0"}},
		{5, 200, []string{"r0"}, kestrelv1.StatusResponse_DEGRADED, []string{"no voter to spare", "Region r0 is dark"}},
		{3, 5, []string{"r0", "r1"}, kestrelv1.StatusResponse_UNAVAILABLE, []string{"in 3 of 3 cells", "root quorum has no leader"}},
	} {
		status := describe(surveyOf(topologytest.Reference(test.regions, test.sites), test.down...))
		text := status.Verdict + strings.Join(status.Warnings, " ")
		if status.Health != test.health || slices.ContainsFunc(test.says, func(part string) bool { return !strings.Contains(text, part) }) {
			t.Errorf("%+v: %v %s", test, status.Health, text)
		}
	}
}

func TestADegradedFleetHasItsCauseThoughEverySiteAnswers(t *testing.T) {
	s := surveyOf(topologytest.Reference(3, 5))
	cell := s.groups[slices.IndexFunc(s.groups, func(g surveyed) bool { return g.ID.IsCell() })]
	cell.Echoes[cell.Status.Peers[0].Site] = &wire.Echo{}
	if status := describe(s); !strings.Contains(strings.Join(status.Warnings, " "), "A voter is absent, or has yet to join, in cell-") {
		t.Errorf("%v, with the warnings %q", status.Health, status.Warnings)
	}
}

func TestAVoterThatIsOnlyHeardDoesNotCount(t *testing.T) {
	for says, harm := range map[string]func(g surveyed, peer *wire.ReplicaStatus_Peer){
		"Catching up":     func(_ surveyed, peer *wire.ReplicaStatus_Peer) { peer.Standing, peer.Lagging = false, true },
		"Disk is used up": func(_ surveyed, peer *wire.ReplicaStatus_Peer) { peer.Standing, peer.Exhausted = false, true },
		// It has come back on an empty disk, and its leader has yet to miss it.
		"any 1 site": func(g surveyed, peer *wire.ReplicaStatus_Peer) { g.Echoes[peer.Site] = &wire.Echo{} },
	} {
		s := surveyOf(topologytest.Reference(3, 5))
		cell := s.groups[slices.IndexFunc(s.groups, func(g surveyed) bool { return g.ID.IsCell() })]
		harm(cell, cell.Status.Peers[0])
		status := describe(s)
		if text := status.Verdict + strings.Join(status.Warnings, " "); status.Health != kestrelv1.StatusResponse_DEGRADED || status.SurvivesSites != 1 || !strings.Contains(text, says) {
			t.Errorf("%s: %v %s", says, status.Health, text)
		}
	}
}
