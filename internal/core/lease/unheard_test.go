package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func (c *testCell) expires(session uint64) {
	c.command(&wire.Command{Expire: c.expiry(session), Deal: deal()})
}

// hears has a session's node say that it has delivered all grants so far.
func (c *testCell) hears(session uint64) {
	known := c.sessions[SessionID(session)]
	c.ok(&wire.Operation{Session: session, Kind: &wire.Operation_Attach{Attach: &wire.Attach{Controller: known.Controller, Heard: known.Newest}}})
}

// pushes has the ways in which the chain of session 1 goes to session 2, of the pool "tools".
var pushes = map[string]func(*testCell){
	"queue": func(c *testCell) {
		for _, key := range chain {
			queued := inPool("tools", acquire(2, key))
			queued.GetAcquire().Bundle = "other"
			c.expect(wire.Code_QUEUED, queued)
		}
		c.expires(1)
	},
	"handoff": (*testCell).handChainToTools,
	"drain": func(c *testCell) {
		c.ok(inPool("tools", acquire(2, "h/own")))
		c.ok(drainTo(1, 2, true))
		c.planAndRecall(10)
		c.letGo(chain...)
	},
}

func (c *testCell) chainStands(pool, origin string) {
	for _, key := range chain {
		require.Equal(c.t, []string{pool, origin}, []string{c.read(key).Pool, c.records.find(key).origin}, key)
	}
}

func TestAGrantThatWasNeverHeardOfLeavesNoTrace(t *testing.T) {
	ends := map[string]func(*testCell) *testCell{
		"expired":   func(c *testCell) *testCell { c.expires(2); return c },
		"restarted": func(c *testCell) *testCell { c.restart(); c.expires(2); return c },
		"closed":    func(c *testCell) *testCell { c.closeFor(2, 0); return c },
		"revoked": func(c *testCell) *testCell {
			c.all(revoke("h/1", true), revoke("h/2", true), revoke("h/3", true))
			return c
		},
		"moved": func(c *testCell) *testCell {
			next := emptyCell(c.t)
			c.moveTo(next, 1)
			next.expires(2)
			return next
		},
	}
	for way, push := range pushes {
		for name, end := range ends {
			t.Run(way+", "+name, func(t *testing.T) {
				c := chainCell(t)
				push(c)
				c.chainIsAt("c@site")
				c = end(c)
				c.chainStands("pool", "b@site")
				require.Equal(t, "chain", c.read("h/2").Bundle)
				c.chainHasOneHeir("pool")
			})
		}
	}
}

func TestAGrantThatWasHeardOfOrUsedIsFinal(t *testing.T) {
	uses := map[string]func(*testCell){
		"heard":        func(c *testCell) { c.hears(2) },
		"part written": func(c *testCell) { c.ok(write(&wire.Mutation{Key: "h/2", Fence: c.read("h/2").Fence})) },
	}
	for way, push := range pushes {
		for name, use := range uses {
			t.Run(way+", "+name, func(t *testing.T) {
				c := chainCell(t)
				push(c)
				use(c)
				c.expires(2)
				c.chainStands("tools", "")
				c.chainHasOneHeir("tools")
			})
		}
	}
}

func TestARecordPassesTwoDeadWaitersUnchanged(t *testing.T) {
	for format, want := range map[replica.Format]string{replica.Format060: "probes", replica.Format070: "pool"} {
		c := newCell(t)
		c.SetFormat(format)
		c.take(1, "h/1")
		c.all(inPool("tools", acquire(2, "h/1")), inPool("probes", acquire(4, "h/1")))
		c.hears(2)
		c.expires(1)
		c.expires(2)
		c.expires(4)
		require.Equal(t, want, c.read("h/1").Pool)
	}
}

func TestAnUnheardBundleStaysInOnePoolThroughACancel(t *testing.T) {
	for _, cancelFirst := range []bool{false, true} {
		c, late := chainCell(t), inPool("tools", acquire(2, "h/1"))
		c.expect(wire.Code_QUEUED, late)
		c.handChainToTools()
		if !cancelFirst {
			c.expires(2)
		}
		if c.ok(cancel(2, "h/1", late.Id)); cancelFirst {
			c.expires(2)
		}
		c.chainHasOneHeir("pool")
	}
}

