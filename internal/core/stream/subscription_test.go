package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASubscriptionStaysWhileItsReplicaPushesToTheNodesOthers(t *testing.T) {
	c, asked := &Caller{}, time.Unix(100, 0)
	v := &voter{site: "near", slowness: &c.slowness}
	u := &Subscription{group: &groupState{voters: []*voter{v}}, voter: v, askedAt: asked, nudgedAt: asked}
	c.now = asked.Add(2 * bulkPatience)
	v.pushedAt = c.now.Add(-time.Second)
	require.False(t, c.forsaken(u))
	v.pushedAt = c.now.Add(-bulkPatience)
	require.True(t, c.forsaken(u))
}
