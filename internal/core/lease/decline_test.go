package lease

import (
	"testing"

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
