package searchsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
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

func TestANodeWithANewDiskLearnsItsHostsFromMembersThatItsPorterCannotReach(t *testing.T) {
	s, home, members, _ := cutRack(t)
	// The porter must have dropped the last batch, or it would give that to a stand-in.
	s.Kill(home)
	s.Run(6 * time.Second)
	s.Severed = func(from, to *Site) bool {
		return from != home && to != home && slices.Contains(members, from) != slices.Contains(members, to)
	}
	s.Run(3 * time.Second)
	s.Restart(home)
	s.Run(40 * time.Second)
	require.Len(t, home.kestrel().Roll().Missing, 5)
}

func TestANodeWithANewDiskIsFlaggedUntilEveryMemberHasAnswered(t *testing.T) {
	s, home, members, flags := cutRack(t)
	split(1, []*Site{home, members[0]})
	s.Restart(members[0])
	s.Restart(home)
	require.Equal(t, []string{"r0/" + home.Name + " PARTIAL"}, flags(), "the one that it reaches has restarted too")
	s.reboot(home, home.kestrel().Roll())
	require.Equal(t, []string{"r0/" + home.Name + " PARTIAL"}, flags(), "the roll that it has saved since is no better")
	split(0, s.Sites)
	require.Equal(t, []string{"r0/" + home.Name + " LOST_HOSTS"}, flags())

	s.step(home, home.kestrel().ForgetSilent)
	require.Empty(t, flags())
	s.Kill(members[1])
	s.reboot(home, home.kestrel().Roll())
	require.Empty(t, flags(), "a node that has its roll needs only one member")
}
