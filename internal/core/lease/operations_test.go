package lease

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestInputPastALimitChangesNothing(t *testing.T) {
	c := newCell(t)
	var many, heavy []*wire.Mutation
	for i := range limits.BatchRecords + 1 {
		key := fmt.Sprintf("h/%d", i)
		many = append(many, &wire.Mutation{Key: key, Fence: c.take(1, key)})
		if i*limits.ValueBytes <= limits.BatchBytes {
			heavy = append(heavy, &wire.Mutation{Key: key, Fence: many[i].Fence, Value: make([]byte, limits.ValueBytes)})
		}
	}
	with := func(change func(*wire.Acquire)) *wire.Operation {
		operation := acquire(2, "h/new")
		change(operation.GetAcquire())
		return operation
	}
	long := strings.Repeat("x", limits.NameBytes+1)
	revision := c.homes["h"].Revision
	for name, operation := range map[string]*wire.Operation{
		"long key":        acquire(2, "h/"+strings.Repeat("x", limits.KeyBytes-1)),
		"key of no home":  acquire(2, "name"),
		"control in key":  acquire(2, "h/\n"),
		"no session":      acquire(0, "h/new"),
		"no controller":   with(func(a *wire.Acquire) { a.Controller = nil }),
		"long name":       with(func(a *wire.Acquire) { a.Controller.Name = long }),
		"long bundle":     with(func(a *wire.Acquire) { a.Bundle = long }),
		"short TTL":       with(func(a *wire.Acquire) { a.Controller.TtlMs = 499 }),
		"long TTL":        with(func(a *wire.Acquire) { a.Controller.TtlMs = 10_001 }),
		"empty write":     write(),
		"large value":     write(&wire.Mutation{Key: "h/0", Fence: many[0].Fence, Value: make([]byte, limits.ValueBytes+1)}),
		"many records":    write(many...),
		"many bytes":      write(heavy...),
		"a record twice":  write(many[0], many[0]),
		"two homes":       write(many[0], &wire.Mutation{Key: "other/0"}),
		"floor near 2^53": raise(uint64(MaxFence)),
		"no kind":         {},
	} {
		require.Equal(t, wire.Code_INVALID, c.do(operation).Code, name)
	}
	require.Equal(t, revision, c.homes["h"].Revision)
	require.Len(t, c.sessions, 1)

	c.ok(write(many[1:]...))
	c.ok(write(heavy[1:]...))
	c.take(1, "h/"+strings.Repeat("x", limits.KeyBytes-2))
}

func TestFurtherPlacesInAQueueKeepNobodyOut(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/busy")
	for range 1 + limits.QueueLength*limits.FurtherPlaces {
		c.expect(wire.Code_QUEUED, acquire(2, "h/busy"))
	}
	c.expect(wire.Code_FULL, acquire(2, "h/busy"))
	for session := range uint64(limits.QueueLength - 1) {
		c.expect(wire.Code_QUEUED, acquire(3+session, "h/busy"))
	}
	c.expect(wire.Code_FULL, acquire(1000, "h/busy"))
}

func TestFullTablesRefuse(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/busy")
	for session := range uint64(limits.QueueLength) {
		c.expect(wire.Code_QUEUED, acquire(2+session, "h/busy"))
	}
	c.expect(wire.Code_FULL, acquire(1000, "h/busy"))

	bundled := func(i int) *wire.Operation {
		operation := acquire(1, fmt.Sprintf("h/%d", i))
		operation.GetAcquire().Bundle = "bundle"
		return operation
	}
	for i := range limits.BundleRecords {
		c.ok(bundled(i))
	}
	c.expect(wire.Code_FULL, bundled(limits.BundleRecords))

	for session := uint64(2000); len(c.sessions) < limits.CellSessions; session++ {
		c.ok(standBy(session, 0))
	}
	c.expect(wire.Code_FULL, standBy(1<<40, 0))
	c.ok(standBy(1, 5))
}

func TestBatchIsAllOrNothing(t *testing.T) {
	c := newCell(t)
	first := &wire.Mutation{Key: "h/1", Fence: c.take(1, "h/1"), Value: []byte("new")}
	second := &wire.Mutation{Key: "h/2", Fence: c.take(1, "h/2"), ExpectedVersion: new(uint64(7))}
	require.Equal(t, []uint64{0, 0}, c.expect(wire.Code_VERSION_MISMATCH, write(first, second)).Versions)
	c.expect(wire.Code_FENCED, write(first, &wire.Mutation{Key: "h/2", Fence: second.Fence + 1}))
	stranger := write(first)
	stranger.Identity = "stranger"
	c.expect(wire.Code_FENCED, stranger)
	require.Zero(t, c.read("h/1").Version)
}

