package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
)

// visit is some hosts' stay at a stand-in, where they retire, while their own node is cut off. That then crashes and restarts.
type visit struct {
	sender uint64
	// stay is how long they go on after a search has found them there.
	stay time.Duration
	// back has them report to their own node again just before its crash. They are then cut off.
	back bool
}

func (v visit) gaps(t *testing.T, seed uint64) []string {
	s := New(Config{Seed: seed, Fleet: topologytest.Reference(2, 2)})
	home, other := s.Sites[0], s.Sites[1]
	s.Run(s.upTo(time.Second))
	r := s.newRack("host", 5, home)
	r.sender = v.sender
	s.Run(10*time.Second + s.upTo(time.Second))
	home.Side = 1
	r.at = other
	found := false
	for ; !found; s.Run(100 * time.Millisecond) {
		s.Ask(s.Sites[2], &kestrelv1.SearchRequest{Sites: []string{other.Name}}, func(a Answer) { found = found || a.Count == r.size })
	}
	s.Run(v.stay)
	r.retire()
	if v.back {
		r.at = home
		r.tell(false)
		r.at = nil
	}
	saved := home.kestrel().Outbox()
	s.Kill(home)
	home.Side = 0
	s.Run(4 * time.Second)
	s.reboot(home, saved)
	s.Run(30 * time.Second)
	return missing(s.await(t, other.Name, &kestrelv1.SearchRequest{}))
}

func TestHostsThatComeBackFromAStandInAreAwaitedHoweverBriefTheirVisit(t *testing.T) {
	for seed := range uint64(20) {
		for _, sender := range []uint64{0, 1} {
			for _, stay := range []time.Duration{0, time.Second, 2 * time.Second} {
				v := visit{sender: sender, stay: stay, back: true}
				require.NotEmpty(t, v.gaps(t, seed), "seed %d: %+v", seed, v)
			}
		}
	}
}

func TestHostsThatNumberNoCallsAreNotAwaitedAfterThreeReportsAtAStandIn(t *testing.T) {
	for seed := range uint64(20) {
		require.Empty(t, visit{stay: 2 * time.Second}.gaps(t, seed), seed)
	}
}

// This is a known issue. Their node's disk and all messages between nodes are as if they had come back: see journal/search-limits.md.
func TestHostsThatNumberNoCallsAreStillAwaitedAfterABriefVisit(t *testing.T) {
	for seed := range uint64(20) {
		require.NotEmpty(t, visit{}.gaps(t, seed), seed)
	}
}

func TestAHostThatRestartsInAnotherRegionIsSoonStruckFromItsOldSite(t *testing.T) {
	for seed := range uint64(10) {
		s := New(Config{Seed: seed, Fleet: topologytest.Reference(2, 2)})
		before := s.newRack("host", 1, s.Site("r0-s0"))
		before.sender = 1
		s.Run(10 * time.Second)
		before.at = nil
		s.Run(2*time.Minute + s.upTo(time.Minute))
		after := s.newRack("host", 1, nil)
		after.sender, after.at = 2, s.Site("r1-s0")
		s.Run(5 * time.Second)
		after.retire()
		s.Run(10 * time.Second)
		require.Empty(t, missing(s.await(t, "r1-s1", &kestrelv1.SearchRequest{})), seed)
	}
}
