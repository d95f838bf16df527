package lease

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

var someKeys = []string{"h/1", "h/2", "h/3", "h/4"}

// drawCommand draws a command that is likely to do something to the cell.
func drawCommand(t *rapid.T, c *testCell) *wire.Command {
	session := rapid.SampledFrom([]uint64{1, 2, 3, 27}).Draw(t, "session")
	key, flag := rapid.SampledFrom(someKeys).Draw(t, "key"), rapid.Bool().Draw(t, "flag")
	var fence, acquired uint64
	if r := c.records.find(key); r != nil {
		fence, acquired = uint64(r.fence), r.originAcquire()
	}
	found, _ := c.Session(SessionID(session))
	bundled := acquire(session, key)
	bundled.GetAcquire().Bundle = "bundle"
	sharing := request(session, key)
	sharing.GetAcquire().SharesLease = true
	// Callers count their requests, so names recur.
	name := rapid.Uint64Range(1, 3).Draw(t, "name") + 10*session
	named := acquire(session, key)
	named.GetAcquire().Request = name
	operations := []*wire.Operation{
		sharing, named, cancel(session, key, name), declining(inPool("tools", acquire(4, key))),
		release(session, &wire.Release{Key: key, Fence: fence, To: "e"}),
		acquire(session, key), acquire(session, key), bundled, standBy(session, 2), cancel(session, key, acquired), revoke(key, flag),
		write(&wire.Mutation{Key: key, Fence: fence, Value: fmt.Append(nil, key, c.last), Sequence: c.last}),
		write(&wire.Mutation{Key: key, Fence: fence, Delete: flag}),
		release(session, &wire.Release{Key: key, Fence: fence, ToPool: flag}),
		release(session, &wire.Release{Key: key, Fence: fence, To: "c"}),
		{Session: session, Kind: &wire.Operation_Detach{Detach: &wire.Detach{Attachment: found.Attachment, IfIdle: flag}}},
		{Session: session, Kind: &wire.Operation_Drain{Drain: &wire.Drain{Undo: flag}}},
		request(session, key), createBundle(session, "bundle", "h/3", "h/4"), createBundle(session, "bundle", key), drainTo(session, 27, flag),
		release(session, &wire.Release{Key: key, Fence: fence, To: "b", BundleFences: []uint64{fence - 1, fence + 1}}),
		within(standBy(session, 2), "h/1", "h/3"), asHeir(acquire(session, key)),
		{Session: session, Kind: &wire.Operation_Detach{Detach: &wire.Detach{Attachment: found.Attachment, Successor: 27}}},
		moveStep(wire.MoveStep_FREEZE, c.homes["h"].Epoch+1, nil), moveStep(wire.MoveStep_THAW, c.homes["h"].Epoch, nil),
	}
	commands := []*wire.Command{
		{Expire: c.expiry(4)}, {Expire: c.expiry(session)}, {Keep: c.expiry(session)}, {Deal: deal(1, 2, 3, 27)}, {Deal: deal(session)},
		{Deal: &wire.Deal{Heirs: deal(session).Heirs, Abridged: true}}, {Recalls: c.PlanRecalls(2, anyone, anyone)},
	}
	if c.homes["h"].Phase == wire.HomeState_FROZEN && flag {
		commands, operations = nil, operations[len(operations)-1:]
	}
	for _, operation := range operations {
		operation.Id, operation.Since = 1000+c.last, c.last
		commands = append(commands, &wire.Command{Operations: []*wire.Operation{operation}})
	}
	return commands[rapid.IntRange(0, len(commands)-1).Draw(t, "command")]
}

func TestRestartsAndPreloadsChangeNoAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steady, restarted := newCell(t), newCell(t)
		for range 150 {
			command := drawCommand(t, steady)
			steady.last++
			restarted.last++
			require.Equal(t, steady.Apply(steady.last, wire.Encode(command), true), restarted.Apply(steady.last, wire.Encode(command), true))
			steady.checkIndexes()
			if rapid.Bool().Draw(t, "restart") {
				restarted.restart()
			} else {
				restarted.Save()
				restarted.Preload(SessionID(rapid.IntRange(1, 3).Draw(t, "preloaded")), 2)
			}
			queries := []*wire.Query{{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Controllers: true, Survey: true}}}, {Kind: &wire.Query_List{List: &wire.ListQuery{Values: true}}}}
			steady.Sessions(func(s Session) bool {
				queries = append(queries, &wire.Query{Kind: &wire.Query_Stream{Stream: &wire.StreamQuery{Session: uint64(s.ID), Attachment: s.Attachment}}})
				return true
			})
			for _, query := range queries {
				want, _ := steady.Query(wire.Encode(query))
				got, _ := restarted.Query(wire.Encode(query))
				require.Equal(t, want, got, query)
			}
		}
		steady.Save()
		restarted.Save()
		require.Equal(t, steady.memory, restarted.memory)
	})
}

func TestNoRecordWaitsForNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCell(t)
		for left := 300; left >= 0; left-- {
			// The deal that is due comes at the latest here.
			command := &wire.Command{Deal: deal(1, 2, 3, 27)}
			if left > 0 {
				command = drawCommand(t, c)
			}
			if c.command(command); !c.homes["h"].serving() {
				continue
			}
			for _, r := range c.allRecords() {
				switch {
				case r.gathering:
					awaits := func(mate *record) bool {
						return mate.recalled && mate.owner.session != nil && mate.owner.id == r.lastOwner
					}
					require.True(t, slices.ContainsFunc(r.mates(), awaits), "%s waits for no mate", r.key)
				case r.owner.session == nil:
					unsettled, _ := c.Backlog()
					dealIsDue := (command.Deal == nil || command.Deal.Abridged) && unsettled > 0 && c.contested.Has(r)
					require.True(t, len(r.queue) == 0 || dealIsDue, "%s has a queue and no owner", r.key)
					require.Equal(t, r.pool != "", r.orphan, r.key)
				case r.held() && !r.recalled:
					require.False(t, slices.ContainsFunc(r.queue, func(w waiter) bool { return w.recalls(r) }), "%s is requested", r.key)
				}
			}
		}
	})
}

// busyCell has a little of everything.
func busyCell(t require.TestingT) *testCell {
	c := newCell(t)
	c.fill(3, 2)
	c.ok(write(&wire.Mutation{Key: "h/1", Fence: c.take(2, "h/1"), Value: []byte("v"), Sequence: 1}))
	c.all(acquire(3, "h/1"), standBy(4, 2), acquire(5, "h/2"), revoke("h/2", true), acquire(5, "h/3"))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(4)})
	c.command(&wire.Command{Expire: c.expiry(5)})
	return c
}

// exercise uses every part of a cell, which must not panic, and must leave a state that loads.
func (c *testCell) exercise() {
	c.command(&wire.Command{Recalls: c.PlanRecalls(2, anyone, anyone), Deal: deal(2, 3, 4)})
	c.listed(&wire.ListQuery{Values: true})
	c.ask(&wire.Query{Kind: &wire.Query_Stats{}})
	c.all(moveStep(wire.MoveStep_THAW, 1, nil), acquire(6, "h/1"), acquire(6, "h/new"), moveStep(wire.MoveStep_FREEZE, 1, nil), moveStep(wire.MoveStep_THAW, 1, nil))
	for _, session := range slices.Sorted(maps.Keys(c.sessions)) {
		c.streamed(uint64(session), c.sessions[session].Attachment, 0)
		c.command(&wire.Command{Expire: c.expiry(uint64(session)), Deal: deal(4)})
	}
	c.restart()
}

// A command that panics would stop every replica of its cell, at every start.
func FuzzCommands(f *testing.F) {
	c := busyCell(f)
	page, _ := c.ask(&wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: "h"}}})
	freeze := &wire.Command{Operations: []*wire.Operation{moveStep(wire.MoveStep_FREEZE, 1, nil)}}
	for i, operation := range []*wire.Operation{
		acquire(7, "h/1"), standBy(2, 9), cancel(2, "h/1", 5), revoke("h/1", true), raise(1 << 50),
		write(&wire.Mutation{Key: "h/1", Fence: 4, Sequence: 2, After: 1, Delete: true}),
		release(2, &wire.Release{Key: "h/1", Fence: 4, To: "e"}), moveStep(wire.MoveStep_INSTALL, 2, page.Page),
		moveStep(wire.MoveStep_REFUSE, 2, nil), moveStep(wire.MoveStep_FINISH, 1, nil),
		{Session: 2, Kind: &wire.Operation_Detach{Detach: &wire.Detach{Attachment: 5}}},
		{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Site: "site"}}},
	} {
		operation.Id = uint64(100 + i)
		command := wire.Encode(&wire.Command{Operations: []*wire.Operation{operation}})
		f.Add(command, wire.Encode(&wire.Command{Expire: c.expiry(2), Deal: deal(4), Recalls: []*wire.Recall{{Key: "h/1", Fence: 4}}}))
		f.Add(wire.Encode(freeze), command)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c := busyCell(t)
		for _, command := range [][]byte{first, second} {
			c.last++
			c.Apply(c.last, command, true)
		}
		c.restart()
		c.exercise()
	})
}

func FuzzQueries(f *testing.F) {
	for _, query := range []*wire.Query{
		{Kind: &wire.Query_Get{Get: "h/1"}}, {Kind: &wire.Query_Stats{}},
		{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "h/", Owner: "c", After: "h/0", Limit: 1, Values: true}}},
		{Kind: &wire.Query_Stream{Stream: &wire.StreamQuery{Session: 4, Attachment: 7, After: 1}}},
		{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: "h/", After: 1}}},
		{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: "h", After: "h/1"}}},
	} {
		f.Add(wire.Encode(query))
	}
	c := busyCell(f)
	c.Save()
	before := maps.Clone(c.memory)
	f.Fuzz(func(t *testing.T, query []byte) {
		c.Topic(query)
		answer, _ := c.Query(query)
		require.NoError(t, new(wire.Answer).UnmarshalVT(answer))
		c.Save()
		require.Equal(t, before, c.memory, "a query changed the state")
	})
}

// A damaged state must give an error when it is loaded. What only shows later, such as a missing
// value, may stop the process, but by one of the package's own assertions.
func FuzzSavedState(f *testing.F) {
	c := busyCell(f)
	c.Save()
	for key, value := range c.memory {
		f.Add(key, value)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		damaged := &testCell{State: New(), t: t, memory: maps.Clone(c.memory), last: c.last, ids: c.ids}
		damaged.memory[key] = value
		if damaged.Load(damaged.memory, damaged.memory.scan) == nil {
			defer func() {
				if cause := recover(); cause != nil {
					require.Regexp(t, "^lease: ", cause)
				}
			}()
			damaged.exercise()
		}
	})
}
