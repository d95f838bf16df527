package lease

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

// createAll makes records with values, in a bundle unless the label is empty.
func (c *testCell) createAll(session uint64, label, value string, keys ...string) {
	for _, key := range keys {
		operation := acquire(session, key)
		operation.GetAcquire().Bundle = label
		c.ok(write(&wire.Mutation{Key: key, Fence: c.ok(operation).Grant.Fence, Value: []byte(value)}))
	}
}

// reversal plans to give a record a value, or with none to delete it.
func (c *testCell) reversal(key string, value ...string) *wire.Reversal {
	planned := &wire.Reversal{Key: key}
	if r := c.records.find(key); r != nil {
		planned.Seen = &wire.Reversal_Seen{Version: r.version, Fence: uint64(r.fence), Digest: xxhash.Sum64(c.value(r))}
	}
	for _, wanted := range value {
		planned.Wanted = &wire.Reversal_Wanted{Value: []byte(wanted), Digest: xxhash.Sum64String(wanted)}
	}
	return planned
}

func revertStep(action wire.Revert_Action, unit ...*wire.Reversal) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Revert{Revert: &wire.Revert{Home: "h", Action: action, Units: []*wire.Revert_Unit{{Records: unit}}}}}
}

func (c *testCell) reverts(outcome wire.Reverted_Outcome, action wire.Revert_Action, unit ...*wire.Reversal) {
	require.Equal(c.t, outcome.String(), c.ok(revertStep(action, unit...)).Reverted[0].Outcome.String())
}

// heed releases records as the library does after a recall.
func (c *testCell) heed(keys ...string) {
	for _, key := range keys {
		r := c.records.find(key)
		require.True(c.t, r.recalled, key)
		c.ok(release(uint64(r.owner.id), &wire.Release{Key: key, Fence: uint64(r.fence), ToPool: true}))
	}
}

func TestARevertWaitsForEveryOwnerAndReturnsEachRecordToIt(t *testing.T) {
	c := newCell(t)
	c.createAll(1, "pair", "bad", "h/a", "h/mate")
	c.createAll(2, "", "bad", "h/b", "h/made")
	before, revision := []*wire.Record{c.read("h/a"), c.read("h/mate"), c.read("h/b")}, c.homes["h"].Revision
	unit := []*wire.Reversal{c.reversal("h/a", "good"), c.reversal("h/b", "good"), c.reversal("h/made")}

	c.reverts(wire.Reverted_WAITING, wire.Revert_APPLY, unit...)
	c.heed("h/a", "h/b", "h/made")
	c.restart()
	c.reverts(wire.Reverted_WAITING, wire.Revert_APPLY, unit...)
	c.expect(wire.Code_FENCED, write(&wire.Mutation{Key: "h/b", Fence: before[2].Fence}))
	require.Equal(t, revision, c.homes["h"].Revision)

	c.heed("h/mate")
	c.reverts(wire.Reverted_READY, wire.Revert_BORROW, unit...)
	c.reverts(wire.Reverted_DONE, wire.Revert_APPLY, unit...)
	for i, value := range []string{"good", "bad", "good"} {
		now := c.read(before[i].Key)
		require.Equal(t, []string{value, before[i].Owner, before[i].Bundle}, []string{string(now.Value), now.Owner, now.Bundle})
		require.Greater(t, now.Fence, before[i].Fence)
	}
	require.EqualValues(t, 2, c.read("h/a").Version)
	require.Nil(t, c.records.find("h/made"))
	require.Empty(t, c.history.planned, "the records have not moved")

	changes, _ := c.watch(&wire.WatchQuery{Prefix: "h/", After: revision, Whole: true}, 0)
	require.Equal(t, []bool{false, true, true, false}, []bool{changes.Events[0].Joined, changes.Events[1].Joined, changes.Events[2].Joined, changes.Events[3].Joined})
	revision = c.homes["h"].Revision
	c.reverts(wire.Reverted_DONE, wire.Revert_APPLY, unit...)
	require.Equal(t, revision, c.homes["h"].Revision, "a repeat changes nothing")
}

