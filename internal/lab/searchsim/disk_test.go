package searchsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
)

// cutRack has some hosts report to a site that has no role, and then cuts them off.
func cutRack(t *testing.T) (s *Sim, home *Site, members []*Site, flags func() []string) {
	s = New(Config{Seed: 1, Fleet: topologytest.Reference(1, 9)})
	shard := s.Sites[0].kestrel().Layout().Own
	for _, site := range s.Sites {
		if slices.Contains(shard.Groups[0].Usual(), site.Name) {
			members = append(members, site)
		} else if !slices.Contains(shard.Porters.Usual(), site.Name) {
			home = site
		}
	}
	r := s.newRack("host", 5, home)
	s.Run(10 * time.Second)
	r.at = nil
	return s, home, members, func() []string {
		s.Run(40 * time.Second)
		return missing(s.await(t, home.Name, &kestrelv1.SearchRequest{Sites: []string{home.Name}}))
	}
}

func TestANodeWithANewDiskLearnsItsHostsThoughItsPorterReachesNoMember(t *testing.T) {
	s, home, members, flags := cutRack(t)
	s.Kill(home)
	s.Run(6 * time.Second)
	s.Severed = func(from, to *Site) bool {
		return from != home && to != home && slices.Contains(members, from) != slices.Contains(members, to)
	}
	s.Run(3 * time.Second)
	s.Restart(home)
	require.Contains(t, flags(), "r0/"+home.Name+" LOST_HOSTS")
	for _, gap := range s.await(t, home.Name, &kestrelv1.SearchRequest{Sites: []string{home.Name}}).Missing {
		if gap.Gap == kestrelv1.Coverage_LOST_HOSTS {
			require.EqualValues(t, 5, gap.Silent.Hosts)
			return
		}
	}
	require.Fail(t, "no gap counts the lost hosts")
}

func TestANodeWithANewDiskIsFlaggedUntilItHasReadItsList(t *testing.T) {
	s, home, members, flags := cutRack(t)
	split(1, []*Site{home, members[0]})
	s.Restart(members[0])
	s.Restart(home)
	require.Equal(t, []string{"r0/" + home.Name + " PARTIAL"}, flags(), "it reaches no cell")
	s.reboot(home, home.kestrel().Outbox())
	require.Equal(t, []string{"r0/" + home.Name + " PARTIAL"}, flags(), "what it has saved since is no better")
	s.step(home, func(now clock.Time) { require.ErrorIs(t, home.kestrel().ForgetSilent(now), gossip.ErrUnread) })
	split(0, s.Sites)
	require.Equal(t, []string{"r0/" + home.Name + " LOST_HOSTS"}, flags())

	s.forgetSilent(home)
	require.Empty(t, flags())
	s.Kill(members[1])
	s.reboot(home, home.kestrel().Outbox())
	require.Empty(t, flags(), "it needs no member")
}
