package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/order"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func rebalanceTo(to uint64, lots ...*wire.PoolAnswer_Lot) *wire.Operation {
	order := &wire.Rebalance{}
	for _, lot := range lots {
		order.Moves = append(order.Moves, &wire.Rebalance_Move{Key: lot.Keys[0], Fence: lot.Fence, To: to})
	}
	return &wire.Operation{Kind: &wire.Operation_Rebalance{Rebalance: order}}
}

func (c *testCell) askPool(sources ...*wire.PoolQuery_Source) *wire.PoolAnswer {
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Pool{Pool: &wire.PoolQuery{Pool: "pool", Sources: sources}}})
	return answer.Pool
}

func (c *testCell) lotsOf(session uint64) []*wire.PoolAnswer_Lot {
	return c.askPool(&wire.PoolQuery_Source{Session: session, Records: 100}).Pages[0].Lots
}

// heldBy gives each member's count, with what is leaving and arriving.
func (c *testCell) heldBy() (counts string) {
	for _, m := range c.askPool().Members {
		counts += fmt.Sprintf("%s:%d-%d+%d ", m.Name, m.Held, m.Leaving, m.Arriving)
	}
	return counts
}

func TestARebalancedBundleCountsAsItsNextOwnersFromItsRecall(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format080)
	fences := map[string]uint64{}
	for _, key := range []string{"h/a", "h/b", "h/single"} {
		take := acquire(1, key)
		if key != "h/single" {
			take.GetAcquire().Bundle = "pair"
		}
		fences[key] = c.ok(take).Grant.Fence
	}
	c.ok(standBy(2, 0))
	lots := c.lotsOf(1)
	require.Equal(t, []string{"h/a", "h/b"}, lots[0].Keys)
	require.EqualValues(t, 2, c.ok(rebalanceTo(2, lots[0])).Count)
	require.Equal(t, []uint32{0}, c.ok(rebalanceTo(2, lots[0])).PassedOver)
	require.Len(t, c.lotsOf(1), 1)

	c.ok(release(1, &wire.Release{Key: "h/a", Fence: fences["h/a"], ToPool: true}))
	c.restart()
	c.SetFormat(replica.Format080)
	require.Equal(t, "b:1-2+0 c:2-0+2 ", c.heldBy())
	c.ok(release(1, &wire.Release{Key: "h/b", Fence: fences["h/b"], ToPool: true}))
	require.Equal(t, "b:1-0+0 c:2-0+0 ", c.heldBy())
	require.Equal(t, "c@site c@site", c.read("h/a").Owner+" "+c.read("h/b").Owner)
	require.Equal(t, wire.Episode_REBALANCE, c.history.planned[0].Cause)
	require.Equal(t, []uint32{0}, c.ok(rebalanceTo(1, lots[0])).PassedOver, "a late order has moved a later lease")
}

func TestARebalancedInheritanceUsesCapacityFailsBackAndIsNoFailover(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format080)
	c.take(1, "h/a")
	c.ok(standBy(2, 1))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.ok(standBy(4, 1))
	c.ok(rebalanceTo(4, c.lotsOf(2)...))
	c.ok(release(2, &wire.Release{Key: "h/a", Fence: c.read("h/a").Fence, ToPool: true}))
	c.restart()
	c.SetFormat(replica.Format080)
	require.Equal(t, []int{1, 0}, []int{c.sessions[2].room(), c.sessions[4].room()})
	stream, _ := c.ask(&wire.Query{Kind: &wire.Query_Stream{Stream: &wire.StreamQuery{Session: 4}}})
	require.True(t, stream.Grants[0].Balanced)
	c.TakeInherited()
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: c.read("h/a").Fence, Sequence: 1}))
	require.Zero(t, c.TakeInherited())

	c.ok(standBy(1, 0))
	require.Empty(t, c.lotsOf(4), "a record that is about to fail back would move twice")
	c.planAndRecall(1)
	require.EqualValues(t, 1, c.records.find("h/a").next.to)
}

func TestARebalanceMovesNothingOutOfItsPoolOrPrefixesOrPastAQueue(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format080)
	c.take(1, "h/a")
	lot := c.lotsOf(1)[0]
	stranger, narrow := standBy(2, 5), standBy(4, 5)
	stranger.GetAttach().Controller.Pool, narrow.GetAttach().Controller.Prefixes = "other", []string{"h/b"}
	c.all(stranger, narrow, standBy(6, 5))
	for _, to := range []uint64{1, 2, 4, 99} {
		require.Zero(t, c.ok(rebalanceTo(to, lot)).Count, "session %d", to)
	}
	c.expect(wire.Code_QUEUED, acquire(8, "h/a"))
	require.Empty(t, c.lotsOf(1))
	require.Zero(t, c.ok(rebalanceTo(6, lot)).Count)
}

type failingOver struct{}

func (failingOver) Load() order.Load            { return order.FailingOver }
func (failingOver) May(chore *order.Chore) bool { return chore.May(0, order.FailingOver) }

func TestACellTellsARebalanceOfAFailoverAlsoAfterItIsLoadedAgain(t *testing.T) {
	c := newCell(t)
	c.Chores = failingOver{}
	c.Save()
	require.NoError(t, c.Load(c.memory, c.memory.scan))
	for _, answer := range []*wire.PoolAnswer{c.askPool(), c.askPool(&wire.PoolQuery_Source{Session: 1})} {
		require.True(t, answer.Busy && answer.FailingOver)
	}
}
