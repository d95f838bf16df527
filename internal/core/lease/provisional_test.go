package lease

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// standing is all of a record that a rejected grant must leave as it was.
type standing struct {
	pool, bundle, origin string
	lot                  []string
}

// standings needs the records to have no owners.
func (c *testCell) standings() map[string]standing {
	found := map[string]standing{}
	for key, r := range c.allRecords() {
		require.True(c.t, r.owner.session == nil && !r.gathering, "%s has not been given up", key)
		var lot []string
		for _, mate := range r.unownedLot() {
			lot = append(lot, mate.key)
		}
		found[key] = standing{r.pool, r.bundle, r.origin, lot}
	}
	return found
}

// endAll ends every session, and those that their records then pass to.
func (c *testCell) endAll() {
	for len(c.attached) > 0 {
		c.expires(uint64(c.attached[0].id))
	}
	for len(c.ended) > 0 {
		c.command(&wire.Command{Deal: deal()})
	}
}

// bystander is a controller that never accepts a grant. They differ in their pools and their failback.
func bystander(session uint64) *wire.Controller {
	c := controller(session)
	c.Pool = []string{"tools", "tools", "probes", "", "pool"}[session%5]
	return c
}

// orphansOfTwoPools has two bundles with one label, a single record, and one that is free.
func orphansOfTwoPools(t require.TestingT) (*testCell, []string) {
	c := newCell(t)
	c.all(createBundle(1, "main", "h/1", "h/2"), inPool("radios", createBundle(3, "main", "h/3", "h/4")), createBundle(2, "", "h/5"), createBundle(2, "", "h/6"))
	c.ok(release(2, &wire.Release{Key: "h/6", Fence: c.read("h/6").Fence}))
	c.endAll()
	return c, []string{"h/1", "h/2", "h/3", "h/4", "h/5", "h/6"}
}

// skipIfHanded leaves out the runs in which a lot has returned to its owner after a request. That grant has no acquire to cancel.
func (c *testCell) skipIfHanded(t *rapid.T) {
	for _, r := range c.allRecords() {
		if r.held() && r.owner.acquire == 0 && !r.inherited {
			t.Skip("a record has come unasked")
		}
	}
}

func standByForTools(session uint64) *wire.Operation {
	attach := standBy(session, 10)
	attach.GetAttach().Controller.Pool = "tools"
	return attach
}

// heirWrites has a standby of "tools", which acquires nothing, inherit and write the records that have come there from another pool.
func (c *testCell) heirWrites(first map[string]standing) {
	const heir = 15
	c.ok(standByForTools(heir))
	c.command(&wire.Command{Deal: deal(heir)})
	for _, key := range slices.Sorted(maps.Keys(first)) {
		if r := c.records.find(key); r.held() && r.owner.id == heir && r.pool == "tools" && first[key].pool != "" {
			c.ok(write(&wire.Mutation{Key: key, Fence: uint64(r.fence)}))
		}
	}
}

type bystanderStep struct {
	name, key string
	session   uint64
}

func bystanderSteps(keys []string) *rapid.Generator[bystanderStep] {
	names := []string{"acquire", "label", "request", "cancel", "expire", "deal", "stand by", "hear", "give back", "restart", "move", "heir writes"}
	return rapid.Custom(func(t *rapid.T) bystanderStep {
		return bystanderStep{rapid.SampledFrom(names).Draw(t, "step"), rapid.SampledFrom(keys).Draw(t, "key"), rapid.Uint64Range(10, 14).Draw(t, "session")}
	})
}

