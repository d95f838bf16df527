package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// chainAtHeir has the chain of session 1, which has failback, with the heir 2.
func chainAtHeir(t *testing.T) *testCell {
	c := chainCell(t)
	c.ok(standBy(2, 10))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.chainIsAt("c@site")
	return c
}

func TestACancelFindsItsLotWithoutTheRecordThatItNames(t *testing.T) {
	for name, since := range map[string]func(*testCell){
		"deleted": func(c *testCell) { c.ok(write(&wire.Mutation{Key: "h/1", Fence: c.read("h/1").Fence, Delete: true})) },
		"released": func(c *testCell) {
			c.ok(release(2, &wire.Release{Key: "h/1", Fence: c.read("h/1").Fence}))
			c.restart()
		},
	} {
		c := chainAtHeir(t)
		creation := c.records.find("h/2").originAcquire()
		since(c)
		c.ok(cancel(1, "h/1", creation))
		c.ok(standBy(27, 0))
		require.Empty(t, c.PlanRecalls(10, anyone, anyone), name)
	}
}

func TestABundleThatItsHeirHasAddedToStillFailsBack(t *testing.T) {
	for name, since := range map[string]func(*testCell){
		"an upgrade": func(c *testCell) {
			c.ok(standBy(28, 10))
			c.closeFor(2, 28)
			c.command(&wire.Command{Deal: deal()})
			c.hears(28)
		},
		"a request that gives up": func(c *testCell) {
			asked := request(4, "h/0")
			c.expect(wire.Code_QUEUED, asked)
			c.ok(cancel(4, "h/0", asked.Id))
			c.letGo("h/0", "h/1", "h/2", "h/3")
			c.hears(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := chainAtHeir(t)
			c.ok(createBundle(2, "chain", "h/0"))
			since(c)
			c.chainIsAt("c@site")
			c.ok(standBy(27, 0))
			require.Len(t, c.PlanRecalls(10, anyone, anyone), 4)
		})
	}
}

func TestANextOwnerIsNotIdle(t *testing.T) {
	for name, naming := range map[string]*wire.Operation{
		"a drain":                   drainTo(1, 2, true),
		"a handoff by another hand": release(0, &wire.Release{Key: "h/1", Fence: 1, To: "c"}),
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			leave := &wire.Detach{Attachment: c.ok(standBy(2, 0)).Attachment, IfIdle: true}
			c.ok(naming)
			c.expect(wire.Code_HELD, &wire.Operation{Session: 2, Kind: &wire.Operation_Detach{Detach: leave}})
		})
	}
}

func TestARecordThatIsReleasedToAWaiterLeavesItsBundle(t *testing.T) {
	c := chainCell(t)
	c.expect(wire.Code_QUEUED, inPool("", acquire(2, "h/1")))
	c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1}))
	require.Equal(t, "c@site", c.read("h/1").Owner)
	require.Empty(t, c.read("h/1").Bundle)
}

func TestACancelAfterTheEndOfItsLeaseLeavesTheBundleInOnePool(t *testing.T) {
	for name, test := range map[string]struct {
		written, inherited bool
		pool               string
	}{
		"unowned":      {pool: "pool"},
		"inherited":    {inherited: true, pool: "pool"},
		"part written": {written: true, pool: "tools"},
	} {
		t.Run(name, func(t *testing.T) {
			c, late := chainCell(t), inPool("tools", acquire(2, "h/1"))
			c.all(late, inPool("tools", acquire(2, "h/2")), inPool("tools", acquire(2, "h/3")))
			c.expires(1)
			c.hears(2)
			if test.written {
				c.ok(write(&wire.Mutation{Key: "h/2", Fence: c.read("h/2").Fence}))
			}
			c.expires(2)
			if test.inherited {
				heir := standBy(8, 3)
				heir.GetAttach().Controller.Pool = "tools"
				c.ok(heir)
				c.command(&wire.Command{Deal: deal(8)})
			}
			c.ok(cancel(2, "h/1", late.Id))
			c.chainHasOneHeir(test.pool)
		})
	}
}

func TestARecordThatAnHeirAddsFailsBackWithItsBundle(t *testing.T) {
	c := chainCell(t)
	c.all(standBy(3, 10), standBy(4, 10))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(3)})
	c.ok(createBundle(3, "chain", "h/4"))
	c.command(&wire.Command{Expire: c.expiry(3), Deal: deal(4)})
	c.ok(standBy(29, 0))
	require.Empty(t, c.PlanRecalls(10, anyone, anyone), "the first heir is back")
	c.ok(standBy(27, 0))
	require.Len(t, c.PlanRecalls(10, anyone, anyone), 4)
}

func TestARecordThatIsHandedIntoARecalledBundleLeavesWithIt(t *testing.T) {
	c := chainCell(t)
	c.expect(wire.Code_QUEUED, request(4, "h/1"))
	c.ok(createBundle(2, "chain", "h/4"))
	c.ok(release(2, &wire.Release{Key: "h/4", Fence: c.read("h/4").Fence, To: "b"}))
	require.True(t, c.records.find("h/4").recalled)
	c.letGo("h/1", "h/2", "h/3", "h/4")
	require.Equal(t, []string{"e@site", "e@site"}, c.owners("h/1", "h/4"))
}
