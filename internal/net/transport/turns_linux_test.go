package transport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLargeRequestsWaitForATurn(t *testing.T) {
	f := newFleet(t)
	a, b, c := f.start("a"), f.start("b"), f.start("c")
	large := strings.Repeat("x", turnBytes)
	f.pass(a, b, LaneRequest, "open")
	require.NoError(t, a.turns.Acquire(t.Context(), allTurns))
	require.True(t, a.Send("b", LaneRequest, KindGroup, []byte(large+" in turn")))
	f.pass(a, c, LaneRequest, "small")
	f.pass(a, b, LaneLog, large)
	f.pass(a, b, LaneBulk, large)
	a.turns.Release(allTurns)
	require.Equal(t, large+" in turn", string(f.next(b).payload))
}

func TestPeersThatStopReadingGiveUpTheirTurns(t *testing.T) {
	f := newFleet(t)
	a, live := f.start("a"), f.start("live")
	stuck, woken := make(chan struct{}), make(chan struct{})
	defer close(woken)
	for i := range 2 * leastTurns {
		name := fmt.Sprint("stuck", i)
		f.start(name).Handle(KindReply, func(string, []byte) { stuck <- struct{}{}; <-woken })
		require.True(t, a.Send(name, LaneRequest, KindReply, nil))
		<-stuck
		require.True(t, a.Send(name, LaneRequest, KindGroup, make([]byte, MaxMessage)))
	}
	f.pass(a, live, LaneRequest, strings.Repeat("x", 1<<20))
	require.EqualValues(t, 1+2*leastTurns, a.connections.Load(), "the turns were freed only by the end of their connections")
}

func TestABatchGoesWithoutATurnThatDoesNotCome(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	require.NoError(t, a.turns.Acquire(t.Context(), allTurns))
	defer a.turns.Release(allTurns)
	f.pass(a, b, LaneRequest, strings.Repeat("x", turnBytes))
}
