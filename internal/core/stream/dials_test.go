package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// sparse is a network with a connection to at most one site.
type sparse struct {
	Network
	connected string
}

func (n sparse) Connected(site string) bool { return site == n.connected }

func (sparse) ToReplica(string, bool, []byte) bool { return true }

// unchanged is a map with no news.
type unchanged struct{ Map }

func (unchanged) Members(group.ID) Members { return Members{} }

func TestASpentBudgetKeepsNoTouchFromItsLeader(t *testing.T) {
	touch, attach := &wire.Operation{Kind: &wire.Operation_Touch{Touch: &wire.Touch{}}}, &wire.Operation{Kind: &wire.Operation_Attach{}}
	for name, test := range map[string]struct {
		waiting           *wire.Operation
		leader, connected string
		pings             bool
	}{
		"no voter is connected":  {waiting: touch, pings: true},
		"the voter leads":        {waiting: touch, leader: "far", connected: "near", pings: true},
		"another leads":          {waiting: touch, leader: "near"},
		"another is only late":   {waiting: touch, connected: "near"},
		"no lease depends on it": {waiting: attach},
	} {
		c := &Caller{Config: Config{Network: sparse{connected: test.connected}}, now: time.Unix(100, 0), swamped: true}
		require.True(t, c.spend(0))
		far := &voter{site: "far"}
		g := &groupState{voters: []*voter{{site: "near"}, far}, leader: test.leader}
		if g.leader != "" {
			g.ledAt = c.now
		}
		g.queue.push(&Operation{Body: test.waiting})
		require.Equal(t, test.pings, c.mayPing(g, far), name)
		far.askedAt, far.pingedAt = c.now, c.now
		require.Equal(t, test.pings, c.mayPing(g, far), name)
	}
}

func TestAVoterThatCannotBeDialledHidesNoneThatIsConnected(t *testing.T) {
	c := &Caller{Config: Config{Network: sparse{connected: "far"}, Map: unchanged{}}, now: time.Unix(100, 0), swamped: true}
	require.True(t, c.spend(0))
	g := &groupState{}
	for _, site := range []string{"near", "far"} {
		g.voters = append(g.voters, &voter{site: site, slowness: &c.slowness, starvedAt: &g.starvedAt})
	}
	c.probe(g, nil)
	require.Zero(t, g.voter("near").pingedAt)
	require.Equal(t, c.now, g.voter("far").pingedAt)
}
