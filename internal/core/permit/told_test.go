package permit

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestASponsorTellsTwoVotersUnlessOtherSponsorsWouldShareThem(t *testing.T) {
	for _, c := range []struct{ sponsor, voters, told string }{
		{"a9", "a1 a2 b1 b2 c1", "a2 a1"},
		{"b9", "a1 a2 b1 b2 c1", "b2 b1"},
		{"c9", "a1 a2 b1 b2 c1", "c1 b2"},
		{"d9", "a1 a2 b1 b2 c1", "c1 b2"},
		{"a9", "a1 b1 b2 c1 c2", "a1 c2"},
		{"d9", "a1 b1 b2 c1 c2", "c2 b2"},
		{"a9", "a1 a2 a3 b1 b2", "a1 a2 a3 b1 b2"},
		{"a9", "a1", "a1"},
		{"a9", "", ""},
	} {
		require.Equal(t, c.told, strings.Join(chooseTold(c.sponsor, strings.Fields(c.voters), initial), " "), c)
	}
}

// courier takes a node's messages to one sponsor, and notes whom that tells.
type courier struct {
	ruler
	sponsor *Sponsor
	told    map[group.ID][]string
}

func (c *courier) ToNode(_ string, message *wire.RenewalMessage) {
	if !message.Sponsor.GetAnswer() {
		c.sponsor.Receive(0, "node", message.Sponsor)
	}
}

func (c *courier) ToVoter(_ string, envelope *wire.Envelope) {
	c.told[group.ID(envelope.Group)] = envelope.Withdrawal.Told
}

func TestEveryCellOfASessionIsToldHoweverManyItHas(t *testing.T) {
	const cells = 3*mostBlocks + 1
	c := &courier{told: map[group.ID][]string{}}
	c.sponsor = NewSponsor(c, roster{"a1", "a2", "b1", "b2", "c1"}, initial, rand.New(rand.NewPCG(1, 1)))
	c.sponsor.Site, c.sponsor.VotersPassOn = "b9", func() bool { return true }
	holder := NewHolder(c, &stage{}, rand.New(rand.NewPCG(1, 2)))
	holder.Open(0, 1, limits.DefaultTTL, "node")
	for region := range cells {
		holder.Follow(1, group.Cell(region+1, 1), true)
	}
	holder.Renew(0, 1, 1, Blockage{})
	holder.Advance(0)
	require.Equal(t, []string{"b1", "b2"}, c.sponsor.Voters())
	for now := c.sponsor.DueAt(); now != Never; {
		now = c.sponsor.Advance(now, Input{})
	}
	require.Len(t, c.told, cells)
	require.Equal(t, []string{"b2", "b1"}, c.told[group.Cell(cells, 1)])
}
