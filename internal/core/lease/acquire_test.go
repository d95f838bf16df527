package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestCreationIsAllOrNothing(t *testing.T) {
	c := newCell(t)
	grant := c.ok(createBundle(1, "", "h/2")).Grant
	require.Equal(t, "h/2", string(grant.Value))
	require.EqualValues(t, 1, grant.Version)
	c.expect(wire.Code_EXISTS, createBundle(2, "chain", chain...))
	c.expect(wire.Code_INVALID, createBundle(2, "", "h/1", "h/3"))
	c.expect(wire.Code_INVALID, createBundle(2, "chain", "h/1", "h/1"))
	c.expect(wire.Code_INVALID, createBundle(2, "chain", "h/1", "other/1"))
	require.Len(t, c.allRecords(), 1)

	c.expect(wire.Code_QUEUED, createBundle(2, "chain", "h/1", "h/3"))
	c.restart()
	require.Equal(t, "h/3", string(c.read("h/3").Value))
}

func TestAnAcquireOfAnExistingRecordNeverMakesOne(t *testing.T) {
	c := newCell(t)
	existing := func() *wire.Operation {
		operation := acquire(2, "h/a")
		operation.GetAcquire().Existing = true
		return operation
	}
	c.expect(wire.Code_NOT_FOUND, existing())
	fence := c.take(1, "h/a")
	queued := c.expect(wire.Code_QUEUED, existing())
	c.restart()
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: fence, Delete: true}))
	require.Empty(t, c.allRecords())
	told, _ := c.streamed(2, queued.Attachment, 0)
	require.Equal(t, wire.Grant_REVOKED, told.Grants[0].Kind)
}

func TestAQueuedAcquireKeepsItsLabel(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/a")
	labelled := acquire(2, "h/a")
	labelled.GetAcquire().Bundle = "label"
	c.expect(wire.Code_QUEUED, labelled)
	c.restart()
	c.letGo("h/a")
	require.Equal(t, "label", c.read("h/a").Bundle)
}

// Session 1 asks for failback, and stands by. Its acquire applies, but its caller hears "unknown".
func TestACancelledAcquireNeverComesBackToItsCaller(t *testing.T) {
	expire := func(c *testCell, heirs ...uint64) {
		c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(heirs...)})
	}
	for name, before := range map[string]func(*testCell){
		"still held":     func(*testCell) {},
		"given back":     func(c *testCell) { c.letGo("h/a") },
		"just expired":   func(c *testCell) { c.command(&wire.Command{Expire: c.expiry(1)}) },
		"orphaned":       func(c *testCell) { expire(c) },
		"inherited":      func(c *testCell) { expire(c, 2) },
		"failing back":   func(c *testCell) { expire(c, 2); c.ok(standBy(1, 0)); c.planAndRecall(1) },
		"failed back":    func(c *testCell) { expire(c, 2); c.ok(standBy(1, 0)); c.obey(2, 1) },
		"self-inherited": func(c *testCell) { expire(c); c.ok(standBy(1, 1)); c.command(&wire.Command{Deal: deal(1)}) },
	} {
		t.Run(name, func(t *testing.T) {
			c, unknown := newCell(t), acquire(1, "h/a")
			c.all(unknown, standBy(2, 1))
			before(c)
			c.restart()
			c.ok(cancel(1, "h/a", unknown.Id))
			inherited := c.held(2) == 1
			c.ok(standBy(1, 1))
			c.planAndRecall(1)
			if c.records.find("h/a").recalled {
				c.letGo("h/a")
			}
			if c.command(&wire.Command{Deal: deal(2)}); !inherited {
				c.command(&wire.Command{Deal: deal(1)})
				require.Empty(t, c.read("h/a").Pool, "the record was free")
			}
			require.Zero(t, c.held(1))
		})
	}
}

func TestACancelledAcquireLeavesAnOrphanToItsPool(t *testing.T) {
	c, unknown := newCell(t), acquire(3, "h/a")
	c.take(1, "h/a")
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.all(unknown, standBy(2, 1))
	c.ok(cancel(3, "h/a", unknown.Id))
	c.command(&wire.Command{Deal: deal(2)})
	require.Equal(t, 1, c.held(2))
}