// Bystanders acquire, queue, request, inherit and die in any order. All their acquires are cancelled, sooner or later.
func TestAcquiresThatAreAllCancelledLeaveNoTrace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, keys := orphansOfTwoPools(t)
		want := c.standings()
		var open []*wire.Operation
		cancelOne := func(i int) {
			t.Log("cancel", open[i].Id)
			c.ok(cancel(open[i].Session, open[i].GetAcquire().Key, open[i].Id))
			open = slices.Delete(open, i, i+1)
			c.skipIfHanded(t)
		}
		for _, drawn := range rapid.SliceOfN(bystanderSteps(keys), 30, 60).Draw(t, "steps") {
			step, session, key := drawn.name, drawn.session, drawn.key
			switch r := c.records.find(key); {
			case slices.Contains([]string{"acquire", "label", "request"}, step) && len(open) < mostPending:
				asks := acquire(session, key)
				asks.GetAcquire().Controller, asks.GetAcquire().Recall = bystander(session), step == "request"
				if step == "label" {
					asks.GetAcquire().Bundle = fmt.Sprint("of-", session)
				}
				c.do(asks)
				t.Log(step, asks.Id, session, key)
				open = append(open, asks)
			case step == "cancel" && len(open) > 0:
				cancelOne(int(session) % len(open))
			case step == "expire":
				t.Log(step, session)
				c.command(&wire.Command{Expire: c.expiry(session)})
			case step == "deal":
				t.Log(step)
				c.command(&wire.Command{Deal: deal(10, 11, 12)})
			case step == "stand by":
				t.Log(step, session)
				heir := standBy(session, 10)
				heir.GetAttach().Controller = bystander(session)
				c.ok(heir)
			case step == "hear" && c.sessions[SessionID(session)] != nil:
				t.Log(step, session)
				c.hears(session)
			case step == "give back" && r.held():
				t.Log(step, key)
				c.letGo(key)
			case step == "heir writes":
				t.Log(step)
				c.heirWrites(want)
			case step == "restart":
				c.restart()
			case step == "move":
				t.Log(step)
				next := emptyCell(t)
				next.ids = c.ids + 1000
				c.moveTo(next, c.homes["h"].Epoch+1)
				c = next
			}
			c.skipIfHanded(t)
		}
		for len(open) > 0 {
			cancelOne(rapid.IntRange(0, len(open)-1).Draw(t, "cancelled"))
		}
		c.endAll()
		require.Equal(t, want, c.standings())
		for key, r := range c.allRecords() {
			require.False(t, r.hasPending(), "%s keeps a grant: %v", key, r.pending)
		}
	})
}

// Whatever else goes on, a controller that is dead when a lot is handed to it changes nothing of that lot.
func TestAHandoffToADeadControllerLeavesNoTrace(t *testing.T) {
	afterRandomLog(t, func(t *rapid.T, c *testCell) {
		// A handoff would wait for what an earlier attachment of its giver has yet to give up.
		c.command(&wire.Command{Deal: deal()})
		r := c.records.find(rapid.SampledFrom(someKeys).Draw(t, "key"))
		if r == nil || !r.held() || r.pool == "" {
			return
		}
		lot := c.leavingLot(r)
		if slices.ContainsFunc(lot, func(mate *record) bool {
			return awaited(mate) || mate.gathering || mate.rejoins() || mate.pool != r.pool
		}) {
			return
		}
		// It has a lot of its own with that label, which may be recalled.
		own := inPool("dead", acquire(9, "h/own"))
		own.GetAcquire().Bundle = r.bundle
		c.ok(write(&wire.Mutation{Key: "h/own", Fence: c.ok(own).Grant.Fence}))
		if rapid.Bool().Draw(t, "recalled") {
			c.expect(wire.Code_QUEUED, inPool("dead", request(8, "h/own")))
		}
		want, handoff := map[*record]labels{}, &wire.Release{Key: r.key, Fence: uint64(r.fence), To: "j"}
		for _, mate := range lot {
			want[mate], handoff.BundleFences = mate.labels(), append(handoff.BundleFences, uint64(mate.fence))
		}
		c.ok(release(uint64(r.owner.id), handoff))
		require.Equal(t, "dead", r.pool)
		c.command(&wire.Command{Expire: c.expiry(9)})
		for len(c.ended) > 0 {
			c.command(&wire.Command{Deal: deal()})
		}
		for mate, was := range want {
			require.Equal(t, was, mate.labels(), mate.key)
		}
		require.Equal(t, "dead", c.read("h/own").Pool)

		c.expires(8)
		taker := inPool("", acquire(7, "h/own"))
		c.ok(write(&wire.Mutation{Key: "h/own", Fence: c.ok(taker).Grant.Fence, Delete: true}))
	})
}

// The indexes of grants must have what a restart would give them, and no deleted record.
func TestTheIndexesOfGrantsStayInStep(t *testing.T) {
	afterRandomLog(t, func(t *rapid.T, c *testCell) {
		want := newOwedLots()
		for _, r := range c.allRecords() {
			want.add(r)
			if r.owner.session != nil {
				_, listed := r.owner.unheard[r]
				require.Equal(t, r.isUnheard(), listed, r.key)
			}
			require.False(t, r.provisional && r.pending != nil, r.key)
			require.False(t, r.rejoins() && r.owner.session == nil && !r.gathering, "%s has yet to rejoin its lot", r.key)
		}
		requireSameLots(t, want, c.owedLots)
	})
}

