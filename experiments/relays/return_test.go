package relays

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
)

var longTTLs = []time.Duration{LongTTL + time.Second/2, 7 * time.Second, limits.MaximumTTL}

func noneSlow(uint64) bool { return false }

// withstands reports whether session 1 goes unreported through a silence, and then through renewals that are
// unproven for a time and proven afterwards.
func (c *crowd) withstands(silence, unproven time.Duration) bool {
	began := c.now
	return time.Minute == c.lasts(func() {
		switch since := c.now - began; {
		case since < silence:
			c.step(0, noneSlow, 1)
		case since < silence+unproven:
			c.step(1, noneSlow)
		default:
			c.step(0, noneSlow)
		}
	})
}

func TestASessionThatReturnsWithinItsTTLHasTimeToProveItself(t *testing.T) {
	for _, sessionTTL := range append([]time.Duration{4 * time.Second, LongTTL}, longTTLs...) {
		for _, unproven := range []time.Duration{0, 2 * time.Second} {
			require.True(t, startCrowd(sessionTTL).withstands(sessionTTL-time.Second, unproven), "TTL %v, unproven for %v", sessionTTL, unproven)
		}
		require.False(t, startCrowd(sessionTTL).withstands(sessionTTL+period, 0), "TTL %v", sessionTTL)
	}
}

func TestEveryLongTTLHasAsLongToProveItselfAsTheLongest(t *testing.T) {
	for _, sessionTTL := range longTTLs {
		require.True(t, startCrowd(sessionTTL).withstands(0, limits.MaximumTTL-time.Second), "TTL %v", sessionTTL)
		require.False(t, startCrowd(sessionTTL).withstands(0, limits.MaximumTTL), "TTL %v", sessionTTL)
	}
}

// The first renewals after the silence may be proven, because they are from before the fault.
func TestNoReturnTakesACutOwnerPastTheBound(t *testing.T) {
	for _, sessionTTL := range longTTLs {
		for silence := forgetAfter; silence < sessionTTL; silence += period {
			for _, silentAgain := range []bool{false, true} {
				c := startCrowd(sessionTTL)
				began := c.now
				lasted := c.lasts(func() {
					since := c.now - began
					if silentAgain {
						since %= silence + staleFor
					}
					switch {
					case since < silence:
						c.step(0, noneSlow, 1)
					case c.now-began <= silence+directAfter:
						c.step(0, noneSlow)
					default:
						c.step(1, noneSlow)
					}
				})
				require.LessOrEqual(t, lasted, limits.MaximumTTL+mostOvertime, "TTL %v, silent for %v", sessionTTL, silence)
			}
		}
	}
}

func TestAWarningIsKeptUpWhileTheVoterIsOutOfTouch(t *testing.T) {
	c := startCrowd(7 * time.Second)
	for !slices.Contains(c.Warn().Silent, 1) {
		c.step(0, noneSlow, 1)
	}
	for range time.Minute / period {
		c.SetTime(c.now+period, false)
		warning := c.Warn()
		require.Equal(t, []uint64{1}, warning.Silent)
		require.Greater(t, time.Duration(warning.SilentLeftUs[0])*time.Microsecond, warnAfter)
	}
}

func TestTheWaitForAStarvedLeaderEndsWithIt(t *testing.T) {
	c := startCrowd(LongTTL)
	c.SetLeaderStarved(true)
	require.Equal(t, time.Minute, c.lasts(func() { c.Leaderless(); c.step(16, noneSlow) }))
	c.SetLeaderStarved(false)
	require.InDelta(t, settleFor, c.lasts(func() { c.step(1, noneSlow) }), float64(period))
}
