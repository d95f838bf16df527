package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// requestInVain has a record recalled by a request that then gives up.
func (c *testCell) requestInVain(key string) {
	asked := request(6, key)
	c.expect(wire.Code_QUEUED, asked)
	c.ok(cancel(6, key, asked.Id))
}

func TestARequestOfAnotherPoolIsRefusedWhileABundleIsBeingReleased(t *testing.T) {
	c := chainCell(t)
	c.expect(wire.Code_QUEUED, request(2, "h/3"))
	c.letGo("h/1")
	require.Equal(t, "b@site", c.expect(wire.Code_HELD, inPool("tools", request(4, "h/1"))).Owner)
	c.letGo("h/2", "h/3")
	c.chainIsAt("c@site")
}

func TestAWaiterOfAnotherPoolDoesNotTakeARequestedBundle(t *testing.T) {
	c := chainCell(t)
	c.all(standBy(4, 3), asHeir(acquire(4, "h/2")))
	for _, key := range chain {
		c.expect(wire.Code_QUEUED, inPool("tools", acquire(6, key)))
	}
	c.expect(wire.Code_QUEUED, request(2, "h/2"))
	c.letGo(chain...)
	c.chainIsAt("e@site")
	c.letGo(chain...)
	c.chainIsAt("c@site")
}

func TestARequestThatGivesUpLetsNoWaiterIn(t *testing.T) {
	for name, keys := range map[string][]string{"single": {"h/single"}, "bundle": chain} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			c.take(1, "h/single")
			for _, key := range keys {
				c.expect(wire.Code_QUEUED, inPool("tools", acquire(2, key)))
			}
			c.requestInVain(keys[0])
			c.letGo(keys...)
			for _, key := range keys {
				require.Equal(t, "b@site", c.read(key).Owner)
				require.Equal(t, []string{"c@site"}, c.read(key).Queue)
			}
		})
	}
}

func TestARecordThatIsReleasedForGoodDoesNotFailBack(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/a")
	c.requestInVain("h/a")
	c.ok(release(1, &wire.Release{Key: "h/a", Fence: fence, ToPool: true, NoReturn: true}))
	c.ok(standBy(4, 1))
	c.command(&wire.Command{Deal: deal(4)})
	require.Equal(t, "e@site", c.read("h/a").Owner)
	require.Empty(t, c.PlanRecalls(10, anyone, anyone))
}

func TestASuccessorGetsWhatWasRecalledForARequestThatGaveUp(t *testing.T) {
	c := chainCell(t)
	c.take(1, "h/single")
	c.requestInVain("h/single")
	c.requestInVain("h/2")
	c.letGo("h/1")
	const namesake = 1 + 26
	c.ok(standBy(namesake, 0))
	c.ok(&wire.Operation{Session: 1, Kind: &wire.Operation_Detach{Detach: &wire.Detach{Attachment: c.sessions[1].Attachment, Successor: namesake}}})
	c.command(&wire.Command{Deal: deal()})
	require.Equal(t, 4, c.sessions[namesake].held)
}

func TestADrainsSuccessorGetsWhatWasRecalledForARequestThatGaveUp(t *testing.T) {
	c := chainCell(t)
	c.requestInVain("h/2")
	c.ok(standBy(2, 0))
	c.ok(&wire.Operation{Session: 1, Kind: &wire.Operation_Drain{Drain: &wire.Drain{Successor: 2, Chosen: true}}})
	for _, key := range chain {
		c.ok(release(1, &wire.Release{Key: key, Fence: c.read(key).Fence, ToPool: true, NoReturn: true}))
	}
	c.chainIsAt("c@site")
}