func TestADeadWaiterAddsNoLabelAndNoFailback(t *testing.T) {
	c, queued := newCell(t), acquire(3, "h/1")
	queued.GetAcquire().Bundle = "other"
	c.take(2, "h/1")
	c.expect(wire.Code_QUEUED, queued)
	c.expires(2)
	c.expires(3)
	require.Empty(t, c.read("h/1").Bundle+c.records.find("h/1").origin)
}

func TestACancelFreesARecordThatAnUnheardGrantPutInAPool(t *testing.T) {
	c, queued := newCell(t), inPool("tools", acquire(4, "h/1"))
	queued.GetAcquire().Bundle = "other"
	c.ok(inPool("", createBundle(2, "chain", "h/1")))
	c.expect(wire.Code_QUEUED, queued)
	c.ok(release(2, &wire.Release{Key: "h/1", Fence: 1, To: "e"}))
	c.expires(4)
	c.ok(cancel(4, "h/1", queued.Id))
	require.Equal(t, []string{"", "chain"}, []string{c.read("h/1").Pool, c.read("h/1").Bundle})
}

func TestADeadWaiterSplitsNoBundleThatHasNoHeir(t *testing.T) {
	for _, pool := range []string{"pool", "tools"} {
		c := newCell(t)
		waits := acquire(2, "h/a")
		waits.GetAcquire().Controller.Pool = pool
		c.all(createBundle(1, "label", "h/a", "h/b"), waits)
		c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
		require.Equal(t, "c@site", c.read("h/a").Owner)
		c.command(&wire.Command{Expire: c.expiry(2)})
		c.restart()
		c.command(&wire.Command{Deal: deal()})
		require.Len(t, c.records.find("h/a").unownedLot(), 2, pool)
	}
}

func TestADeadWaiterUndoesNoRevoke(t *testing.T) {
	c := newCell(t)
	c.take(2, "h/1")
	c.all(standBy(2, 10), standBy(4, 10), acquire(6, "h/1"), revoke("h/1", true))
	c.restart()
	c.command(&wire.Command{Expire: c.expiry(6), Deal: deal(2, 4)})
	require.Equal(t, "e@site", c.read("h/1").Owner)
}

func TestADeadAddresseeKeepsItsOwnBundleOfTheSameLabelInOnePool(t *testing.T) {
	own := []string{"h/a", "h/b"}
	for name, take := range map[string]func(*testCell){
		"acquired": func(c *testCell) { c.expect(wire.Code_QUEUED, inPool("tools", createBundle(2, "chain", own...))) },
		"handed from the same pool": func(c *testCell) {
			c.ok(inPool("tools", acquire(2, "h/own")))
			c.expect(wire.Code_QUEUED, createBundle(3, "chain", own...))
			c.ok(release(3, &wire.Release{Key: "h/a", Fence: c.read("h/a").Fence, To: "c", BundleFences: []uint64{c.read("h/b").Fence}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			take(c)
			c.ok(revoke("h/a", false))
			c.letGo("h/a")
			c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, To: "c", BundleFences: []uint64{2, 3}}))
			c.restart()
			c.expires(2)
			c.chainStands("pool", "b@site")
			require.Equal(t, []string{"tools", "tools"}, []string{c.read("h/a").Pool, c.read("h/b").Pool})
		})
	}
}

func TestADeadAddresseeKeepsAHalfWrittenBundleFromTheSamePoolWhole(t *testing.T) {
	c := chainCell(t)
	c.ok(inPool("tools", acquire(2, "h/own")))
	c.expect(wire.Code_QUEUED, createBundle(3, "chain", "h/a", "h/b"))
	c.ok(release(3, &wire.Release{Key: "h/a", Fence: c.read("h/a").Fence, To: "c", BundleFences: []uint64{c.read("h/b").Fence}}))
	c.ok(write(&wire.Mutation{Key: "h/b", Fence: c.read("h/b").Fence}))
	c.ok(revoke("h/a", false))
	c.letGo("h/a")
	c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, To: "c", BundleFences: []uint64{2, 3}}))
	c.expires(2)
	c.chainStands("pool", "b@site")
	require.Equal(t, []string{"tools", "tools"}, []string{c.read("h/a").Pool, c.read("h/b").Pool})
}
