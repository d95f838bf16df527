package transport

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/socket"
)

func TestWhichPathsAreLossy(t *testing.T) {
	start := socket.Progress{Packets: math.MaxUint32 - 10, Lost: math.MaxUint32 - 1}
	w, seen := lossWatch{last: start}, start
	look := func(packets, lost int, delivers bool) bool {
		if delivers {
			seen.Acknowledged = seen.Written
		}
		seen.Written += int64(packets) * 1400
		seen.Packets += uint32(packets)
		seen.Lost += uint32(lost)
		return w.look(seen, time.Time{})
	}
	require.False(t, look(500, 2, true), "two losses are no pattern")
	require.True(t, look(500, 5, true))
	require.False(t, look(100, -5, true), "they were only late")
	require.True(t, look(500, 5, true))
	require.False(t, look(100, 1, false), "the path is full, or carries no TCP")
	require.True(t, look(100, 0, true))
	require.False(t, look(500, 100, true), "heavy loss")
	require.False(t, look(500_000, 0, true), "the losses have ended")
}

func TestABurstTakesSparesOnlyWherePacketsAreLost(t *testing.T) {
	if !HasBBR() {
		t.Skip("without BBR a lossy link carries too little")
	}
	f, network, a, b := farApart(t)
	p := a.peer("b")
	f.pass(a, b, LaneSpare, "by the log's connection")
	require.EqualValues(t, 1, a.connections.Load())
	require.False(t, a.needsSpares(p, leastSpared))

	require.NoError(t, network.SetLoss(0.015))
	require.Eventually(t, func() bool {
		a.Send("b", LaneLog, KindReply, make([]byte, 3000))
		a.Warm("b", LaneLog, leastSpared)
		return a.connections.Load() == 1+spareCount && p.quickest().lane >= LaneSpare
	}, 2*patience, messageInterval)
	var sent, got [][]byte
	for number := range 40 {
		sent = append(sent, numbered(number, 40_000))
		require.True(t, a.Send("b", LaneSpare, KindGroup, sent[number]))
	}
	for range sent {
		got = append(got, f.next(b).payload)
	}
	require.ElementsMatch(t, sent, got)
}
