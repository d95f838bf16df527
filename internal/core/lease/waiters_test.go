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
		func(c *testCell) { c.SetFormat(replica.Format040); c.closeFor(1, 0) },
	} {
		c := chainCell(t)
		c.all(acquire(2, "h/2"), standBy(4, 3))
		move(c)
		c.command(&wire.Command{Deal: deal(4)})
		require.Equal(t, []string{"e@site", "c@site", "e@site"}, c.owners(chain...))
	}
}

func TestADrainSetsRoomAsideForABundleWhoseRecordsHaveWaitersOfTheirOwn(t *testing.T) {
	awaitedCell := func() *testCell {
		c := newCell(t)
		c.all(createBundle(1, "a", "h/a1", "h/a2"), createBundle(1, "b", "h/b1", "h/b2"), acquire(2, "h/a1"), acquire(3, "h/a2"), drainTo(1, 0, false))
		return c
	}
	c := awaitedCell()
	c.ok(standBy(4, 2))
	for range 2 {
		c.planAndRecall(8)
		require.True(t, c.records.find("h/a1").recalled)
		require.False(t, c.records.find("h/b1").recalled, "the only room is spoken for")
	}
	stats := &wire.Stats{Pools: []*wire.Stats_Pool{{Name: "pool"}}}
	c.survey(nil, stats)
	require.Len(t, stats.Pools[0].Waiting, 2, "both bundles ask for room")

	t.Log("with no heir for it, the waiters are enough")
	c = awaitedCell()
	c.planAndRecall(8)
	c.letGo("h/a1", "h/a2")
	c.command(&wire.Command{Deal: deal()})
	require.Equal(t, []string{"c@site", "d@site", "b@site"}, c.owners("h/a1", "h/a2", "h/b1"))
}

func TestABundleFailsBackPastAWaiterForOneRecord(t *testing.T) {
	c := chainCell(t)
	c.all(acquire(2, "h/2"), standBy(4, 3))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(4)})
	c.ok(standBy(27, 0))
	c.planAndRecall(3)
	require.True(t, c.records.find("h/2").recalled)
	c.letGo(chain...)
	c.chainIsAt("b@site")
	require.Equal(t, []string{"c@site"}, c.read("h/2").Queue)
}

func TestAwaitedLotsAreDealtInTheOrderOfTheirSize(t *testing.T) {
	singles := []string{"h/a", "h/b"}
	dies := func(c *testCell) { c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(4, 6, 8)}) }
	for name, test := range map[string]struct {
		room   uint32
		leave  func(*testCell)
		owners []string
	}{
		"a failover":                 {3, dies, []string{"e@site", "e@site", "e@site"}},
		"the rest of a split bundle": {2, dies, []string{"e@site", "c@site", "e@site"}},
		"a small awaited lot among orphans": {3, func(c *testCell) {
			c.all(createBundle(1, "pair", "h/0", "h/00"), acquire(2, "h/0"))
			c.ok(release(1, &wire.Release{Key: "h/0", Fence: c.read("h/0").Fence, ToPool: true, BundleFences: []uint64{c.read("h/00").Fence}}))
			c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, ToPool: true, BundleFences: []uint64{2, 3}}))
			c.command(&wire.Command{Deal: deal(4, 6, 8)})
		}, []string{"e@site", "e@site", "e@site"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			c.all(acquire(1, singles[0]), acquire(1, singles[1]), acquire(2, "h/2"), standBy(4, test.room), standBy(6, 1), standBy(8, 1))
			test.leave(c)
			require.Equal(t, test.owners, c.owners(chain...))
			require.NotContains(t, c.owners(singles...), "")
		})
	}
}

func TestAWatchSeesNoUnownedStepInTheFailoverOfAnAwaitedBundle(t *testing.T) {
	for _, room := range []uint32{2, 3} {
		c := chainCell(t)
		c.all(acquire(2, "h/2"), standBy(4, room))
		events := &c.homes["h"].events
		before := events.len()
		c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(4)})
		require.Equal(t, before+len(chain), events.len())
		require.NotContains(t, c.owners(chain...), "")
	}
}

