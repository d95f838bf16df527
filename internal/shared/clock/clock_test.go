package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type skewed struct {
	offset time.Duration
	rate   float64
}

func (s skewed) at(trueTime time.Duration) Time {
	return Time(s.offset + time.Duration(float64(trueTime)*s.rate))
}

func drawDuration(t *rapid.T, name string, most time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(0, int64(most/time.Microsecond)).Draw(t, name)) * time.Microsecond
}

func drawClock(t *rapid.T) skewed {
	return skewed{drawDuration(t, "offset", 1000*time.Hour), rapid.SampledFrom([]float64{.995, 1, 1.005}).Draw(t, "rate")}
}

func TestAnAgeIsAnUpperBoundAfterAnyHops(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		holder, made := drawClock(t), time.Minute
		born, now := holder.at(made), made
		for range rapid.IntRange(1, 6).Draw(t, "hops") {
			receiver := drawClock(t)
			seen := now + drawDuration(t, "seen", 20*time.Second) - 10*time.Second
			var peer Peer
			peer.Observe(1, receiver.at(seen-drawDuration(t, "reading's transit", 10*time.Second)), holder.at(seen))
			now = max(now, seen) + drawDuration(t, "held", 10*time.Second)
			base := FromMicroseconds(peer.At(holder.at(now)).Microseconds())
			born, holder = base.Back(holder.at(now).AgeMs(born)), receiver
			now += drawDuration(t, "transit", 10*time.Second)
		}
		require.GreaterOrEqual(t, holder.at(now).TrueAge(born), now-made)
	})
}

func TestAPeerKeepsItsTightestReadingUntilItRestarts(t *testing.T) {
	const second = Time(time.Second)
	var peer Peer
	peer.Observe(1, 100*second, 0)
	peer.Observe(1, 101*second, 5*second)
	require.InDelta(t, float64(105*second), float64(peer.At(5*second)), float64(second/10))
	peer.Observe(2, second, 6*second)
	require.Equal(t, second, peer.At(6*second))
}

func TestTimeLostInAFreezeAgesWhatCameBeforeIt(t *testing.T) {
	const second = Time(time.Second)
	var peer Peer
	peer.Observe(1, 100*second, 0)
	peer.Observe(1, 128*second, 2*second)
	require.LessOrEqual(t, peer.At(second), 101*second)
	require.Equal(t, 128*second, peer.At(2*second))
}
