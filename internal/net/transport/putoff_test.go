package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALaneThatIsPutOffConnectsLaterAndLosesNothing(t *testing.T) {
	var allowed atomic.Bool
	f := newFleet(t)
	a := f.startWith("a", func(options Options) (*Transport, error) {
		options.Swamped = func() bool { return !allowed.Load() }
		return Listen(options)
	})
	b := f.start("b")
	require.True(t, a.Send("b", LaneSearch, KindGroup, []byte("search")))
	require.True(t, a.Send("b", LaneLog, KindGroup, []byte("log")))
	require.Equal(t, "log", string(f.next(b).payload))
	require.EqualValues(t, 1, a.handshakes.Load())
	allowed.Store(true)
	require.Equal(t, "search", string(f.next(b).payload))
}

func TestAKeptConnectionWaitsForItsTurnOnlyUntilAMessageDoes(t *testing.T) {
	f := newFleet(t)
	a, b := f.start("a"), f.start("b")
	for range idleDials {
		a.idleDials <- struct{}{}
	}
	a.Keep("test", LaneRequest, []string{"b"})
	a.Keep("test", LaneBulk, []string{"b"})
	require.True(t, a.Send("b", LaneLog, KindGroup, []byte("log")))
	require.Equal(t, "log", string(f.next(b).payload))
	require.True(t, a.Send("b", LaneBulk, KindGroup, []byte("bulk")))
	require.Equal(t, "bulk", string(f.next(b).payload))
	require.False(t, a.Connected("b"))
	<-a.idleDials
	require.Eventually(t, func() bool { return a.Connected("b") }, time.Minute, time.Millisecond)
}
