package lease

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// lateAcquire has the ID of one that its node sends only later, with a fresh Since.
func (c *testCell) lateAcquire(session, id, date uint64) *wire.Operation {
	operation := acquire(session, "h/late")
	operation.Id, operation.Since, operation.GetAcquire().Date = id, c.last, date
	return operation
}

func (c *testCell) overtake(session, id, date uint64) {
	operation := cancel(session, "h/late", id)
	operation.GetCancel().Date = date
	c.ok(operation)
}

func (c *testCell) forgetReceipts() {
	for from := c.last; c.saved.Horizon <= from; {
		c.ok(raise(0))
	}
}

func inPool(pool string, operation *wire.Operation) *wire.Operation {
	operation.GetAcquire().Controller.Pool = pool
	return operation
}

func TestACancelOutlastsReceiptsExpiryAndMoves(t *testing.T) {
	c, next := newCell(t), emptyCell(t)
	c.take(1, "h/other")
	c.overtake(1, 1<<40, 0)
	c.forgetReceipts()
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.restart()
	c.expect(wire.Code_CANCELLED, c.lateAcquire(1, 1<<40, 0))
	c.moveTo(next, 1)
	require.Zero(t, c.voided.weight)
	next.expect(wire.Code_CANCELLED, next.lateAcquire(1, 1<<40, 0))
	next.ok(next.lateAcquire(1, 1<<41, 0))
}

func TestAFloorStandsForCancelsThatAreNoLongerNamed(t *testing.T) {
	for name, others := range map[string]func(c *testCell, i uint64){
		"of its own":        func(c *testCell, i uint64) { c.overtake(1, 1<<41+i, 6) },
		"of other sessions": func(c *testCell, i uint64) { c.overtake(100+i, 1<<41+i, 6) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.take(1, "h/other")
			c.overtake(1, 1<<40, 5)
			for i := range uint64(maxVoidedWeight + 1) {
				others(c, i)
			}
			c.restart()
			require.LessOrEqual(t, c.voided.weight, maxVoidedWeight)
			require.True(t, c.expect(wire.Code_CANCELLED, c.lateAcquire(1, 1<<40, 5)).AskAgain)
			c.ok(c.lateAcquire(1, 1<<42, 7))
		})
	}
}

func TestACancelPutsBackWhatItsGrantOverwrote(t *testing.T) {
	for name, since := range map[string]func(*testCell){
		"still held": func(*testCell) {},
		"given back": func(c *testCell) { c.letGo("h/a") },
		"expired":    func(c *testCell) { c.command(&wire.Command{Expire: c.expiry(2), Deal: deal()}) },
		"inherited": func(c *testCell) {
			heir := standBy(4, 1)
			heir.GetAttach().Controller.Pool = "tools"
			c.ok(heir)
			c.command(&wire.Command{Expire: c.expiry(2), Deal: deal(4)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, refused := newCell(t), inPool("tools", acquire(2, "h/a"))
			refused.GetAcquire().Bundle = "new"
			c.ok(createBundle(1, "old", "h/a"))
			c.expect(wire.Code_QUEUED, refused)
			c.closeFor(1, 0)
			c.command(&wire.Command{Deal: deal()})
			require.Equal(t, "tools", c.read("h/a").Pool)
			since(c)
			c.restart()
			c.ok(cancel(2, "h/a", refused.Id))
			if r := c.records.find("h/a"); r.recalled {
				c.letGo("h/a")
			} else {
				require.Equal(t, "old", r.bundle)
			}
			require.Equal(t, "b@site", c.records.find("h/a").origin)
			c.ok(standBy(6, 1))
			c.command(&wire.Command{Deal: deal(6)})
			require.Equal(t, 1, c.held(6))
		})
	}
}

func TestACancelLeavesWhatItsLeaseHasWritten(t *testing.T) {
	c, used := newCell(t), acquire(1, "h/a")
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: c.ok(used).Grant.Fence, Value: []byte("saved")}))
	c.ok(cancel(1, "h/a", used.Id))
	require.Equal(t, "saved", string(c.read("h/a").Value))
}

func TestACancelledAcquireOfANewKeyLeavesAnEmptyRecordWithNoOwner(t *testing.T) {
	c, unknown := newCell(t), acquire(1, "h/new")
	c.ok(unknown)
	c.ok(cancel(1, "h/new", unknown.Id))
	left := c.read("h/new")
	require.Empty(t, left.Owner)
	require.Zero(t, left.Version)
}

func TestACancelSaysWhetherItsWaiterMayHaveBeenGranted(t *testing.T) {
	c, first, second := newCell(t), inPool("", acquire(2, "h/a")), acquire(3, "h/a")
	fence := c.ok(createBundle(1, "label", "h/a")).Grant.Fence
	c.all(first, second)
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: fence, Delete: true}))
	require.Empty(t, c.read("h/a").Bundle+c.read("h/a").Pool, "the new record has what the deleted one had")
	require.False(t, c.ok(cancel(3, "h/a", second.Id)).Late)
	require.True(t, c.ok(cancel(2, "h/a", first.Id)).Late)
}

func TestADeleteNamesTheWaitThatItEnds(t *testing.T) {
	c, waiting := newCell(t), request(2, "h/a")
	fence := c.take(1, "h/a")
	attachment := c.expect(wire.Code_QUEUED, waiting).Attachment
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: fence, Delete: true}))
	told, _ := c.streamed(2, attachment, 0)
	require.True(t, told.Grants[0].Deleted)
	require.Equal(t, waiting.Id, told.Grants[0].Acquire)
}