func TestALateCancelFindsItsPoolBeneathLaterGrants(t *testing.T) {
	for name, test := range map[string]struct {
		waitersPool, want string
		writes            bool
	}{
		"a waiter of no pool":           {"", "pool", false},
		"one that writes":               {"", "pool", true},
		"a waiter of another pool":      {"probes", "probes", false},
		"one of the failed caller's":    {"tools", "tools", false},
		"one of those that has written": {"tools", "tools", true},
	} {
		t.Run(name, func(t *testing.T) {
			c, failed := newCell(t), inPool("tools", acquire(2, "h/1"))
			c.ok(createBundle(1, "", "h/1"))
			c.expires(1)
			c.all(failed, inPool(test.waitersPool, acquire(4, "h/1")))
			c.expires(2)
			if c.hears(4); test.writes {
				c.ok(write(&wire.Mutation{Key: "h/1", Fence: c.read("h/1").Fence}))
			}
			c.restart()
			c.ok(cancel(2, "h/1", failed.Id))
			require.False(t, c.records.find("h/1").recalled)
			c.expires(4)
			require.Equal(t, test.want, c.read("h/1").Pool)
		})
	}
}

func TestAnHeirsWriteDoesNotAcceptAFailedAcquire(t *testing.T) {
	c, failed := newCell(t), inPool("tools", acquire(2, "h/1"))
	c.ok(createBundle(1, "", "h/1"))
	c.expires(1)
	c.all(failed, standByForTools(4))
	c.command(&wire.Command{Expire: c.expiry(2), Deal: deal(4)})
	c.ok(write(&wire.Mutation{Key: "h/1", Fence: c.read("h/1").Fence, Value: []byte("saved")}))
	c.restart()
	c.ok(cancel(2, "h/1", failed.Id))
	require.True(t, c.records.find("h/1").recalled)
	c.letGo("h/1")
	require.Equal(t, []string{"", "pool", "saved"}, []string{c.read("h/1").Owner, c.read("h/1").Pool, string(c.read("h/1").Value)})
}

func TestMoreLateCancelsThanAListHoldsLeaveNoTrace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, keys := orphansOfTwoPools(t)
		want, key := c.standings(), rapid.SampledFrom(keys).Draw(t, "key")
		var failed []*wire.Operation
		for session := range uint64(rapid.IntRange(mostPending+1, 2*mostPending).Draw(t, "callers")) {
			failed = append(failed, inPool("tools", acquire(10+session, key)))
			c.ok(failed[session])
			c.expires(10 + session)
		}
		for _, asks := range rapid.Permutation(failed).Draw(t, "order") {
			c.ok(cancel(asks.Session, key, asks.Id))
		}
		require.Equal(t, want, c.standings())
	})
}

// The caller's next session has another token, and only its pool or its name to tell by.
func TestACancelRecallsWhatAnotherSessionOwesToItsAcquire(t *testing.T) {
	for name, comes := range map[string]func(*testCell){
		"as an heir": func(c *testCell) {
			c.ok(standBy(4, 1))
			c.command(&wire.Command{Deal: deal(4)})
		},
		"by failback": func(c *testCell) {
			c.ok(standBy(27, 0))
			c.planAndRecall(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, failed := newCell(t), acquire(1, "h/1")
			c.ok(failed)
			c.expires(1)
			comes(c)
			c.ok(cancel(1, "h/1", failed.Id))
			require.True(t, c.records.find("h/1").recalled)
			c.letGo("h/1")
			require.Empty(t, c.read("h/1").Owner+c.read("h/1").Pool+c.records.find("h/1").origin)
		})
	}
}

// The heir's first write was already on its way.
func TestAWriteBehindACancelKeepsTheRecordInItsHeirsPool(t *testing.T) {
	c, failed := newCell(t), acquire(1, "h/1")
	c.ok(failed)
	c.expires(1)
	c.ok(standBy(4, 1))
	c.command(&wire.Command{Deal: deal(4)})
	c.ok(cancel(1, "h/1", failed.Id))
	c.ok(write(&wire.Mutation{Key: "h/1", Fence: c.read("h/1").Fence, Value: []byte("used")}))
	c.letGo("h/1")
	c.command(&wire.Command{Deal: deal(4)})
	require.Equal(t, "pool", c.read("h/1").Pool)
	require.NotEmpty(t, c.read("h/1").Owner)
}

func TestACancelStopsAFailbackThatIsUnderWay(t *testing.T) {
	c, failed := newCell(t), acquire(1, "h/1")
	c.all(failed, standBy(4, 1))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(4)})
	c.ok(write(&wire.Mutation{Key: "h/1", Fence: c.read("h/1").Fence}))
	c.ok(standBy(27, 0))
	c.planAndRecall(1)
	c.ok(cancel(1, "h/1", failed.Id))
	c.letGo("h/1")
	require.Equal(t, []string{"", "pool"}, []string{c.read("h/1").Owner, c.read("h/1").Pool})
}