func TestAUnitWithAChangedRecordIsLeftWholeAndReturned(t *testing.T) {
	c := newCell(t)
	c.createAll(1, "", "bad", "h/a", "h/b")
	unit := []*wire.Reversal{c.reversal("h/a", "good"), c.reversal("h/b", "good")}
	c.reverts(wire.Reverted_WAITING, wire.Revert_BORROW, unit...)
	c.heed("h/a")
	c.ok(write(&wire.Mutation{Key: "h/b", Fence: c.read("h/b").Fence, Value: []byte("last words")}))
	c.reverts(wire.Reverted_CHANGED, wire.Revert_APPLY, unit...)
	c.heed("h/b")
	require.Equal(t, "bad", string(c.read("h/a").Value))
	for _, r := range c.allRecords() {
		require.True(t, r.held() && r.owner.id == 1 && !r.recalled, r.key)
	}
}

func TestARecordThatWasMadeAgainAtTheSameVersionHasChanged(t *testing.T) {
	c := newCell(t)
	c.createAll(1, "", "bad", "h/a")
	planned := c.reversal("h/a", "good")
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: c.read("h/a").Fence, Delete: true}))
	c.createAll(1, "", "new", "h/a")
	c.reverts(wire.Reverted_CHANGED, wire.Revert_APPLY, planned)
}

func TestADeletedRecordRejoinsItsBundleOrItsDeleterOrItsPool(t *testing.T) {
	c := newCell(t)
	c.createAll(1, "pair", "good", "h/mate")
	c.createAll(2, "", "good", "h/other")
	highest := c.saved.Fence
	unit := []*wire.Reversal{c.reversal("h/a", "good"), c.reversal("h/b", "good"), c.reversal("h/c", "good")}
	unit[0].Wanted.Bundle, unit[0].Wanted.Mate, unit[0].Wanted.Owner = "pair", "h/mate", "c@site"
	unit[1].Wanted.Pool, unit[1].Wanted.Owner = "pool", "c@site"
	unit[2].Wanted.Pool, unit[2].Wanted.Owner = "pool", "gone@site"
	c.reverts(wire.Reverted_WAITING, wire.Revert_APPLY, unit...)
	c.heed("h/mate")
	c.reverts(wire.Reverted_DONE, wire.Revert_APPLY, unit...)
	c.restart()
	require.Equal(t, []string{"b@site", "c@site", ""}, []string{c.read("h/a").Owner, c.read("h/b").Owner, c.read("h/c").Owner})
	require.Len(t, c.heldLot(c.records.find("h/a")), 2)
	require.Equal(t, 1, c.Orphans("pool"))
	require.Greater(t, c.read("h/c").Fence, highest)
}

func TestARevertKeepsToAQuota(t *testing.T) {
	c := newCell(t)
	c.createAll(1, "", "bad", "h/a")
	c.command(&wire.Command{Quotas: &wire.Quotas{Version: 1, List: []*wire.Quota{{Prefix: "h/", Records: new(uint64(1))}}}})
	c.reverts(wire.Reverted_NO_ROOM, wire.Revert_APPLY, c.reversal("h/b", "good"))
	require.Nil(t, c.records.find("h/b"))
}

func TestAStepWithAWrongDigestOrAForeignKeyChangesNothing(t *testing.T) {
	c := newCell(t)
	wrong := c.reversal("h/a", "good")
	wrong.Wanted.Digest++
	c.expect(wire.Code_INVALID, revertStep(wire.Revert_APPLY, wrong))
	c.expect(wire.Code_INVALID, revertStep(wire.Revert_APPLY, c.reversal("other/a", "good")))
	c.expect(wire.Code_INVALID, revertStep(wire.Revert_APPLY, c.reversal("h/a", "good"), c.reversal("h/a", "good")))
	require.Zero(t, c.records.len())
}

