package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestFirstWritesKeepToTheCreditThatTheirPagesName(t *testing.T) {
	const credit, size = 100 << 10, 1 << 10
	c, g := &Caller{now: time.Now()}, &groupState{stream: stream{window: firstWindow}}
	for range 1000 {
		write := &wire.Write{Mutations: []*wire.Mutation{{Sequence: 1, Value: make([]byte, size)}}}
		op := &Operation{Body: &wire.Operation{Kind: &wire.Operation_Write{Write: write}}, submittedAt: c.now, Deadline: c.now.Add(time.Minute)}
		op.weight = Weight(op.Body)
		g.queue.push(op)
	}
	s := &g.stream
	s.firsts.learn(&wire.Reply{FirstCredit: credit}, c.now)
	f := c.fill(g)
	require.InDelta(t, credit, f.firstBytes, 2*size)
	require.Greater(t, len(f.operations), 90, "they count by their bytes")

	s.firsts.inFlight += f.firstBytes
	require.False(t, s.allows(first))
	require.True(t, s.allows(control))
	s.firsts.learn(&wire.Reply{FirstCredit: 10 * credit}, c.now)
	require.False(t, s.allows(first), "only the leader's answer changes it from here on")
	s.firsts.learn(&wire.Reply{FirstCredit: 1, Sequence: 1}, c.now)
	s.land(f)
	require.Len(t, c.fill(g).operations, 1, "the least credit still brings an answer")
	s.firsts.answered(size, &wire.Reply{Sequence: 2})
	require.Greater(t, c.fill(g).firstBytes, credit, "a leader of 0.7.0 names none")
}

func TestTheBudgetForFirstWritesFollowsWhatTheCellCommits(t *testing.T) {
	const room, roundTrip = 32 << 20, 100 * time.Millisecond
	var b FirstBudget
	commit := func(bytes int, took time.Duration) { b.Finish(bytes, b.Take(bytes), took, roundTrip) }
	commit(1<<10, time.Minute)
	require.Equal(t, room, b.Within(room), "a stall with little in flight is no queue")
	commit(room, 4*(roundTrip+firstsQueue))
	require.Equal(t, room/4, b.Within(room))
	commit(room/4, roundTrip)
	require.Equal(t, room/2, b.Within(room))
	commit(room/2, time.Minute)
	require.Equal(t, leastFirstBudget, b.Within(room))
	require.Equal(t, 1<<20, b.Within(1<<20))
	b.Rest()
	require.Equal(t, room, b.Within(room))
}

func TestStreamsShareTheBudgetWhileTheySendFirstWrites(t *testing.T) {
	var in Intake
	for id := range uint64(6) {
		for sequence := range uint64(3) {
			frame := &wire.Request{Id: id, Sequence: sequence + 1, FirstBytes: uint32(id % 2)}
			in.Finish(in.Take(frame, 1, 0), frame.Sequence, false, true)
		}
	}
	require.Equal(t, 3, in.FirstSenders(0))
	require.Equal(t, 3, in.FirstSenders(firstsPeriod))
	require.Equal(t, 1, in.FirstSenders(2*firstsPeriod))
}
