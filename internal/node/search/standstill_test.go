package search

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
)

func TestTimeThatOnlyTheDateShowsAgesAnswersForAWhile(t *testing.T) {
	var s standstill
	observe := func(before, date, after time.Duration) time.Duration {
		s.observe(clock.Time(before), time.Unix(1e9, 0).Add(date), clock.Time(after))
		return s.lost
	}
	const second = time.Second
	require.Zero(t, observe(0, 0, 9*second))
	require.Zero(t, observe(9*second, 19*second, 19*second), "pauses between the readings")
	require.Zero(t, observe(20*second, 10*second, 20*second), "a date that is set back")
	require.Equal(t, handover.Window, observe(21*second, 25*second, 21*second))
	require.Equal(t, handover.Window, observe(25*second, 29*second, 25*second))
	require.Zero(t, observe(27*second, 31*second, 27*second))
}