// This passes while the fault shows, as it does in format 7: see docs/known-issues.md.
func TestAnInheritanceThatJoinsARequestedLotStillLosesItsFailback(t *testing.T) {
	for _, format := range []replica.Format{replica.Format070, replica.Format080} {
		c, withdrawn := newCell(t), request(4, "h/own")
		c.SetFormat(format)
		c.all(createBundle(1, "main", "h/1"), createBundle(2, "main", "h/own"), standBy(2, 1), withdrawn)
		c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
		require.Equal(t, "b@site", c.records.find("h/1").origin)
		c.ok(cancel(4, "h/own", withdrawn.Id))
		c.letGo("h/1", "h/own")
		require.Equal(t, []string{"c@site", ""}, []string{c.read("h/1").Owner, c.records.find("h/1").origin})
	}
}

func TestAFailoverAndAPlainAcquireKeepNoList(t *testing.T) {
	c := newCell(t)
	c.fill(50, 0)
	c.all(acquire(1, "h/unwritten"), createBundle(1, "chain", chain...), standBy(2, 100))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	require.Equal(t, 54, c.held(2))
	require.Empty(t, c.sessions[2].unheard)
	for key, r := range c.allRecords() {
		require.Nil(t, r.pending, key)
	}
}

func TestPushedGrantsOfFormat7AreRejectedAfterTheUpgrade(t *testing.T) {
	for way, push := range pushes {
		for _, moves := range []bool{false, true} {
			c := newCell(t)
			c.SetFormat(replica.Format070)
			c.expect(wire.Code_QUEUED, createBundle(1, "chain", chain...))
			push(c)
			require.True(t, c.records.find("h/1").keepsGrant070(), way)
			if moves {
				next := emptyCell(t)
				c.moveTo(next, 1)
				c = next
			}
			c.SetFormat(replica.Format080)
			c.expires(2)
			c.chainStands("pool", "b@site")
			c.chainHasOneHeir("pool")
		}
	}
}

// A replica that restarts around the upgrade must arrive at the same state as one that does not.
func TestTheUpgradeAdoptsEveryGrantAlike(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steady, restarted := newCell(t), newCell(t)
		upgrade := rapid.IntRange(10, 100).Draw(t, "upgrade")
		for i := range upgrade + 40 {
			format := replica.Format070
			if i >= upgrade {
				format = replica.Format080
			}
			steady.SetFormat(format)
			command := drawCommand(t, steady)
			restarted.restart()
			restarted.SetFormat(format)
			require.Equal(t, steady.command(command), restarted.command(command))
			for key, r := range steady.allRecords() {
				require.False(t, i >= upgrade && r.parked == nil && r.keepsGrant070(), "%s keeps the old form", key)
				require.False(t, i < upgrade && r.pending != nil, "%s has a list before the upgrade", key)
			}
		}
		steady.Save()
		restarted.Save()
		require.Equal(t, steady.memory, restarted.memory)
	})
}

// BenchmarkGrants times what becomes of the largest bundle after a request, and as many acquires of new records, in both formats.
func BenchmarkGrants(b *testing.B) {
	keys := make([]string, limits.BundleRecords)
	for i := range keys {
		keys[i] = fmt.Sprintf("h/%05d", i)
	}
	writeAll := func(c *testCell) {
		for _, key := range keys {
			c.do(write(&wire.Mutation{Key: key, Fence: uint64(c.records.find(key).fence)}))
		}
	}
	requested := func(c *testCell) (id uint64) {
		for some := range slices.Chunk(keys, limits.BatchRecords) {
			c.do(createBundle(1, "large", some...))
		}
		c.expires(1)
		asks := inPool("tools", request(2, keys[0]))
		c.do(asks)
		return asks.Id
	}
	for name, run := range map[string]func(*testCell){
		"written":   func(c *testCell) { requested(c); writeAll(c) },
		"cancelled": func(c *testCell) { c.do(cancel(2, keys[0], requested(c))) },
		"unheard":   func(c *testCell) { requested(c); c.expires(2) },
		"new": func(c *testCell) {
			for _, key := range keys {
				c.do(acquire(1, key))
			}
			writeAll(c)
		},
	} {
		for _, format := range []replica.Format{replica.Format070, replica.Format080} {
			b.Run(fmt.Sprint(name, "/format-", format), func(b *testing.B) {
				for b.Loop() {
					c := newCell(b)
					c.SetFormat(format)
					run(c)
				}
			})
		}
	}
}
