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
	b.Observe(time.Second, 0)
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
			inlet := in.Take(frame, 1, 0)
			if in.Finish(inlet, frame.Sequence, false, true); frame.FirstBytes > 0 {
				in.FinishFirsts(inlet, 0)
			}
		}
	}
	require.Equal(t, 3, in.FirstSenders(0))
	require.Equal(t, 3, in.FirstSenders(firstsPeriod))
	require.Equal(t, 1, in.FirstSenders(2*firstsPeriod))
}

func TestStreamsStillShareTheBudgetWhenACommitTakesSeconds(t *testing.T) {
	var in Intake
	var inlets []*Inlet
	for id := range uint64(6) {
		inlets = append(inlets, in.Take(&wire.Request{Id: id, Sequence: 1, FirstBytes: 1}, 1, 0))
	}
	for _, inlet := range inlets {
		in.FinishFirsts(inlet, 4*firstsPeriod)
		require.Equal(t, 6, in.FirstSenders(4*firstsPeriod))
	}
	require.Equal(t, 1, in.FirstSenders(6*firstsPeriod))
}

func TestAPageDoesNotUndoTheCreditThatASlowLeaderHasNamed(t *testing.T) {
	f, now := firsts{}, time.Now()
	f.learn(&wire.Reply{FirstCredit: 100, Sequence: 1}, now)
	f.learn(&wire.Reply{FirstCredit: 1 << 20}, now.Add(5*time.Second))
	require.Equal(t, 100, f.credit)
}

func TestFirstWritesHoldUpTouchesOnlyForSoLong(t *testing.T) {
	const room, roundTrip = 32 << 20, 100 * time.Millisecond
	// Each cell commits so many bytes a second, after a delay that does not depend on them.
	for _, cell := range []struct {
		rate           float64
		delay, longest time.Duration
	}{{1.5e6, roundTrip, 2500 * time.Millisecond}, {50e6, time.Second, 2 * time.Second}, {50e6, 3 * time.Second, 4 * time.Second}} {
		var b FirstBudget
		b.Observe(cell.delay, 0)
		for round := range 10 {
			bytes := b.Within(room)
			took := cell.delay + time.Duration(float64(bytes)/cell.rate*float64(time.Second))
			b.Finish(bytes, b.Take(bytes), took, roundTrip)
			if round > 1 {
				require.Less(t, took, cell.longest, "%+v", cell)
				require.Greater(t, bytes, min(int(cell.rate), usualFirstBudget-1), "%+v", cell)
			}
		}
	}
}
