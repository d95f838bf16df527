package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// handChainToTools hands the chain to a controller of another pool than its own.
func (c *testCell) handChainToTools() {
	c.ok(inPool("tools", acquire(2, "h/own")))
	c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, To: "c", BundleFences: []uint64{2, 3}}))
}

func (c *testCell) declines(key string) {
	c.ok(release(2, &wire.Release{Key: key, Fence: c.read(key).Fence, ToPool: true, Declined: true}))
}

func TestADeclinedBundleReturnsToThePoolThatItCameFrom(t *testing.T) {
	moved := func(c *testCell) *testCell {
		next := emptyCell(c.t)
		c.moveTo(next, 1)
		return next
	}
	for name, test := range map[string]struct {
		pool  string
		since func(*testCell) *testCell
	}{
		"restarted": {"pool", func(c *testCell) *testCell { c.restart(); return c }},
		"moved":     {"pool", moved},
		"granted again": {"pool", func(c *testCell) *testCell {
			c = moved(c)
			fences := []uint64{c.read("h/1").Fence, c.read("h/2").Fence}
			c.ok(release(2, &wire.Release{Key: "h/3", Fence: c.read("h/3").Fence, BundleFences: fences, ToPool: true, Unseen: true}))
			return c
		}},
		"part written": {"tools", func(c *testCell) *testCell {
			c.ok(write(&wire.Mutation{Key: "h/1", Fence: c.read("h/1").Fence}))
			return c
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			c.handChainToTools()
			c = test.since(c)
			c.declines("h/2")
			c.chainHasOneHeir(test.pool)
		})
	}
}

func TestABundleThatIsPartCancelledAndPartDeclinedStaysInOnePool(t *testing.T) {
	for _, cancelFirst := range []bool{false, true} {
		c, late := chainCell(t), inPool("tools", acquire(2, "h/1"))
		c.expect(wire.Code_QUEUED, late)
		c.handChainToTools()
		if !cancelFirst {
			c.declines("h/2")
		}
		if c.ok(cancel(2, "h/1", late.Id)); cancelFirst {
			c.declines("h/2")
		}
		c.chainHasOneHeir("pool")
	}
}

func TestAHandedBundleThatIsNotDeclinedStaysInItsNewPool(t *testing.T) {
	c := chainCell(t)
	c.handChainToTools()
	c.letGo("h/1")
	c.chainHasOneHeir("tools")
}

func declining(operation *wire.Operation) *wire.Operation {
	operation.GetAcquire().Controller.Declines = true
	return operation
}

func TestABundleReturnsToItsPoolHoweverADecliningSessionLosesIt(t *testing.T) {
	expires := func(c *testCell) *testCell { c.command(&wire.Command{Expire: c.expiry(2)}); return c }
	for name, test := range map[string]struct {
		pool string
		ends func(*testCell) *testCell
	}{
		"expired":   {"pool", expires},
		"restarted": {"pool", func(c *testCell) *testCell { c.restart(); return expires(c) }},
		"moved": {"pool", func(c *testCell) *testCell {
			next := emptyCell(c.t)
			c.moveTo(next, 1)
			return expires(next)
		}},
		"closed beside an heir of its own pool": {"pool", func(c *testCell) *testCell {
			heir := standBy(6, 4)
			heir.GetAttach().Controller.Pool = "tools"
			c.ok(heir)
			c.closeFor(2, 6)
			return c
		}},
		"revoked": {"pool", func(c *testCell) *testCell {
			c.all(revoke("h/1", true), revoke("h/2", true), revoke("h/3", true))
			return c
		}},
		"part written": {"tools", func(c *testCell) *testCell {
			c.ok(write(&wire.Mutation{Key: "h/1", Fence: c.read("h/1").Fence}))
			return expires(c)
		}},
		"kept": {"tools", func(c *testCell) *testCell {
			keep := acquire(2, "h/2")
			keep.GetAcquire().KeepFence = c.read("h/2").Fence
			c.ok(keep)
			return expires(c)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			c.ok(declining(inPool("tools", acquire(2, "h/own"))))
			c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, To: "c", BundleFences: []uint64{2, 3}}))
			c = test.ends(c)
			c.command(&wire.Command{Deal: deal()})
			for _, key := range chain {
				require.Equal(t, test.pool, c.read(key).Pool, key)
			}
			require.Equal(t, "tools", c.read("h/own").Pool)
		})
	}
}

// A known issue. A library of 0.5.0 or earlier declines only in its release, so until then it is like one that wants the record.
func TestARecordThatAnOldClientHasYetToDeclineStillChangesPools(t *testing.T) {
	c := chainCell(t)
	c.handChainToTools()
	c.hears(2)
	c.expires(2)
	c.chainHasOneHeir("tools")
}
