package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

var chain = []string{"h/1", "h/2", "h/3"}

func createBundle(session uint64, label string, keys ...string) *wire.Operation {
	operation := acquire(session, keys[0])
	operation.GetAcquire().Queue, operation.GetAcquire().Bundle = false, label
	for _, key := range keys {
		operation.GetAcquire().Create = append(operation.GetAcquire().Create, &wire.Mutation{Key: key, Value: []byte(key)})
	}
	return operation
}

func request(session uint64, key string) *wire.Operation {
	operation := acquire(session, key)
	operation.GetAcquire().Existing, operation.GetAcquire().Recall = true, true
	return operation
}

func asHeir(operation *wire.Operation) *wire.Operation {
	operation.GetAcquire().Heir = true
	return operation
}

func drainTo(session, successor uint64, chosen bool) *wire.Operation {
	return &wire.Operation{Session: session, Kind: &wire.Operation_Drain{Drain: &wire.Drain{Successor: successor, Chosen: chosen}}}
}

// within gives the controller of an acquire or attach key prefixes.
func within(operation *wire.Operation, prefixes ...string) *wire.Operation {
	if acquire := operation.GetAcquire(); acquire != nil {
		acquire.Controller.Prefixes = prefixes
	} else {
		operation.GetAttach().Controller.Prefixes = prefixes
	}
	return operation
}

// chainCell has session 1 hold the chain as a bundle.
func chainCell(t *testing.T) *testCell {
	c := newCell(t)
	c.expect(wire.Code_QUEUED, createBundle(1, "chain", chain...))
	return c
}

func (c *testCell) owners(keys ...string) (owners []string) {
	for _, key := range keys {
		owners = append(owners, c.read(key).Owner)
	}
	return owners
}

func (c *testCell) chainIsAt(owner string) {
	require.Equal(c.t, []string{owner, owner, owner}, c.owners(chain...))
}

func (c *testCell) letGo(keys ...string) {
	for _, key := range keys {
		c.ok(release(uint64(c.records.find(key).owner.id), &wire.Release{Key: key, Fence: c.read(key).Fence, ToPool: true}))
	}
}

func (c *testCell) planAndRecall(limit int) {
	c.command(&wire.Command{Recalls: c.PlanRecalls(limit, anyone, anyone)})
}

func (c *testCell) closeFor(session, successor uint64) {
	detach := &wire.Detach{Attachment: c.sessions[SessionID(session)].Attachment, Successor: successor}
	c.ok(&wire.Operation{Session: session, Kind: &wire.Operation_Detach{Detach: detach}})
}

func TestEveryPlannedMoveWaitsForTheWholeBundle(t *testing.T) {
	for name, begin := range map[string]func(*testCell){
		"drain":   func(c *testCell) { c.ok(drainTo(1, 0, false)); c.planAndRecall(1) },
		"revoke":  func(c *testCell) { c.ok(revoke("h/2", false)) },
		"request": func(c *testCell) { c.expect(wire.Code_QUEUED, request(2, "h/2")) },
		"handoff": func(c *testCell) { c.ok(release(1, &wire.Release{Key: "h/1", Fence: c.read("h/1").Fence, To: "c"})) },
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			c.all(standBy(2, 3), standBy(3, 2))
			begin(c)
			for _, key := range chain {
				if c.records.find(key).held() {
					require.True(t, c.records.find(key).recalled)
					require.Zero(t, c.held(2)+c.held(3), "before %s is released", key)
					c.letGo(key)
				}
				// Neither a restart nor a move of the home forgets who is waited for.
				target := emptyCell(t)
				target.last, target.ids = c.last, c.ids
				if c.restart(); key == "h/1" {
					c.moveTo(target, 1)
					c = target
					c.all(standBy(2, 3), standBy(3, 2))
				}
				c.command(&wire.Command{Deal: deal(2, 3)})
			}
			c.chainIsAt("c@site")
		})
	}
}

func TestABundleFailsBackAsOne(t *testing.T) {
	c := chainCell(t)
	c.ok(standBy(2, 3))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.ok(standBy(27, 0))
	c.planAndRecall(1)
	c.letGo("h/3", "h/1")
	require.Zero(t, c.held(27))
	c.letGo("h/2")
	require.Equal(t, 3, c.held(27))
}

func TestAHandoffOfAWholeBundleIsOneStep(t *testing.T) {
	c := chainCell(t)
	c.all(standBy(2, 0), within(standBy(3, 0), "h/1"))
	handoff := func(to string) *wire.Release {
		return &wire.Release{Key: "h/1", Fence: c.read("h/1").Fence, To: to, BundleFences: []uint64{c.read("h/2").Fence, c.read("h/3").Fence}}
	}
	c.expect(wire.Code_NO_TARGET, release(1, handoff("d")))
	c.chainIsAt("b@site")
	c.ok(release(1, handoff("c")))
	c.chainIsAt("c@site")

	c.ok(release(9, handoff("b")))
	require.Equal(t, []string{"", "c@site", "c@site"}, c.owners(chain...), "only the owner can say that it has let go")
}

