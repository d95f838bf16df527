package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// gapsAfterRetiring retires sites of the first region that nobody hears, and returns what an answer lacks once the flag of that has ended.
func (s *Sim) gapsAfterRetiring(t *testing.T, retired ...*Site) []string {
	split(1, retired)
	s.Run(10 * time.Second)
	require.NotEmpty(t, s.await(t, "r1-s0", &kestrelv1.SearchRequest{}).Missing)
	for _, site := range s.Sites {
		if site.Side == 0 {
			s.forget(site.Name, func(other *topology.Site) bool { return s.Site(other.Name).Side == 1 })
		}
	}
	s.Run(20 * time.Second)
	answer := s.await(t, "r1-s0", &kestrelv1.SearchRequest{})
	require.Empty(t, answer.Rows)
	return missing(answer)
}

func TestTheHostsOfARetiredRegionAreAwaited(t *testing.T) {
	for _, whole := range []bool{false, true} {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 6)})
		retired := s.Sites[5:6]
		s.newRack("host", 5, retired[0])
		s.Run(10 * time.Second)
		if whole {
			retired = s.Sites[:6]
		}
		require.NotEmpty(t, s.gapsAfterRetiring(t, retired...))
	}
}

// Nothing outside tells this site from a dead one, whose retirement must end its flag. So its hosts are told that they are not enrolled.
func TestHostsThatJoinACutOffSiteAreAwaitedAfterItsRetirementIfTheyWereToldSo(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 6)})
		retired := s.Sites[5]
		s.Run(10 * time.Second)
		if cutOff {
			retired.Side = 1
		}
		s.newRack("host", 5, retired)
		s.Run(10 * time.Second)
		enrolled := retired.kestrel().Enrolled([]gossip.Report{{Row: table.Row{ID: "host0"}}})
		require.Equal(t, !cutOff, enrolled)
		require.Equal(t, enrolled, len(s.gapsAfterRetiring(t, retired)) > 0)
	}
}

func TestHostsThatHaveRetiredElsewhereAreNotAwaitedOnceTheirSiteIsRetired(t *testing.T) {
	for _, sender := range []uint64{0, 1} {
		for _, siteFirst := range []bool{false, true} {
			s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 6)})
			dead := s.Sites[5]
			r := s.newRack("host", 5, dead)
			r.sender = sender
			s.Run(10 * time.Second)
			s.Kill(dead)
			r.at = s.Sites[8]
			if siteFirst {
				s.retire(dead.Name)
			}
			s.Run(4 * time.Second)
			r.retire()
			s.retire(dead.Name)
			s.Run(20 * time.Second)
			require.Empty(t, missing(s.await(t, "r1-s0", &kestrelv1.SearchRequest{})))
		}
	}
}

func TestHostsAreAwaitedThoughEveryHeirIsRetiredInTurn(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 4)})
	r := s.newRack("host", 5, s.Sites[0])
	s.Run(10 * time.Second)
	r.at = nil
	for _, site := range s.Sites[:6] {
		s.retire(site.Name)
		r.neverHidden(t, s.Sites[7], 12*time.Second)
	}
	answer := s.await(t, "r1-s3", &kestrelv1.SearchRequest{})
	require.Len(t, answer.Missing, 1)
	require.Equal(t, handover.Silent{Host: "host0", Hosts: 5}, answer.Missing[0].Silent)
	s.forgetSilent(s.Site(answer.Missing[0].Site))
	s.Run(7 * time.Second)
	require.Empty(t, missing(s.await(t, "r1-s3", &kestrelv1.SearchRequest{})))
}

func TestADeadSitesHostsAreAwaitedThoughMembersRestartBeforeItIsRetired(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 6)})
		dead := s.Sites[5]
		r := s.newRack("host", 5, dead)
		s.Run(10 * time.Second)
		r.at = nil
		s.Kill(dead)
		for _, site := range s.Sites[:5] {
			if restarted {
				s.reboot(site, site.kestrel().Outbox())
			}
			s.Run(20 * time.Second)
		}
		require.NotEmpty(t, s.gapsAfterRetiring(t, dead))
	}
}
