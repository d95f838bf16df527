package transport

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasesTalkUntilOneLacksTheFormatThatIsOn(t *testing.T) {
	f := newFleet(t)
	var told atomic.Uint32
	start := func(name string, formats Formats) *site {
		return f.startWith(name, func(options Options) (*Transport, error) {
			options.Formats, options.Outdated = func() Formats { return formats }, told.Store
			return Listen(options)
		})
	}
	old, upgraded, finished := start("old", Formats{6, 6}), start("upgraded", Formats{6, 7}), start("finished", Formats{7, 7})
	f.pass(old, upgraded, LaneLog, "forwards")
	f.pass(upgraded, old, LaneRequest, "backwards")
	f.pass(finished, upgraded, LaneLog, "before it has heard")
	require.Zero(t, told.Load())

	require.ErrorContains(t, old.peer("finished").links[LaneDatagram].dial(), "uses format 7")
	require.EqualValues(t, 7, told.Swap(0))
	require.ErrorContains(t, finished.peer("old").links[LaneDatagram].dial(), "upgrade it")
	require.EqualValues(t, 7, told.Load())
}