func TestABundleIsNotKeptWaitingByARecordThatLeftOtherwise(t *testing.T) {
	for name, leave := range map[string]func(*testCell){
		"deleted": func(c *testCell) { c.ok(write(&wire.Mutation{Key: "h/3", Fence: c.read("h/3").Fence, Delete: true})) },
		"revoked": func(c *testCell) { c.ok(revoke("h/3", true)) },
		"expired": func(c *testCell) { c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			c.expect(wire.Code_QUEUED, request(2, "h/1"))
			c.letGo("h/1", "h/2")
			leave(c)
			require.Equal(t, []string{"c@site", "c@site"}, c.owners("h/1", "h/2"))
		})
	}
}

func TestAStreamSaysWhenABundleGoesOn(t *testing.T) {
	c := chainCell(t)
	for _, key := range chain {
		c.ok(write(&wire.Mutation{Key: key, Fence: c.read(key).Fence, Value: make([]byte, grantPageBytes/2)}))
	}
	c.ok(createBundle(1, "other", "h/4"))
	heir := c.ok(standBy(2, 4))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	first, _ := c.streamed(2, heir.Attachment, 0)
	second, _ := c.streamed(2, heir.Attachment, first.Position)
	require.True(t, first.More)
	var follows []bool
	for _, grant := range append(first.Grants, second.Grants...) {
		follows = append(follows, grant.BundleFollows)
	}
	require.Equal(t, []bool{true, true, false, false}, follows)
}

func TestRequests(t *testing.T) {
	c := chainCell(t)
	c.expect(wire.Code_NOT_FOUND, request(2, "h/none"))
	stranger := request(4, "h/1")
	stranger.GetAcquire().Controller.Pool = "other"
	c.expect(wire.Code_HELD, stranger)
	require.False(t, c.records.find("h/1").recalled)

	t.Log("a request that is withdrawn leaves the bundle where it was")
	withdrawn := request(2, "h/1")
	c.expect(wire.Code_QUEUED, withdrawn)
	c.ok(cancel(2, "h/1", withdrawn.Id))
	c.letGo(chain...)
	c.chainIsAt("b@site")

	t.Log("two requests for different records each get all, in turn")
	c.all(request(2, "h/1"), request(3, "h/3"))
	c.letGo(chain...)
	c.chainIsAt("c@site")
	require.True(t, c.records.find("h/2").recalled)
	c.letGo(chain...)
	c.chainIsAt("d@site")

	t.Log("a bundle whose owner has died is granted whole, and withdrawn whole")
	c.command(&wire.Command{Expire: c.expiry(3)})
	late := request(2, "h/2")
	c.expect(wire.Code_QUEUED, late)
	c.chainIsAt("c@site")
	c.ok(cancel(2, "h/2", late.Id))
	require.Equal(t, 3, c.Orphans("pool"))
}

func TestAQueuedHeirGetsTheWholeBundle(t *testing.T) {
	queue := func(c *testCell) { c.expect(wire.Code_QUEUED, asHeir(acquire(2, "h/2"))); c.restart() }
	expire := func(c *testCell) { c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()}) }
	for name, move := range map[string]func(*testCell){
		"failover":           func(c *testCell) { queue(c); expire(c) },
		"after the failover": func(c *testCell) { expire(c); queue(c) },
		"with a rival":       func(c *testCell) { c.all(asHeir(acquire(3, "h/3"))); queue(c); expire(c) },
		"after a move": func(c *testCell) {
			queue(c)
			target := emptyCell(c.t)
			c.moveTo(target, 1)
			*c = *target
			c.ok(standBy(4, 3))
			expire(c)
		},
		"after a move that is called off": func(c *testCell) {
			queue(c)
			c.all(moveStep(wire.MoveStep_FREEZE, 1, nil), moveStep(wire.MoveStep_THAW, 1, nil))
			expire(c)
		},
		"recall":            func(c *testCell) { queue(c); c.ok(revoke("h/1", false)); c.letGo(chain...) },
		"during the recall": func(c *testCell) { c.ok(revoke("h/1", false)); c.letGo("h/2"); queue(c); c.letGo("h/1", "h/3") },
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			c.ok(standBy(4, 3))
			move(c)
			c.command(&wire.Command{Deal: deal(4)})
			c.chainIsAt("c@site")
		})
	}
}

func TestALotThatIsGivenBackPiecemealStaysWhole(t *testing.T) {
	for name, giveBack := range map[string]func(*testCell, *wire.Operation){
		"released":  func(c *testCell, _ *wire.Operation) { c.letGo("h/2") },
		"cancelled": func(c *testCell, queued *wire.Operation) { c.ok(cancel(2, "h/2", queued.Id)) },
	} {
		t.Run(name, func(t *testing.T) {
			c, queued := chainCell(t), acquire(2, "h/2")
			c.all(queued, standBy(3, 3), standBy(4, 3))
			c.ok(release(1, &wire.Release{Key: "h/1", Fence: 1, To: "c", BundleFences: []uint64{2, 3}}))
			c.restart()
			giveBack(c, queued)
			for _, key := range []string{"h/1", "h/3"} {
				c.command(&wire.Command{Deal: deal(3)})
				c.letGo(key)
			}
			c.command(&wire.Command{Deal: deal(4)})
			c.chainIsAt("e@site")
		})
	}
}

