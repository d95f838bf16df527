package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestARevokedRecordDoesNotFailBack(t *testing.T) {
	for _, force := range []bool{false, true} {
		c := newCell(t)
		fence := c.take(1, "h/1")
		c.ok(revoke("h/1", force))
		c.do(release(1, &wire.Release{Key: "h/1", Fence: fence, ToPool: true}))
		c.restart()
		c.ok(standBy(1, 0))
		c.command(&wire.Command{Recalls: c.PlanRecalls(10, anyone, anyone)})
		require.Empty(t, c.read("h/1").Owner, force)
	}
}

// giveBack has a session release a record to its pool, if it still holds it.
func (c *testCell) giveBack(session uint64, keys ...string) {
	for _, key := range keys {
		c.do(release(session, &wire.Release{Key: key, Fence: c.read(key).Fence, ToPool: true, OwnerOnly: true}))
	}
}

func TestAForcedRevokeLeavesItsMatesTheirFailback(t *testing.T) {
	c := newCell(t)
	c.all(createBundle(1, "label", "h/a", "h/b"), revoke("h/a", true))
	require.Equal(t, []string{"", "b@site"}, []string{c.records.find("h/a").origin, c.records.find("h/b").origin})
}

func TestARevokeOverrulesAWithdrawnRequest(t *testing.T) {
	for _, early := range [][]string{nil, {"h/a"}} {
		c := newCell(t)
		request := acquire(4, "h/b")
		request.GetAcquire().Recall = true
		c.all(createBundle(1, "label", "h/a", "h/b"), standBy(2, 10), request)
		c.giveBack(1, early...)
		c.all(cancel(4, "h/b", request.Id), revoke("h/b", false))
		c.restart()
		c.giveBack(1, "h/a", "h/b")
		c.command(&wire.Command{Deal: deal(2)})
		require.Equal(t, 2, c.held(2), early)
		require.Empty(t, c.displaced, early)
	}
}

func TestARevokedRecordGoesToAnyOtherHeirFirst(t *testing.T) {
	for _, label := range []string{"", "label"} {
		for _, force := range []bool{false, true} {
			for room, want := range map[uint32]string{0: "c@site", 10: "e@site"} {
				c := newCell(t)
				if label != "" {
					c.do(createBundle(1, label, "h/a", "h/b"))
				} else {
					c.take(1, "h/b")
				}
				c.all(standBy(2, 10), standBy(4, room))
				c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
				c.ok(revoke("h/b", force))
				if label != "" && !force {
					c.giveBack(2, "h/a")
				}
				c.giveBack(2, "h/b")
				c.restart()
				further := deal(2, 4)
				further.Heirs[1].Tier = 1
				c.command(&wire.Command{Deal: further})
				require.Equal(t, want, c.read("h/b").Owner, "label %q, force %v", label, force)
				require.Zero(t, c.records.find("h/b").takenFrom)
			}
		}
	}
}

func TestARecordThatJoinsARevokedBundleIsRevokedWithIt(t *testing.T) {
	c := newCell(t)
	c.all(createBundle(1, "label", "h/a", "h/b"), revoke("h/a", false), createBundle(1, "label", "h/c"))
	c.giveBack(1, "h/a", "h/b", "h/c")
	c.command(&wire.Command{Recalls: c.PlanRecalls(10, anyone, anyone)})
	require.Equal(t, 3, c.Orphans("pool"))
}

func TestARevokedRecordWaitsAWhileForRoomThatAStandbyHasElsewhere(t *testing.T) {
	c := newCell(t)
	c.take(2, "h/1")
	elsewhere := standBy(4, 0)
	elsewhere.GetAttach().TotalCapacity = 1
	c.all(standBy(2, 10), elsewhere, revoke("h/1", true))
	patient := deal(2)
	patient.Patient = true
	c.command(&wire.Command{Deal: patient})
	require.Empty(t, c.read("h/1").Owner)
	c.command(&wire.Command{Deal: deal(2)})
	require.Equal(t, "c@site", c.read("h/1").Owner)
}
