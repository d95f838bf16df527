package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// kernel has Linux's clocks. Each reading may be followed by a pause of the process.
type kernel struct {
	raw, slewed Time
	asleep      time.Duration
	pause       func() time.Duration
}

func (k *kernel) run(d, slew time.Duration) {
	k.raw, k.slewed = k.raw.Add(d), k.slewed.Add(d+slew)
}

func (k *kernel) machine() *machine {
	read := func(reading Time) Time {
		k.run(k.pause(), 0)
		return reading
	}
	return newMachine(
		func() Time { return read(k.raw) },
		func() Time { return read(k.slewed) },
		func() Time { return read(k.slewed.Add(k.asleep)) },
	)
}

func TestASlewOfTheDateSlowsNoLeasesClock(t *testing.T) {
	k := &kernel{raw: Time(time.Hour), slewed: Time(2 * time.Hour), asleep: time.Minute, pause: func() time.Duration { return 0 }}
	m := k.machine()
	for _, step := range []struct{ slew, suspend, uncounted time.Duration }{
		{-time.Second, 0, time.Second}, {time.Second, 0, 0}, {-time.Second, 0, time.Second}, {time.Second, time.Hour, time.Hour}, {0, 0, 0},
	} {
		began, uncounted := m.now(), m.uncounted()
		k.run(12*time.Second, step.slew)
		k.asleep += step.suspend
		require.Equal(t, 12*time.Second+step.suspend, m.now().Sub(began), "%+v", step)
		require.Equal(t, step.uncounted, m.uncounted()-uncounted, "%+v", step)
	}
}

func TestAPauseBetweenReadingsIsNeitherASuspendNorASlew(t *testing.T) {
	k := &kernel{pause: func() time.Duration { return 0 }}
	m, random := k.machine(), rand.New(rand.NewPCG(1, 1))
	m.now()
	m.uncounted()
	k.pause = func() time.Duration { return time.Duration(random.IntN(2)) * time.Second }
	for range 100 {
		earliest := k.raw
		now := m.now()
		require.True(t, earliest <= now && now <= k.raw)
		require.LessOrEqual(t, m.uncounted(), time.Duration(0))
	}
}
