package lease

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

// afterRandomLog calls a check on each of many states of a cell that serves its home. The check may go on with the log.
func afterRandomLog(t *testing.T, check func(*rapid.T, *testCell)) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCell(t)
		c.ids = 1 << 20
		for range 20 {
			for range 10 {
				c.command(drawCommand(t, c))
			}
			if c.homes["h"].serving() {
				check(t, c)
			}
		}
	})
}

func TestAnAcquireIsJudgedAfreshWhateverItsName(t *testing.T) {
	afterRandomLog(t, func(t *rapid.T, c *testCell) {
		// Each run is a session of one token, which names its acquire as all the others did.
		run := acquire(9, rapid.SampledFrom(someKeys).Draw(t, "key"))
		key := run.GetAcquire().Key
		run.GetAcquire().Request, run.GetAcquire().Queue = 1<<40, false
		r := c.records.find(key)
		free := r == nil || r.owner.session == nil && !r.gathering && !awaited(r)
		held := r != nil && r.held()
		result := c.do(run)
		require.True(t, !free || result.Code == wire.Code_OK, "a free record gave %v", result)
		require.True(t, !held || result.Code == wire.Code_HELD, "a held record gave %v", result)
		if result.Code == wire.Code_OK {
			require.EqualValues(t, 1<<40, result.Grant.Acquire)
			require.Equal(t, result.Grant.Fence, c.ok(run).Grant.Fence, "the router's second attempt is no new acquire")
		}
		undo := cancel(9, key, 1<<40)
		undo.GetCancel().Operation = run.Id
		c.ok(undo)
		c.closeFor(9, 0)
		require.NotEqual(t, "j@site", c.read(key).Owner)
	})
}

func TestACancelOfAWaitingAcquireMovesNoOtherPlace(t *testing.T) {
	afterRandomLog(t, func(t *rapid.T, c *testCell) {
		r := c.records.find(rapid.SampledFrom(someKeys).Draw(t, "key"))
		if r == nil || !r.held() || !awaited(r) {
			return
		}
		leaver, owner := rapid.SampledFrom(r.queue).Draw(t, "leaver").claim, r.owner
		// The random log repeats names within a session, which a client does not.
		if slices.ContainsFunc(r.mates(), func(mate *record) bool { return mate.originAcquire() == leaver.acquire }) {
			return
		}
		rest := slices.DeleteFunc(slices.Clone(r.queue), func(w waiter) bool { return w.claim == leaver })
		require.False(t, c.ok(cancel(uint64(leaver.id), r.key, leaver.acquire)).Late)
		require.True(t, slices.Equal(rest, r.queue) && r.owner == owner)
	})
}

func TestADecliningSessionEndsWithNoRecordThatItWasOnlyHanded(t *testing.T) {
	afterRandomLog(t, func(t *rapid.T, c *testCell) {
		c.do(declining(inPool("tools", acquire(8, "h/own"))))
		pools := map[string]string{}
		for _, key := range someKeys {
			if r := c.records.find(key); r != nil && r.held() && r.owner.id != 8 && len(r.mates()) == 1 && !r.awaitedBy(c.sessions[8]) {
				pools[key] = r.pool
				c.ok(release(uint64(r.owner.id), &wire.Release{Key: key, Fence: uint64(r.fence), To: "i"}))
			}
		}
		if rapid.Bool().Draw(t, "closes") {
			c.closeFor(8, 4)
		} else {
			c.command(&wire.Command{Expire: c.expiry(8)})
		}
		for key, pool := range pools {
			if r := c.records.find(key); r.owner.session != nil && r.owner.id == 8 {
				require.Equal(t, pool, r.pool, key)
				require.Zero(t, r.next.to, key)
			}
		}
	})
}

func TestNoLeaseOutsideASessionsPrefixesBeginsOrStaysUnrecalled(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCell(t)
		for range 200 {
			fence, command := Fence(c.saved.Fence), drawCommand(t, c)
			c.command(command)
			for _, r := range c.allRecords() {
				if r.held() && !c.mayHold(r.owner.session, r) {
					require.True(t, r.recalled, "%s is kept outside its owner's prefixes", r.key)
					require.LessOrEqual(t, r.fence, fence, "%s was granted outside its owner's prefixes", r.key)
				}
			}
		}
	})
}

func TestACancelNamesTheFailbackThatItRecalls(t *testing.T) {
	c, unheard := newCell(t), acquire(1, "h/1")
	c.ok(unheard)
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
	c.ok(standBy(1, 0))
	c.planAndRecall(1)
	require.Equal(t, "b@site", c.read("h/1").Owner)
	for range 2 {
		require.Equal(t, c.read("h/1").Fence, c.ok(cancel(1, "h/1", unheard.Id)).ReturnedFence)
		c.restart()
	}
	require.Zero(t, c.ok(cancel(2, "h/1", unheard.Id)).ReturnedFence, "another session was told of it")
}

func TestARequestThatSharesALeaseDoesNotRecallIt(t *testing.T) {
	c, first, second := chainCell(t), acquire(2, "h/1"), request(2, "h/1")
	second.GetAcquire().SharesLease = true
	c.all(first, second)
	next := emptyCell(t)
	c.moveTo(next, 1)
	next.ids = c.ids
	next.letGo(chain...)
	require.False(t, next.ok(cancel(2, "h/1", second.Id)).Late)
	next.chainIsAt("c@site")
	for _, key := range chain {
		require.False(t, next.records.find(key).recalled, key)
	}
}

// Sessions 1 and 2 both get the record and never hear of it. Their cancels come in the other order, and one is repeated.
func TestACancelIsUndoneBehindALaterOne(t *testing.T) {
	for _, undone := range []bool{true, false} {
		c, first, second := newCell(t), acquire(1, "h/1"), acquire(2, "h/1")
		c.ok(first)
		c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
		c.ok(second)
		c.ok(cancel(2, "h/1", second.Id))
		if undone {
			c.ok(cancel(1, "h/1", first.Id))
		} else {
			c.ok(cancel(2, "h/1", second.Id))
		}
		c.ok(standBy(1, 0))
		c.planAndRecall(1)
		require.Equal(t, undone, c.read("h/1").Owner == "", "the record fails back unless its own acquire was cancelled")
	}
}
