package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestOnlyThoseWhoCouldFollowACutOwnerAreSentAPageAsLargeAsItsGrants(t *testing.T) {
	const owner, other, waiter, smallWaiter, othersWaiter, standby, beside, full, narrow, last, stranger = 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11
	for _, restarted := range []bool{false, true} {
		c := newCell(t)
		c.ok(write(&wire.Mutation{Key: "h/large", Fence: c.take(owner, "h/large"), Value: make([]byte, 1000)}))
		c.ok(write(&wire.Mutation{Key: "h/other", Fence: c.take(other, "h/other"), Value: make([]byte, 1000)}))
		c.take(owner, "h/small")
		c.all(acquire(waiter, "h/large"), acquire(smallWaiter, "h/small"), acquire(othersWaiter, "h/other"))
		standByAt := func(site string, session uint64, capacity uint32, pool string, prefixes ...string) {
			offer := standBy(session, capacity)
			described := offer.GetAttach().Controller
			described.Site, described.Pool, described.Prefixes = site, pool, prefixes
			c.ok(offer)
		}
		standByAt("far", standby, 1, "pool")
		standByAt("site", beside, 1, "pool")
		standByAt("far", last, 1, "pool")
		standByAt("far", full, 0, "pool")
		standByAt("far", narrow, 1, "pool", "h/other")
		standByAt("far", stranger, 1, "another")
		if restarted {
			c.restart()
		}
		c.command(&wire.Command{CheckHeirsOf: []uint64{owner, 99}, LastHeirs: []uint64{last}})

		padded := map[uint64]int{}
		for session := uint64(owner); session <= stranger; session++ {
			query := &wire.StreamQuery{Session: session}
			if answer, news := c.ask(&wire.Query{Kind: &wire.Query_Stream{Stream: query}}); news {
				require.Empty(t, answer.Grants)
				require.Equal(t, session == standby, answer.ChecksStandby)
				padded[session], query.After = len(answer.Padding), answer.Position
				_, news = c.ask(&wire.Query{Kind: &wire.Query_Stream{Stream: query}})
				require.False(t, news)
			}
		}
		require.Equal(t, map[uint64]int{waiter: 1007, standby: 1014}, padded)
	}
}

func TestAMissingOwnersWaitersAreCheckedOnlyIfSeveralWaitAndNoneCouldLoseALease(t *testing.T) {
	const owner, first, second, small = 1, 2, 3, 4
	c := newCell(t)
	c.ok(write(&wire.Mutation{Key: "h/large", Fence: c.take(owner, "h/large"), Value: make([]byte, 1000)}))
	c.take(owner, "h/small")
	c.all(acquire(first, "h/large"), acquire(small, "h/small"))
	require.False(t, c.WorthCheckingWaiters(owner))
	c.all(acquire(second, "h/large"))
	require.True(t, c.WorthCheckingWaiters(owner))
	require.False(t, c.WorthCheckingWaiters(99))
	c.take(second, "h/own")
	require.False(t, c.WorthCheckingWaiters(owner))
}
