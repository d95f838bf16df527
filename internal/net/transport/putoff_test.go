package transport

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALaneThatIsPutOffConnectsLaterAndLosesNothing(t *testing.T) {
	var allowed atomic.Bool
	f := newFleet(t)
	a := f.startWith("a", func(options Options) (*Transport, error) {
		options.PutsOff = func(lane Lane) bool { return lane == LaneSearch && !allowed.Load() }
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
