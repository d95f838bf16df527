package transport

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASteadyOverflowToSeveralSitesIsABottleneck(t *testing.T) {
	const delivered = 240_000
	for name, change := range map[string]func([]sample) []sample{
		"":                   func(s []sample) []sample { return s },
		"too few samples":    func(s []sample) []sample { return s[:2] },
		"one lossy site":     func(s []sample) []sample { s[1].losers = []string{"a", "a"}; return s },
		"a timeout":          func(s []sample) []sample { s[2].delivered /= 3; return s },
		"a sender that lags": func(s []sample) []sample { s[1].backlog = 1000; return s },
		"no progress": func(s []sample) []sample {
			s[0].delivered, s[1].delivered, s[2].delivered = 0, 0, 0
			return s
		},
	} {
		rate := bottleneck(change([]sample{
			{samplePeriod, delivered, 1 << 20, []string{"a"}}, {samplePeriod, delivered, 1 << 20, []string{"b"}}, {2 * samplePeriod, 2 * delivered, 1 << 20, nil},
		}))
		if name == "" {
			require.InEpsilon(t, 12e6, rate, 1e-6)
		} else {
			require.Zero(t, rate, name)
		}
	}
}

func TestBulkWaitsForAFullUplinkAndSmallWritesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 100 * corkBytes
		u, began := &uplink{}, time.Now()
		write := func(count, bytes int) time.Duration {
			for range count {
				_, err := (&shapedWriter{io.Discard, u}).Write(make([]byte, bytes))
				require.NoError(t, err)
			}
			return time.Since(began).Round(time.Millisecond)
		}
		require.Zero(t, write(100, corkBytes))
		u.shape(perSecond, perSecond/10)
		require.Zero(t, write(10, 10))
		require.Equal(t, 300*time.Millisecond, write(21, corkBytes))
	})
}
