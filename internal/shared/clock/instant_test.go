package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASuspendIsCountedAndNoiseIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left, calls := 7*time.Hour, 0
		c := newSuspendCounter(func() time.Duration { calls++; return left })
		slept := func() time.Duration {
			time.Sleep(countLasts)
			_, slept := c.read()
			return slept
		}
		for _, step := range []struct{ change, want time.Duration }{
			{0, 0}, {countGrain / 2, 0}, {-time.Second - countGrain/2, 0}, {time.Second + time.Minute, time.Minute}, {-time.Second, time.Minute},
		} {
			left += step.change
			require.Equal(t, step.want, slept(), "after %v", step.change)
		}
		before := calls
		c.read()
		require.Equal(t, before, calls, "a fresh count was made again")
	})
}

func TestACountEndsWhenTheDateLeaps(t *testing.T) {
	require.True(t, stillCounts(time.Microsecond, 2*time.Microsecond))
	require.False(t, stillCounts(time.Microsecond, time.Second))
	require.False(t, stillCounts(time.Microsecond, -time.Second))
	require.False(t, stillCounts(countLasts, countLasts))
}

func BenchmarkReadings(b *testing.B) {
	for name, read := range map[string]func(){
		"Go's": func() { _ = time.Now() }, "Present": func() { Present() }, "Now": func() { Now() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
