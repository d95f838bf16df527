package relays

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

func (c *crowd) arrive(spent time.Duration) {
	s := &c.sessions[0]
	s.Round, s.AdoptedAt, s.ArrivedAt, s.Arrivals = 9, 9, 9, []lease.Arrival{{Index: 9, Permits: lease.Permits{Spent: spent}}}
}

func TestGraceAddsNothingToTheTimeForAProof(t *testing.T) {
	for name, begin := range map[string]func(*crowd){
		"a home arrives":      func(c *crowd) { c.arrive(0) },
		"it attaches again":   func(c *crowd) { c.sessions[0].Attachment++ },
		"the voter starts up": func(c *crowd) { c.Voter = NewVoter(5, lag, c.now) },
	} {
		for _, sessionTTL := range longTTLs {
			c := startCrowd(sessionTTL)
			begin(c)
			require.InDelta(t, limits.MaximumTTL, c.lasts(func() { c.step(1, noneSlow) }), float64(firstTrust+period), "%s, TTL %v", name, sessionTTL)
		}
	}
}

func TestAnOwnerThatArrivesSilentHasOnlyTheRestOfItsTimeForAProof(t *testing.T) {
	for _, sessionTTL := range longTTLs {
		for _, spent := range []time.Duration{2 * time.Second, 5 * time.Second} {
			c := startCrowd(sessionTTL)
			c.sessions[0].Attachment = 9
			c.arrive(spent)
			require.InDelta(t, limits.MaximumTTL-spent, c.lasts(func() { c.step(1, noneSlow) }), float64(firstTrust+period), "TTL %v, %v spent", sessionTTL, spent)

			c = startCrowd(sessionTTL)
			c.sessions[0].Attachment = 9
			c.arrive(spent)
			require.True(t, c.withstands(0, grace), "TTL %v, %v spent", sessionTTL, spent)
		}
	}
}

func TestProofsJustAfterAnArrivalBuyOnlyTheTTL(t *testing.T) {
	const sessionTTL = 7 * time.Second
	for proven, lasts := range map[time.Duration]time.Duration{2 * time.Second: 8 * time.Second, grace + period: limits.MaximumTTL} {
		c := startCrowd(sessionTTL)
		c.arrive(0)
		c.run(proven+period, allBut())
		require.InDelta(t, lasts, c.lasts(func() { c.step(1, noneSlow) }), float64(firstTrust+period), "proven for %v", proven)
	}
}

// The cell that it left had taken none of its renewals for nearly a TTL, and can vouch only for the time since the freeze.
func TestACutOwnerThatArrivesSilentHasNoTimeBeyondTheBound(t *testing.T) {
	const spent = 100 * time.Millisecond
	for _, sessionTTL := range []time.Duration{4 * time.Second, LongTTL} {
		c := startCrowd(sessionTTL)
		c.sessions[0].Attachment = 9
		c.arrive(spent)
		lasts := c.lasts(func() { c.step(1, noneSlow) })
		require.LessOrEqual(t, sessionTTL+spent+lasts, limits.MaximumTTL+period, "TTL %v", sessionTTL)
		require.GreaterOrEqual(t, spent+lasts, sessionTTL-mostHold, "TTL %v", sessionTTL)
	}
}

func TestASessionIsNewUntilAProofAMoveOrTheEndOfItsGrace(t *testing.T) {
	for name, end := range map[string]func(*crowd){
		"a proof":   func(c *crowd) { c.step(0, noneSlow) },
		"a move":    func(c *crowd) { c.arrive(0) },
		"a restart": func(c *crowd) { c.Voter = NewVoter(6, lag, c.now) },
		"time":      func(c *crowd) { c.run(grace, func(uint64) (bool, bool) { return true, true }) },
	} {
		c := startCrowd(ttl)
		c.sessions[0].Attachment = 6
		c.step(1, noneSlow)
		require.True(t, c.CutOff(1) && c.New(1), name)
		end(c)
		c.step(1, noneSlow)
		require.True(t, c.CutOff(1), name)
		require.False(t, c.New(1), name)
	}
}
