package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

func TestARollThatIsReadAgainRevivesNoRetiredHost(t *testing.T) {
	s := New(Config{Seed: 1, Fleet: topologytest.Reference(1, 4)})
	site := s.Sites[0]
	silentOnTheRoll := func() uint32 {
		roll := &searchwire.Outbox{Own: []*hostwire.Listing{{Host: gossip.HashID("leaver0")}, {Host: gossip.HashID("cut0")}}}
		gossip.MarkRoll(roll)
		s.reboot(site, roll)
		s.Run(10 * time.Second)
		s.CellsDown["r0"] = false
		s.Run(30 * time.Second)
		return s.await(t, "r0-s1", &kestrelv1.SearchRequest{}).Census.Silent
	}
	s.Run(20 * time.Second)
	require.EqualValues(t, 2, silentOnTheRoll())
	leaver := s.newRack("leaver", 1, site)
	leaver.retire()
	s.Run(10 * time.Second)
	require.EqualValues(t, 1, silentOnTheRoll())

	s.CellsDown["r0"], leaver.at = true, site
	s.Run(5 * time.Second)
	leaver.at = nil
	require.EqualValues(t, 2, silentOnTheRoll(), "only members know that it came back")
}
