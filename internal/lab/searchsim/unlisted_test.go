package searchsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire/searchwire"
)

// unlisted is a rack that has joined a site without a role, while that site's cell has no majority.
type unlisted struct {
	*rack
	home    *Site
	members []*Site
	// old is the site's disk from before.
	old *searchwire.Outbox
}

func newUnlisted(seed uint64) *unlisted {
	s, u := New(Config{Seed: seed, Fleet: topologytest.Reference(1, 9)}), &unlisted{}
	shard := s.Sites[0].kestrel().Layout().Own
	for _, site := range s.Sites {
		if slices.Contains(shard.Groups[0].Usual(), site.Name) {
			u.members = append(u.members, site)
		} else if !slices.Contains(shard.Porters.Usual(), site.Name) {
			u.home = site
		}
	}
	s.Run(10*time.Second + s.upTo(time.Second))
	s.CellsDown["r0"], u.old = true, u.home.kestrel().Outbox()
	u.rack = s.newRack("host", 5, u.home)
	u.sender = seed % 2
	s.Run(2*time.Second + s.upTo(time.Minute))
	return u
}

func (u *unlisted) gaps(t *testing.T) []string {
	u.Run(40 * time.Second)
	return missing(u.await(t, u.members[0].Name, &kestrelv1.SearchRequest{}))
}

func TestHostsThatJoinWhileTheirCellIsDownOutlastTheDisk(t *testing.T) {
	for name, lose := range map[string]func(u *unlisted){
		"a new disk":  func(u *unlisted) { u.Restart(u.home) },
		"an old disk": func(u *unlisted) { u.reboot(u.home, u.old) },
		"a new disk much later": func(u *unlisted) {
			u.Kill(u.home)
			u.Run(12 * time.Minute)
			u.Restart(u.home)
		},
		"two new disks": func(u *unlisted) {
			u.Restart(u.home)
			u.Run(u.upTo(20 * time.Second))
			u.Restart(u.home)
		},
		"a restart and a new disk": func(u *unlisted) {
			u.reboot(u.home, u.home.kestrel().Outbox())
			u.Run(2*time.Second + u.upTo(20*time.Second))
			u.Restart(u.home)
		},
		"one member is left": func(u *unlisted) {
			u.Kill(u.home)
			u.Run(6 * time.Second)
			u.Restart(u.members[1])
			u.Restart(u.members[2])
			u.Restart(u.home)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				u := newUnlisted(seed)
				u.at = nil
				lose(u)
				u.CellsDown["r0"] = false
				u.neverHidden(t, u.members[0], 30*time.Second)
				require.Equal(t, []string{"r0/" + u.home.Name + " LOST_HOSTS"}, u.gaps(t), seed)
				require.Len(t, u.hostsOn(u.home), u.size, seed)
				u.forgetSilent(u.home)
				u.Run(2 * time.Second)
				u.reboot(u.home, u.home.kestrel().Outbox())
				require.Empty(t, u.gaps(t), seed)
			}
		})
	}
}

func TestAMemberThatCannotHandHostsBackFlagsTheirSite(t *testing.T) {
	u := newUnlisted(1)
	u.at = nil
	// No stand-in can get its last batch after this.
	u.Kill(u.home)
	u.Run(7 * time.Second)
	u.Severed = func(from, to *Site) bool { return to == u.home && slices.Contains(u.members, from) }
	u.reboot(u.home, u.old)
	u.CellsDown["r0"] = false
	u.neverHidden(t, u.members[0], time.Minute)
	require.Contains(t, u.gaps(t), "r0/"+u.home.Name+" PARTIAL")
	u.Severed = nil
	require.Equal(t, []string{"r0/" + u.home.Name + " LOST_HOSTS"}, u.gaps(t))
}

func TestANodeWithANewDiskAwaitsTheMembersThatASplitHides(t *testing.T) {
	u := newUnlisted(1)
	u.at = nil
	u.Kill(u.home)
	u.Run(7 * time.Second)
	for _, site := range u.Sites {
		if site != u.home && site != u.members[0] {
			u.Restart(site)
		}
	}
	u.members[0].Side = 1
	u.CellsDown["r0"] = false
	u.Restart(u.home)
	u.neverHidden(t, u.home, time.Minute)
	u.reboot(u.home, u.home.kestrel().Outbox())
	u.Run(40 * time.Second)
	request := &kestrelv1.SearchRequest{Sites: []string{u.home.Name}}
	require.Equal(t, []string{"r0/" + u.home.Name + " PARTIAL"}, missing(u.await(t, u.home.Name, request)))
	u.members[0].Side = 0
	require.Equal(t, []string{"r0/" + u.home.Name + " LOST_HOSTS"}, u.gaps(t))
}

func TestMembersBringBackNoHostThatHasRetired(t *testing.T) {
	for name, retire := range map[string]func(u *unlisted){
		"unseen, before a restart": func(u *unlisted) {
			u.retire()
			u.reboot(u.home, u.home.kestrel().Outbox())
		},
		"unseen, before two restarts": func(u *unlisted) {
			u.Severed = func(from, to *Site) bool { return from == u.home || to == u.home }
			u.retire()
			for range 2 {
				u.CellsDown["r0"] = false
				u.Run(20 * time.Second)
				u.reboot(u.home, u.home.kestrel().Outbox())
			}
			u.Severed = nil
		},
		"seen, before a new disk": func(u *unlisted) {
			u.retire()
			u.Run(2 * time.Second)
			u.Restart(u.home)
		},
		"at a stand-in, before a new disk": func(u *unlisted) {
			u.Kill(u.home)
			u.at = u.members[0]
			u.tell(false)
			u.retire()
			u.CellsDown["r0"] = false
			u.Run(20 * time.Second)
			u.Restart(u.home)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				u := newUnlisted(2*seed + 1)
				retire(u)
				u.CellsDown["r0"] = false
				require.Empty(t, u.gaps(t), seed)
			}
		})
	}
}

// This is a known issue. Only the lost disk has heard of the hosts, which were told that they are not enrolled.
func TestHostsThatJoinACutOffSiteAreStillForgottenWithItsDisk(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 9)})
		home := s.Sites[8]
		s.Run(10 * time.Second)
		if cutOff {
			home.Side = 1
		}
		r := s.newRack("host", 5, home)
		s.Run(10 * time.Second)
		r.at, home.Side = nil, 0
		s.Restart(home)
		s.Run(40 * time.Second)
		answer := s.await(t, s.Sites[0].Name, &kestrelv1.SearchRequest{})
		require.Empty(t, answer.Rows)
		require.Equal(t, cutOff, len(answer.Missing) == 0)
	}
}