func TestABundleIsSplitOnlyByADealThatNamesEveryHeir(t *testing.T) {
	c := chainCell(t)
	c.all(acquire(2, "h/2"), standBy(4, 2), standBy(6, 3))
	near := deal(4)
	near.Abridged = true
	c.command(&wire.Command{Expire: c.expiry(1), Deal: near})
	require.True(t, c.Contested())
	c.command(&wire.Command{Deal: deal(4, 6)})
	c.chainIsAt("g@site")
}

func TestAnAwaitedBundleThatWasHandedToADeadSessionGoesToItsNamesake(t *testing.T) {
	c := chainCell(t)
	c.ok(standBy(4, 0))
	c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, To: "e", BundleFences: []uint64{2, 3}}))
	c.all(standBy(30, 0), acquire(2, "h/2"))
	expiry := c.expiry(4)
	expiry[0].Namesake = 30
	c.command(&wire.Command{Expire: expiry, Deal: deal()})
	c.chainIsAt("e@site")
}

func TestAContestedBundleMovesWholeWithItsHome(t *testing.T) {
	old, next := chainCell(t), emptyCell(t)
	old.do(acquire(2, "h/2"))
	old.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, ToPool: true, BundleFences: []uint64{2, 3}}))
	next.ok(standBy(4, 3))
	old.moveTo(next, 1)
	next.command(&wire.Command{Deal: deal(4)})
	next.chainIsAt("e@site")
	require.Equal(t, []string{"c@site"}, next.read("h/2").Queue)
}

func TestARequestGoesBeforeTheWaitersOfOtherPools(t *testing.T) {
	for name, test := range map[string]struct {
		format replica.Format
		waited bool
		queue  []string
	}{
		"a new request":             {replica.CurrentFormat, false, []string{"c@site", "f@site", "g@site", "d@site", "e@site"}},
		"an acquire that was there": {replica.CurrentFormat, true, []string{"c@site", "f@site", "g@site", "d@site", "e@site"}},
		"an old log":                {replica.Format040, false, []string{"c@site", "d@site", "e@site", "f@site", "g@site"}},
		"an acquire in an old log":  {replica.Format040, true, []string{"c@site", "d@site", "e@site", "f@site", "g@site"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.SetFormat(test.format)
			c.take(1, "h/a")
			c.all(acquire(2, "h/a"), inPool("another", acquire(3, "h/a")), acquire(4, "h/a"))
			first := request(5, "h/a")
			if test.waited {
				waiting := acquire(5, "h/a")
				c.do(waiting)
				first.GetAcquire().Queue, first.GetAcquire().Recall, first.GetAcquire().RecallFor = false, false, waiting.Id
			}
			c.all(first, request(6, "h/a"))
			c.restart()
			require.Equal(t, test.queue, c.read("h/a").Queue)
			if test.format != replica.CurrentFormat {
				return
			}
			for _, next := range test.queue[:3] {
				require.True(t, c.records.find("h/a").recalled)
				c.letGo("h/a")
				require.Equal(t, next, c.read("h/a").Owner)
			}
			require.False(t, c.records.find("h/a").recalled)
			require.Equal(t, test.queue[3:], c.read("h/a").Queue)
		})
	}
}

func TestARevokeLeavesARequestedBundleWholeThoughAnHeirWaits(t *testing.T) {
	for format, third := range map[replica.Format]string{replica.CurrentFormat: "c@site", replica.Format040: "e@site"} {
		c := chainCell(t)
		c.SetFormat(format)
		c.all(standBy(4, 3), asHeir(acquire(4, "h/3")), request(2, "h/1"))
		c.ok(revoke("h/1", false))
		c.letGo(chain...)
		require.Equal(t, []string{"c@site", "c@site", third}, c.owners(chain...))
	}
}