func TestTenantsWithTheSameNamesDoNotBlockEachOther(t *testing.T) {
	c := newCell(t)
	for i := range limits.BundleRecords {
		c.ok(within(createBundle(3, "shared", fmt.Sprint("h/other/", i)), "h/other/"))
	}
	c.expect(wire.Code_FULL, within(createBundle(3, "shared", "h/other/more"), "h/other/"))
	c.expect(wire.Code_QUEUED, within(createBundle(1, "shared", "h/own/1", "h/own/2"), "h/own/"))
	c.all(within(standBy(4, 100), "h/other/"), drainTo(1, 0, false))
	require.Empty(t, c.PlanRecalls(10, anyone, anyone), "the only room is the other tenant's")

	c.ok(within(standBy(2, 2), "h/own/"))
	c.command(&wire.Command{Expire: c.expiry(3), Deal: deal(2, 4)})
	require.Len(t, c.PlanRecalls(10, anyone, anyone), 2, "the orphans are the other tenant's")
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2, 4)})
	require.Equal(t, 2, c.held(2))
}

func TestBundlesThatFitNowhereBlockNoOtherOrphan(t *testing.T) {
	c := newCell(t)
	c.fill(DealRecords+100, 100)
	c.take(1, "h/last")
	c.ok(standBy(2, 10))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.command(&wire.Command{Deal: deal(2)})
	require.Equal(t, "c@site", c.read("h/last").Owner)
}

func TestASuccessorComesBeforeThePool(t *testing.T) {
	// Session 27 has session 1's name.
	for name, test := range map[string]struct {
		successor, capacity uint64
		chosen              bool
		gets                int
	}{
		"of the same name": {successor: 27, gets: 4}, "chosen": {successor: 3, chosen: true, gets: 4},
		"an heir with room": {successor: 3, capacity: 4, gets: 4}, "an heir with too little": {successor: 3, capacity: 2, gets: 1},
	} {
		for _, closes := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", closing ", closes), func(t *testing.T) {
				c := chainCell(t)
				c.take(1, "h/4")
				c.all(standBy(2, 100), standBy(test.successor, uint32(test.capacity)))
				if !closes || test.chosen {
					c.ok(drainTo(1, test.successor, test.chosen))
				}
				if closes {
					c.closeFor(1, test.successor)
					c.restart()
					c.command(&wire.Command{Deal: deal(2)})
				} else {
					c.restart()
					c.obey(1, 2)
				}
				require.Equal(t, []int{test.gets, 4 - test.gets}, []int{c.held(test.successor), c.held(2)})
			})
		}
	}
}

func TestAnUpgradedHeirStillGivesRecordsBack(t *testing.T) {
	c := chainCell(t)
	c.all(standBy(2, 3), standBy(28, 0))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.closeFor(2, 28)
	c.command(&wire.Command{Deal: deal()})
	require.Equal(t, 3, c.held(28))
	c.ok(standBy(27, 0))
	c.obey(28, 10)
	require.Equal(t, 3, c.held(27))
}

func TestALeavingSessionHearsOfHomesThatHaveSetOut(t *testing.T) {
	c := chainCell(t)
	c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	require.Equal(t, []string{"h"}, c.ok(drainTo(1, 0, false)).Moving)
	require.EqualValues(t, 3, c.ok(&wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Controller: "b"}}}).Count)
	informed := drainTo(1, 0, false)
	informed.GetDrain().Delivered = c.sessions[1].Newest
	require.Empty(t, c.ok(informed).Moving)
	detach := &wire.Operation_Detach{Detach: &wire.Detach{Attachment: c.sessions[1].Attachment}}
	require.Equal(t, []string{"h"}, c.ok(&wire.Operation{Session: 1, Kind: detach}).Moving)
}

func TestARecordThatJoinsARecalledBundleLeavesWithIt(t *testing.T) {
	joins := acquire(1, "h/new")
	joins.GetAcquire().Bundle = "chain"
	for _, operation := range []*wire.Operation{createBundle(1, "chain", "h/new"), joins} {
		c := chainCell(t)
		c.expect(wire.Code_QUEUED, request(2, chain[0]))
		require.True(t, c.ok(operation).Grant.Recalled)
		c.letGo(chain...)
		c.chainIsAt("")
		c.letGo("h/new")
		c.chainIsAt("c@site")
		require.Equal(t, "c@site", c.read("h/new").Owner)
	}
}

func TestALotThatAnswersTwoCancelledRequestsStaysWhole(t *testing.T) {
	c, first, second := chainCell(t), request(2, "h/1"), request(2, "h/3")
	c.all(first, second)
	c.letGo(chain...)
	c.chainIsAt("c@site")
	c.ok(cancel(2, "h/1", first.Id))
	c.restart()
	c.ok(cancel(2, "h/3", second.Id))
	c.expect(wire.Code_QUEUED, request(4, "h/2"))
	c.chainIsAt("e@site")
}