func TestAReleaseAfterAWithdrawnRequestFreesTheRecord(t *testing.T) {
	c, withdrawn := newCell(t), request(2, "h/a")
	fence := c.take(1, "h/a")
	c.expect(wire.Code_QUEUED, withdrawn)
	c.ok(cancel(2, "h/a", withdrawn.Id))
	c.ok(release(1, &wire.Release{Key: "h/a", Fence: fence}))
	require.Empty(t, c.read("h/a").Owner)
}

func TestTheOwnerIsToldThatItIs(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/a")
	require.True(t, c.expect(wire.Code_HELD, request(1, "h/a")).AskAgain)
	require.False(t, c.expect(wire.Code_HELD, inPool("other", request(2, "h/a"))).AskAgain)
}

func TestAWatchSeesABundleGoStraightToItsHeir(t *testing.T) {
	c := chainCell(t)
	c.ok(standBy(2, 3))
	from := c.homes["h"].Revision
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.chainIsAt("c@site")
	require.EqualValues(t, len(chain), c.homes["h"].Revision-from)
}

func TestAHomeThatIsAddedAfterARestoreRepeatsNoRevision(t *testing.T) {
	c := emptyCell(t)
	c.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "h", Floor: 1 << GenerationShift}}})
	c.fill(3, 0)
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: "h/", After: 2}}})
	require.Equal(t, wire.Code_COMPACTED, answer.Code)
}

// chainHasOneHeir lets a standby of each pool inherit, and requires that of the given pool to have the chain.
func (c *testCell) chainHasOneHeir(pool string) {
	c.letGo(slices.DeleteFunc(slices.Clone(chain), func(key string) bool { return !c.records.find(key).recalled })...)
	other := standBy(6, 3)
	other.GetAttach().Controller.Pool = "tools"
	c.all(standBy(4, 3), other)
	c.command(&wire.Command{Deal: deal(4, 6)})
	c.chainIsAt(map[string]string{"pool": "e@site", "tools": "g@site"}[pool])
}

func TestACancelLeavesAHandedBundleInOnePool(t *testing.T) {
	for name, since := range map[string]func(*testCell){
		"still held":      func(*testCell) {},
		"part given back": func(c *testCell) { c.letGo("h/1") },
		"given back":      func(c *testCell) { c.letGo(chain...) },
		"expired":         func(c *testCell) { c.hears(2); c.expires(2) },
	} {
		t.Run(name, func(t *testing.T) {
			c, late := chainCell(t), inPool("tools", acquire(2, "h/1"))
			c.expect(wire.Code_QUEUED, late)
			c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, To: "c", BundleFences: []uint64{2, 3}}))
			since(c)
			c.restart()
			c.ok(cancel(2, "h/1", late.Id))
			c.chainHasOneHeir("tools")
		})
	}
}

func TestACancelOfOneOfSeveralAcquiresLeavesTheirBundleInOnePool(t *testing.T) {
	for pool, since := range map[string]func(*testCell){
		"pool":  func(*testCell) {},
		"tools": func(c *testCell) { c.ok(write(&wire.Mutation{Key: "h/3", Fence: c.read("h/3").Fence})) },
	} {
		t.Run(pool, func(t *testing.T) {
			c, late := chainCell(t), inPool("tools", acquire(2, "h/1"))
			c.all(late, inPool("tools", acquire(2, "h/2")), inPool("tools", acquire(2, "h/3")))
			c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, ToPool: true, BundleFences: []uint64{2, 3}}))
			since(c)
			c.restart()
			c.ok(cancel(2, "h/1", late.Id))
			c.chainHasOneHeir(pool)
		})
	}
}

func TestNoIdentityPushesOutAnothersCancels(t *testing.T) {
	for format, want := range map[replica.Format]wire.Code{replica.Format060: wire.Code_OK, replica.Format070: wire.Code_CANCELLED} {
		c := newCell(t)
		c.SetFormat(format)
		c.overtake(1, 1<<40, 5)
		for i := range uint64(2 * maxVoidedWeight) {
			flood := cancel(100+i, "h/late", 1<<41+i)
			flood.Identity = "controller/greedy"
			c.ok(flood)
		}
		c.expect(want, c.lateAcquire(1, 1<<40, 5))
	}
}

func TestACancelStopsTheCopyOfItsAcquireThatAnotherNodeStillHas(t *testing.T) {
	c := newCell(t)
	late, resent := acquire(1, "h/1"), acquire(1, "h/1")
	late.GetAcquire().Request, resent.GetAcquire().Request = 77, 77
	c.ok(resent)
	undo := cancel(1, "h/1", 77)
	undo.GetCancel().Operation = resent.Id
	c.ok(undo)
	c.restart()
	c.expect(wire.Code_CANCELLED, late)
	require.Empty(t, c.read("h/1").Owner)
}

func TestACancelBetweenAnExpiryAndItsDealLeavesNoFailback(t *testing.T) {
	c, failed := newCell(t), inPool("tools", acquire(1, "h/1"))
	c.ok(failed)
	require.NotEmpty(t, c.records.find("h/1").origin)
	c.expect(wire.Code_QUEUED, acquire(2, "h/1"))
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.ok(cancel(1, "h/1", failed.Id))
	require.Equal(t, "c@site", c.read("h/1").Owner)
	c.expires(2)
	require.Empty(t, c.records.find("h/1").origin)
}