func TestOnlyTheOwnersSessionWritesWithASequence(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/a")
	for _, deletes := range []bool{false, true} {
		foreign := write(&wire.Mutation{Key: "h/a", Fence: fence, Sequence: 100, Delete: deletes})
		foreign.Session = 2
		c.expect(wire.Code_INVALID, foreign)
	}
	own := write(&wire.Mutation{Key: "h/a", Fence: fence, Sequence: 1})
	own.Session = 1
	c.ok(own)
}

func afterRenewal(renewal uint64, operation *wire.Operation) *wire.Operation {
	operation.Renewal = renewal
	return operation
}

func TestANarrowedSessionGivesUpWhatLiesOutside(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/secret/queued")
	c.take(1, "h/secret/inherited")
	c.all(within(acquire(2, "h/secret/held"), "h/"), within(acquire(2, "h/open/held"), "h/"), within(acquire(2, "h/secret/queued"), "h/"))
	c.ok(afterRenewal(5, within(standBy(2, 10), "*/open/")))
	c.restart()
	c.do(afterRenewal(4, within(standBy(2, 10), "h/")))
	require.True(t, c.records.find("h/secret/held").recalled)
	require.False(t, c.records.find("h/open/held").recalled)
	c.letGo("h/secret/held")
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	require.Equal(t, 1, c.held(2))
}

func TestANodeThatWasLeftTakesNoCapacityAway(t *testing.T) {
	c := newCell(t)
	attachment := c.ok(afterRenewal(5, standBy(2, 10))).Attachment
	c.restart()
	c.expect(wire.Code_CANCELLED, afterRenewal(4, standBy(2, 0)))
	idle := &wire.Operation_Detach{Detach: &wire.Detach{Attachment: attachment, IfIdle: true}}
	c.expect(wire.Code_CANCELLED, &wire.Operation{Session: 2, Renewal: 4, Kind: idle})
	session, _ := c.Session(2)
	require.Equal(t, 10, session.Room)
}

func TestAnHeirThatKeepsALeaseEndsItsBundlesFailback(t *testing.T) {
	c := newCell(t)
	c.all(createBundle(1, "label", "h/a", "h/b"), standBy(2, 10))
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.command(&wire.Command{Deal: deal(2)})
	keep := func(session uint64) *wire.Operation {
		operation := acquire(session, "h/a")
		operation.GetAcquire().KeepFence = c.read("h/a").Fence
		return operation
	}
	c.expect(wire.Code_FENCED, keep(3))
	c.restart()
	require.NotEmpty(t, c.displaced)
	c.ok(keep(2))
	c.restart()
	require.Empty(t, c.displaced)
	require.Equal(t, 10, c.sessions[2].room(), "the bundle counts as acquired")
}

func TestAWaitingAcquireBecomesARequestInItsOwnPlace(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/a")
	first, second := acquire(2, "h/a"), inPool("another", acquire(3, "h/a"))
	first.GetAcquire().Bundle = "label"
	c.all(first, second)
	recallFor := func(session uint64, waiting *wire.Operation) *wire.Operation {
		operation := acquire(session, "h/a")
		operation.GetAcquire().Queue, operation.GetAcquire().RecallFor = false, waiting.Id
		return operation
	}
	c.expect(wire.Code_NOT_FOUND, recallFor(3, first))
	c.expect(wire.Code_NOT_FOUND, recallFor(9, first))
	c.expect(wire.Code_HELD, recallFor(3, second))
	require.False(t, c.records.find("h/a").recalled)

	c.ok(recallFor(2, first))
	c.restart()
	require.True(t, c.records.find("h/a").recalled)
	c.letGo("h/a")
	require.Equal(t, SessionID(2), c.records.find("h/a").owner.id)
	require.Equal(t, "label", c.records.find("h/a").bundle)
	c.expect(wire.Code_NOT_FOUND, recallFor(2, first))
	require.Len(t, c.records.find("h/a").queue, 1)
}