func TestPipelinedWritesApplyInOrder(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/1")
	numbered := func(sequence, after uint64) *wire.Operation {
		return write(&wire.Mutation{Key: "h/1", Fence: fence, Sequence: sequence, After: after, Value: fmt.Append(nil, sequence)})
	}
	second := numbered(2, 1)
	c.expect(wire.Code_EARLY, second)
	c.ok(numbered(1, 0))
	c.ok(second)
	// The third is given up, and must not land behind the fourth.
	c.ok(numbered(4, 0))
	c.expect(wire.Code_UNKNOWN, numbered(3, 2))
	require.Equal(t, "4", string(c.read("h/1").Value))
}

func TestReceiptsHorizon(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/1")
	bare := write(&wire.Mutation{Key: "h/1", Fence: fence})
	numbered := write(&wire.Mutation{Key: "h/1", Fence: fence, Sequence: 1})
	unsent := write(&wire.Mutation{Key: "h/1", Fence: fence, Sequence: 2})
	unsent.Id, unsent.Since = 1<<40, c.last
	c.all(bare, numbered)
	flood := func(blocks int) {
		for range blocks {
			operations := make([]*wire.Operation, receiptsPerBlock)
			for i := range operations {
				operations[i] = raise(0)
			}
			c.all(operations...)
		}
		c.restart()
	}

	flood(maxReceiptBlocks - 1)
	require.Equal(t, []uint64{1}, c.ok(bare).Versions)
	require.Equal(t, []uint64{2}, c.ok(numbered).Versions)

	flood(1)
	require.LessOrEqual(t, len(c.receipts.places), maxReceiptBlocks*receiptsPerBlock)
	c.expect(wire.Code_TOO_OLD, bare)
	c.expect(wire.Code_TOO_OLD, numbered)
	numbered.Since, numbered.Retry = c.last, true
	c.expect(wire.Code_UNKNOWN, numbered)
	require.EqualValues(t, 2, c.read("h/1").Version)
	// Its sequence number shows that this one is new.
	c.ok(unsent)
}

func TestCancelUndoesAnAcquireAtAnyStage(t *testing.T) {
	c := newCell(t)
	granted, queued, late := acquire(1, "h/1"), acquire(2, "h/1"), acquire(3, "h/1")
	late.Id = 1 << 40
	c.all(granted, queued)
	c.ok(cancel(3, "h/1", late.Id))
	c.expect(wire.Code_CANCELLED, late)
	c.ok(cancel(2, "h/1", queued.Id))
	c.ok(cancel(2, "h/1", granted.Id))
	require.Equal(t, "b@site", c.read("h/1").Owner, "another session cancelled it")
	c.ok(cancel(1, "h/1", granted.Id))
	require.Empty(t, c.read("h/1").Owner)
	c.expect(wire.Code_UNKNOWN, granted)
}

func TestExpiryOfAnEarlierRoundDoesNothing(t *testing.T) {
	for name, newRound := range map[string]func(*testCell){
		"keep":       func(c *testCell) { c.command(&wire.Command{Keep: c.expiry(1)}) },
		"keep all":   func(c *testCell) { c.command(&wire.Command{KeepAll: true}) },
		"new voters": func(c *testCell) { c.last++; c.VotersChanged(c.last) },
	} {
		c := newCell(t)
		mutation := &wire.Mutation{Key: "h/1", Fence: c.take(1, "h/1")}
		stale := c.expiry(1)
		newRound(c)
		c.restart()
		c.command(&wire.Command{Expire: stale})
		require.Equal(t, wire.Code_OK, c.do(write(mutation)).Code, name)
		c.command(&wire.Command{Expire: c.expiry(1)})
		require.Equal(t, wire.Code_FENCED, c.do(write(mutation)).Code, name)
	}
}

