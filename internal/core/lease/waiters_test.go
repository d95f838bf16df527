package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func TestAWaiterForOneRecordDoesNotSplitABundleThatAnotherCanTake(t *testing.T) {
	drain := func(c *testCell, successor uint64) {
		c.ok(drainTo(1, successor, false))
		c.planAndRecall(3)
		c.letGo(chain...)
	}
	for name, move := range map[string]func(*testCell){
		"failover":                  func(c *testCell) { c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(4)}) },
		"close":                     func(c *testCell) { c.closeFor(1, 0) },
		"drain":                     func(c *testCell) { drain(c, 0) },
		"successor":                 func(c *testCell) { drain(c, 4) },
		"request":                   func(c *testCell) { c.do(request(4, "h/1")); c.letGo(chain...) },
		"request behind the waiter": func(c *testCell) { c.do(request(4, "h/2")); c.letGo(chain...) },
		"queued heir":               func(c *testCell) { c.do(asHeir(acquire(4, "h/3"))); c.closeFor(1, 0) },
		"waiter for every record": func(c *testCell) {
			c.all(standBy(4, 0), acquire(4, "h/1"), acquire(4, "h/2"), acquire(4, "h/3"))
			c.closeFor(1, 0)
		},
		"a newcomer before the deal": func(c *testCell) {
			drain(c, 0)
			c.expect(wire.Code_QUEUED, acquire(5, "h/2"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			c.all(acquire(2, "h/2"), standBy(4, 3))
			move(c)
			c.restart()
			c.command(&wire.Command{Deal: deal(4)})
			c.chainIsAt("e@site")
			require.Equal(t, "c@site", c.read("h/2").Queue[0], "the waiter keeps its place")
			c.ok(release(4, &wire.Release{Key: "h/2", Fence: c.read("h/2").Fence}))
			require.Equal(t, []string{"e@site", "c@site", "e@site"}, c.owners(chain...))
		})
	}
}

func TestAWaiterGetsItsRecordAtOnceIfNobodyCanTakeTheBundle(t *testing.T) {
	c := chainCell(t)
	c.all(acquire(2, "h/2"), standBy(4, 2))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(4)})
	require.Equal(t, []string{"e@site", "c@site", "e@site"}, c.owners(chain...))

	t.Log("after a release, the leader is told that a deal is due, with heirs or without")
	c = chainCell(t)
	c.do(acquire(2, "h/2"))
	c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, ToPool: true, BundleFences: []uint64{2, 3}}))
	unsettled, orphans := c.Backlog()
	require.Equal(t, []int{1, 2}, []int{unsettled, orphans})
	c.command(&wire.Command{Deal: deal()})
	require.Equal(t, []string{"", "c@site", ""}, c.owners(chain...))
}

func TestTheQueueComesBeforeTheBundleInARevokeAndInOldLogs(t *testing.T) {
	for _, move := range []func(*testCell){
		func(c *testCell) { c.ok(revoke("h/2", false)); c.letGo(chain...) },
		func(c *testCell) { c.SetFormat(replica.FormatMovedHeirs); c.closeFor(1, 0) },
	} {
		c := chainCell(t)
		c.all(acquire(2, "h/2"), standBy(4, 3))
		move(c)
		c.command(&wire.Command{Deal: deal(4)})
		require.Equal(t, []string{"e@site", "c@site", "e@site"}, c.owners(chain...))
	}
}
