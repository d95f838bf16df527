package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/groups"
)

func (s *Sim) sever(name string, from func(other *Site) bool) {
	s.Severed = func(a, b *Site) bool { return a.Name == name && from(b) || b.Name == name && from(a) }
}

func TestARelayThatReachesNoRegionIsPassedOver(t *testing.T) {
	s := warm(2, 6, 120, 0)
	s.sever(groups.NewLayout(s.Fleet, "r0-s0").Relays[0], func(other *Site) bool { return other.Region == "r1" })
	request := &kestrelv1.SearchRequest{Regions: []string{"r1"}}
	s.await(t, "r0-s0", request)
	for range 10 {
		require.Len(t, s.await(t, "r0-s0", request).Rows, 60)
	}
}

func TestAMemberThatIsCutFromItsRegionHidesOnlyItself(t *testing.T) {
	s := warm(2, 6, 120, 0)
	request := &kestrelv1.SearchRequest{Regions: []string{"r1"}, Explain: true}
	member := s.await(t, "r0-s0", request).Pulls[0].Member
	s.sever(member, func(other *Site) bool { return other.Region == "r1" })
	s.Run(10 * time.Second)
	for range 10 {
		require.GreaterOrEqual(t, len(s.await(t, "r0-s0", request).Rows), 50)
	}
}

func TestRareSearchesReachTheStandInsOfAFarGroup(t *testing.T) {
	s := New(Config{Seed: 1, Hosts: 100, Fleet: topologytest.Fleet([]int{2, 8}, func(int, int) time.Duration { return 250 * time.Millisecond })})
	s.Run(warmUp)
	s.await(t, "r0-s0", &kestrelv1.SearchRequest{})
	dead := groups.NewLayout(s.Fleet, "r1-s0").Own.Groups[0].Usual()
	for _, name := range dead {
		s.Kill(s.Site(name))
	}
	var answer Answer
	for range 4 {
		s.Run(6 * time.Second)
		answer = s.await(t, "r0-s0", &kestrelv1.SearchRequest{})
	}
	require.Len(t, answer.Rows, 100-10*len(dead))
}