func TestMoveCarriesLeasesAndTheCounter(t *testing.T) {
	old, target := newCell(t), emptyCell(t)
	old.ok(raise(500))
	var fence uint64
	for i := range 5 {
		key := fmt.Sprintf("h/%d", i)
		fence = old.take(1, key)
		old.ok(write(&wire.Mutation{Key: key, Fence: fence, Value: make([]byte, limits.ValueBytes)}))
	}
	old.expect(wire.Code_QUEUED, acquire(2, "h/0"))
	gone := old.take(1, "h/gone")
	old.ok(write(&wire.Mutation{Key: "h/gone", Fence: gone, Delete: true}))

	require.Equal(t, 3, old.moveTo(target, 1))
	old.expect(wire.Code_WRONG_CELL, write(&wire.Mutation{Key: "h/4", Fence: fence}))
	require.Equal(t, []uint64{2}, target.ok(write(&wire.Mutation{Key: "h/4", Fence: fence})).Versions)
	require.Equal(t, []string{"c@site"}, target.read("h/0").Queue)
	require.Greater(t, target.take(2, "h/gone"), gone)
	target.expect(wire.Code_HELD, moveStep(wire.MoveStep_REFUSE, 1, nil))
}

func TestAttachByHomeNamesTheSurvivingPlaces(t *testing.T) {
	old, target := newCell(t), emptyCell(t)
	kept, lost := acquire(2, "h/1"), acquire(3, "h/1")
	old.all(acquire(1, "h/1"), kept, lost)
	old.moveTo(target, 1)
	target.command(&wire.Command{Expire: target.expiry(3)})
	target.ok(standBy(3, 1))
	for session, waiting := range map[uint64][]uint64{2: {kept.Id}, 3: nil} {
		attach := standBy(session, 0)
		attach.GetAttach().Home = "h"
		require.Equal(t, waiting, target.ok(attach).Waiting)
	}
}

// A caller that hears "moved" reports a refusal if it then gives up.
func TestAttemptFromBeforeAHomeCameBackNeverApplies(t *testing.T) {
	c, other := newCell(t), emptyCell(t)
	straggler := write(&wire.Mutation{Key: "h/1", Fence: c.take(1, "h/1"), Sequence: 1})
	c.moveTo(other, 1)
	require.Equal(t, wire.HomeState_MOVED, c.expect(wire.Code_WRONG_CELL, straggler).Home.Phase)
	other.moveTo(c, 2)
	c.expect(wire.Code_TOO_OLD, straggler)
}

func TestCancelDoesNotCallAForgottenAcquireRefused(t *testing.T) {
	c := newCell(t)
	granted := acquire(1, "h/1")
	c.ok(granted)
	for c.saved.Horizon <= granted.Since {
		c.ok(raise(0))
	}
	c.ok(cancel(1, "h/1", granted.Id))
	c.expect(wire.Code_TOO_OLD, granted)
	granted.Since = c.last
	c.expect(wire.Code_CANCELLED, granted)
}

func TestAWriteThatDependsOnARefusedOneIsRefused(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/a")
	next := func(sequence uint64, depends bool) *wire.Operation {
		return write(&wire.Mutation{Key: "h/a", Fence: fence, Sequence: sequence, After: sequence - 1, Depends: depends})
	}
	c.expect(wire.Code_VERSION_MISMATCH, write(&wire.Mutation{Key: "h/a", Fence: fence, Sequence: 1, ExpectedVersion: new(uint64(7))}))
	c.restart()
	c.expect(wire.Code_CANCELLED, next(2, true))
	moved := emptyCell(t)
	c.moveTo(moved, 1)
	moved.ids = c.ids
	moved.expect(wire.Code_CANCELLED, next(3, true))
	moved.ok(next(4, false))
	moved.ok(next(5, true))
	require.EqualValues(t, 2, moved.read("h/a").Version)
}

func TestARetryIsNeverGivenTheRefusalOfAFirstAttemptThatCameLate(t *testing.T) {
	c := newCell(t)
	c.ok(standBy(2, 0))
	handoff := release(1, &wire.Release{Key: "h/1", Fence: c.take(1, "h/1"), To: "c"})
	handoff.Retry = true
	c.ok(handoff)
	for c.receipts.find(handoff.Id) != nil {
		c.do(raise(1))
	}
	handoff.Retry, handoff.Since = false, c.last
	c.expect(wire.Code_FENCED, handoff)
	handoff.Retry = true
	require.Equal(t, "fenced", c.expect(wire.Code_UNKNOWN, handoff).Detail)
}
