package strain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestItTakesAShortageOrTwoSignsToBePressed(t *testing.T) {
	const wait = 40 * time.Millisecond
	for _, one := range []Reading{{}, {Crowding: 1}, {Failover: true}, {Longest: wait}} {
		require.False(t, one.Pressed(false), "%+v", one)
	}
	require.False(t, Reading{}.Pressed(true))
	for _, two := range []Reading{{Full: true}, {Starved: true}, {Crowding: 1, Failover: true}, {Crowding: 1, Longest: wait}, {Failover: true, Longest: wait}} {
		require.True(t, two.Pressed(false), "%+v", two)
	}
	require.True(t, Reading{Crowding: 1}.Pressed(true))
}

func TestTwoStallsPressAProcessAndOneDoesNot(t *testing.T) {
	var g Gauge
	g.Woke(time.Second, 1100*time.Millisecond)
	g.Woke(1010*time.Millisecond, 1100*time.Millisecond)
	require.False(t, g.Read(1100*time.Millisecond).Pressed(true), "one stall has held up two timers")
	g.Woke(3*time.Second, 3100*time.Millisecond)
	require.True(t, g.Read(3100*time.Millisecond).Pressed(false))
	require.False(t, g.Read(1100*time.Millisecond+stutterLasts).Stutters)
}
