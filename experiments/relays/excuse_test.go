package relays

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/shared/limits"
)

func TestRenewalsBetweenPausesEndEachSilence(t *testing.T) {
	for _, test := range []struct {
		ttl, pause time.Duration
		times      time.Duration
	}{{5500 * time.Millisecond, 4 * time.Second, 5}, {6 * time.Second, 4 * time.Second, 5}, {7 * time.Second, 4600 * time.Millisecond, 2}} {
		c := startCrowd(test.ttl)
		began, turn := c.now, test.pause+4*period
		require.Equal(t, time.Minute, c.lasts(func() {
			if since := c.now - began; since < test.times*turn && since%turn < test.pause {
				c.step(0, noneSlow, 1)
			} else {
				c.step(0, noneSlow)
			}
		}), "TTL %v", test.ttl)
	}
}

func TestAnHeirThatItsGrantDoesNotReachHasOnlyItsTTL(t *testing.T) {
	const sessionTTL = 5500 * time.Millisecond
	for proven, lasts := range map[time.Duration]time.Duration{3600 * time.Millisecond: sessionTTL, grantTriedAfter + 2*period: limits.MaximumTTL} {
		c := startCrowd(sessionTTL)
		c.sessions[0].Held, c.sessions[0].Newest = 1, 1
		c.run(proven, allBut())
		require.InDelta(t, lasts, c.lasts(func() { c.step(1, noneSlow) }), float64(firstTrust), "proven for %v", proven)
	}
}

func TestBriefWantsOfALeaderDoNotAddUp(t *testing.T) {
	for name, test := range map[string]struct {
		spell        time.Duration
		unprovenUpTo uint64
		spared       bool
	}{
		"brief, and others stay proven": {1600 * time.Millisecond, 1, false},
		"brief, and nobody is proven":   {1600 * time.Millisecond, 16, true},
		"outages":                       {outageAfter + 2*period, 1, true},
	} {
		c := startCrowd(LongTTL)
		c.SetLeaderStarved(true)
		began := c.now
		lasted := c.lasts(func() {
			if c.step(test.unprovenUpTo, noneSlow); (c.now-began)%(test.spell+1400*time.Millisecond) < test.spell {
				c.Leaderless()
			}
		})
		require.True(t, test.spared && lasted == time.Minute || !test.spared && lasted <= mostUnproven, "%s: lasted %v", name, lasted)
	}
}

// restart replaces the voter with one that has bound itself to its earlier run's warnings.
func (c *crowd) restart() {
	c.Voter = NewVoter(5, lag, c.now)
	c.Copy(slices.Values(c.sessions))
	c.Bind()
}

func warningOfFirst(left time.Duration) *wire.Silence {
	return &wire.Silence{Silent: []uint64{1}, SilentRounds: []uint64{5}, SilentLeftUs: []uint64{uint64(left.Microseconds())}}
}

func TestARestartedVoterGivesAnOwnerThatOthersWarnOfOnlyItsTTL(t *testing.T) {
	for _, sessionTTL := range longTTLs {
		for _, left := range []time.Duration{0, 8 * time.Second} {
			c := startCrowd(sessionTTL)
			c.restart()
			c.Learn(warningOfFirst(left))
			began := c.now
			for {
				c.step(1, noneSlow)
				report, _, _ := c.Report()
				require.NotContains(t, report.Heard, uint64(1), "the earlier run's warning stands")
				if slices.Contains(report.Silent, 1) {
					ends := c.now - began + time.Duration(report.SilentLeftUs[0])*time.Microsecond
					require.GreaterOrEqual(t, ends, sessionTTL, "the earlier run may have vouched until its end")
					break
				}
			}
			require.InDelta(t, max(sessionTTL, left), c.now-began, float64(firstTrust), "TTL %v, %v left", sessionTTL, left)
		}
	}
}

func TestAWarningTakesNothingFromAnOwnerThatIsProvenOrFromNewVoters(t *testing.T) {
	const sessionTTL = 7 * time.Second
	c := startCrowd(sessionTTL)
	c.restart()
	c.run(period, allBut())
	c.Learn(warningOfFirst(0))
	require.InDelta(t, limits.MaximumTTL, c.lasts(func() { c.step(1, noneSlow) }), float64(firstTrust+period))

	c = startCrowd(sessionTTL)
	c.restart()
	c.run(2*time.Second, allBut(1))
	c.Outwait()
	c.Learn(warningOfFirst(0))
	require.InDelta(t, sessionTTL, c.lasts(func() { c.step(0, noneSlow, 1) }), float64(firstTrust))
}

func TestAProofThatLaterRenewalsHaveOvertakenRestartsNoLongTTL(t *testing.T) {
	c := startCrowd(limits.MaximumTTL)
	straggler := &wire.Digest{Sessions: []uint64{1}, Sequences: []uint64{c.sequence + 1}, Unproven: []bool{false}}
	c.sequence++
	unproven := func(id uint64) (bool, bool) { return true, id == 1 }
	const delay = 5 * time.Second
	c.run(delay, unproven)
	c.Hear("first", straggler, true, &wire.DigestAck{}, func(*wire.DigestAck) {})
	require.LessOrEqual(t, delay+c.untilReport(func() { c.run(period, unproven) }), limits.MaximumTTL+firstTrust)
}