// Whatever happens between a revert's steps, no record changes under a lease that has not been released, the unit changes
// all or none, and once the loans have ended every record can be written by an owner, with each bundle in one hand.
func TestARevertAmongFailoversMovesAndRestarts(t *testing.T) {
	applied := 0
	rapid.Check(t, func(t *rapid.T) {
		c, epoch, sessions := newCell(t), uint64(0), []uint64{1, 2}
		c.createAll(1, "pair", "bad", "h/a", "h/b", "h/made")
		c.createAll(2, "", "bad", "h/c")
		unit := []*wire.Reversal{c.reversal("h/a", "good"), c.reversal("h/c", "good"), c.reversal("h/made"), c.reversal("h/gone", "good")}
		unit[3].Wanted.Bundle, unit[3].Wanted.Pool, unit[3].Wanted.Mate = "pair", "pool", "h/b"
		released := map[Fence]bool{}
		pick := func() *record {
			records := c.allRecords()
			return records[rapid.SampledFrom(slices.Sorted(maps.Keys(records))).Draw(t, "key")]
		}
		heed := func(r *record) {
			if r.held() && r.recalled && !released[r.fence] {
				released[r.fence] = true
				c.heed(r.key)
			}
		}
		dealAll := func() {
			for _, session := range sessions {
				c.ok(standBy(session, 100))
			}
			c.command(&wire.Command{Deal: deal(sessions...)})
		}
		step := func(t *rapid.T) {
			believed := slices.ContainsFunc([]string{"h/a", "h/c", "h/made"}, func(key string) bool {
				r := c.records.find(key)
				return r != nil && r.held() && !released[r.fence]
			})
			before := c.read("h/a").Version
			c.ok(revertStep(rapid.SampledFrom([]wire.Revert_Action{0, 1, 1, 1, 2, 3}).Draw(t, "action"), unit...))
			if c.read("h/a").Version != before {
				applied++
				require.False(t, believed, "a record has changed behind its owner")
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"step": step, "step again": step,
			"heed": func(*rapid.T) { heed(pick()) },
			"heed all": func(*rapid.T) {
				for _, key := range slices.Sorted(maps.Keys(c.allRecords())) {
					heed(c.records.find(key))
				}
			},
			"die": func(t *rapid.T) {
				i := rapid.IntRange(0, 1).Draw(t, "session")
				c.command(&wire.Command{Expire: c.expiry(sessions[i])})
				sessions[i] = slices.Max(sessions) + 1
			},
			"deal":      func(*rapid.T) { dealAll() },
			"revoke":    func(*rapid.T) { c.ok(revoke(pick().key, false)) },
			"end loans": func(*rapid.T) { c.command(&wire.Command{EndLoans: c.saved.Fence}) },
			"restart":   func(*rapid.T) { c.restart() },
			"move": func(t *rapid.T) {
				target := emptyCell(t)
				epoch++
				c.moveTo(target, epoch)
				c = target
			},
			"": func(t *rapid.T) {
				got := fmt.Sprintf("%s %s %t %t", c.read("h/a").Value, c.read("h/c").Value, c.records.find("h/made") == nil, c.records.find("h/gone") != nil)
				require.Contains(t, []string{"bad bad false false", "good good true true"}, got)
			},
		})
		c.command(&wire.Command{EndLoans: c.saved.Fence})
		for _, key := range slices.Sorted(maps.Keys(c.allRecords())) {
			heed(c.records.find(key))
		}
		dealAll()
		require.Zero(t, c.lent.Len())
		for key, r := range c.allRecords() {
			require.True(t, r.held() && !released[r.fence], key)
			require.Len(t, c.heldLot(r), len(r.mates()), key)
		}
	})
	require.Positive(t, applied)
}

// This is a known issue: see docs/revert.md.
func TestARevertThatStopsBetweenTwoPartsStillReturnsItsUnitHalfUndone(t *testing.T) {
	c := newCell(t)
	c.createAll(1, "large", "bad", "h/a", "h/b")
	first, second := c.reversal("h/a", "good"), c.reversal("h/b", "good")
	c.reverts(wire.Reverted_WAITING, wire.Revert_BORROW, first, second)
	c.heed("h/a", "h/b")
	c.reverts(wire.Reverted_DONE, wire.Revert_APPLY_PART, first)
	c.command(&wire.Command{EndLoans: c.saved.Fence})
	a, b := c.read("h/a"), c.read("h/b")
	require.Equal(t, []string{"b@site", "good", "b@site", "bad"}, []string{a.Owner, string(a.Value), b.Owner, string(b.Value)})
	require.False(t, c.records.find("h/a").recalled)
}
