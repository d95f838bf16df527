package relays

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

// crowd is a voter with sessions 1 to 8 in one region, and 9 to 16 in another.
type crowd struct {
	*Voter
	sessions []Session
	sequence uint64
}

// renewalOf says whether a session renews in a period, and whether that is unproven.
type renewalOf func(id uint64) (renews, unproven bool)

func allBut(silent ...uint64) renewalOf {
	return func(id uint64) (bool, bool) { return !slices.Contains(silent, id), false }
}

var firstRegion = []uint64{1, 2, 3, 4, 5, 6, 7, 8}

func startCrowd(sessionTTL time.Duration) *crowd {
	c := &crowd{Voter: NewVoter(0, lag, 0)}
	for id := range lease.SessionID(16) {
		c.sessions = append(c.sessions, Session{ID: id + 1, TTL: sessionTTL, Attachment: 5, Round: 5})
	}
	c.Witnesses(maps.All(map[string]time.Duration{"first": 0, "second": 0}))
	c.run(2*grace, allBut())
	return c
}

func (c *crowd) run(length time.Duration, of renewalOf) {
	for end := c.now + length; c.now < end; {
		c.SetTime(c.now+period, true)
		c.Copy(slices.Values(c.sessions))
		c.sequence++
		for _, session := range c.sessions {
			id, region := uint64(session.ID), []string{"first", "second"}[(session.ID-1)/8]
			if renews, unproven := of(id); renews {
				digest := &wire.Digest{Sessions: []uint64{id}, Sequences: []uint64{c.sequence}, Unproven: []bool{unproven}}
				c.Hear(region, digest, true, &wire.DigestAck{}, func(*wire.DigestAck) {})
			}
		}
	}
}

// stumble has some sessions fall silent for a second, and come back.
func (c *crowd) stumble(ids ...uint64) {
	c.run(time.Second, allBut(ids...))
	c.run(period, allBut(1))
}

// untilReport is how long session 1 lasts.
func (c *crowd) untilReport(step func()) time.Duration {
	for began := c.now; ; step() {
		if report, _, _ := c.Report(); slices.Contains(report.Silent, 1) {
			return c.now - began
		}
	}
}

func (c *crowd) survives(silent ...uint64) time.Duration {
	c.run(period, allBut())
	return c.untilReport(func() { c.run(period, allBut(silent...)) })
}

func TestSilencesThatEndBuyPatience(t *testing.T) {
	const early = ttl - period
	for name, test := range map[string]struct {
		before      func(*crowd)
		alone, dark [2]time.Duration
	}{
		"a calm": {func(*crowd) {}, [2]time.Duration{ttl, ttl}, [2]time.Duration{early, early}},
		"one lost renewal each": {
			func(c *crowd) { c.run(period, allBut(firstRegion...)) }, [2]time.Duration{ttl, ttl}, [2]time.Duration{early, early},
		},
		"one stumble":   {func(c *crowd) { c.stumble(2) }, [2]time.Duration{2 * ttl, mostSilence}, [2]time.Duration{early, early}},
		"many stumbles": {func(c *crowd) { c.stumble(firstRegion[1:]...) }, [2]time.Duration{2 * ttl, mostSilence}, [2]time.Duration{ttl + time.Second, mostSilence}},
		"another region's": {
			func(c *crowd) { c.stumble(9, 10, 11, 12, 13, 14, 15, 16) }, [2]time.Duration{2 * ttl, mostSilence}, [2]time.Duration{early, early},
		},
		"another region's, under a starved leader": {
			func(c *crowd) { c.stumble(9, 10); c.SetLeaderStarved(true) }, [2]time.Duration{2 * ttl, mostSilence}, [2]time.Duration{early, early},
		},
		"stumbles a while ago": {
			func(c *crowd) { c.stumble(firstRegion[1:]...); c.run(2*mostSilence, allBut()) }, [2]time.Duration{ttl, ttl}, [2]time.Duration{early, early},
		},
	} {
		for silent, within := range map[int][2]time.Duration{1: test.alone, len(firstRegion): test.dark} {
			c := startCrowd(ttl)
			test.before(c)
			lasted := c.survives(firstRegion[:silent]...)
			require.True(t, within[0] <= lasted && lasted <= within[1], "after %s, %d silent sessions lasted %v", name, silent, lasted)
		}
	}
}

func TestARegionHasGoneOnlyIfItsVotersAreSilentToo(t *testing.T) {
	lasts := func(witnesses map[string]time.Duration, silent ...uint64) time.Duration {
		c := startCrowd(ttl)
		c.stumble(9)
		c.run(period, allBut())
		return c.untilReport(func() {
			c.run(period, allBut(silent...))
			c.Witnesses(maps.All(witnesses))
		})
	}
	alone := lasts(map[string]time.Duration{"first": 0}, 1)
	require.Greater(t, alone, 2*ttl)
	require.Equal(t, alone, lasts(map[string]time.Duration{"first": period}, firstRegion...), "a voter there is heard")
	require.InDelta(t, alone, lasts(map[string]time.Duration{"second": 0}, firstRegion...), float64(period), "the cell has no voter there")
	require.Equal(t, ttl-period, lasts(map[string]time.Duration{"first": time.Minute}, firstRegion...))
}

func TestAControllerThatIsAlwaysSlowBuysNoPatience(t *testing.T) {
	c := startCrowd(ttl)
	c.sessions[1].Attachment++
	for range 10 {
		c.run(time.Second, allBut(2))
		c.run(period, allBut())
	}
	require.Equal(t, ttl, c.survives(1))
}

func TestOnlyOtherRegionsExcuseUnprovenRenewals(t *testing.T) {
	lasts := func(sessionTTL time.Duration, stumbler uint64) time.Duration {
		c := startCrowd(sessionTTL)
		return c.untilReport(func() {
			c.run(period, func(id uint64) (bool, bool) { return id != stumbler || c.sequence%6 == 0, id == 1 })
		})
	}
	require.InDelta(t, unprovenLife, lasts(ttl, 2), float64(period))
	require.InDelta(t, mostUnproven, lasts(ttl, 9), float64(2*period))
	for _, sessionTTL := range []time.Duration{limits.MinimumTTL, ttl, mostSilence, limits.MaximumTTL} {
		require.LessOrEqual(t, lasts(sessionTTL, 9), limits.MaximumTTL+period, "TTL %v", sessionTTL)
	}
}

func TestAnIdleSessionIsInNoHurryWhenItsRegionFallsSilent(t *testing.T) {
	c := startCrowd(ttl)
	c.sessions[0].Idle = true
	require.Equal(t, ttl-period, c.survives(firstRegion...), "in a calm")

	c = startCrowd(ttl)
	c.sessions[0].Idle = true
	c.stumble(9)
	require.Greater(t, c.survives(firstRegion...), 2*ttl)
}

func TestASessionsFirstRecordStartsAFullTTL(t *testing.T) {
	c := startCrowd(ttl)
	c.sessions[0].Idle = true
	c.run(ttl/2, allBut(1))
	c.sessions[0].Idle = false
	c.run(period, allBut(1))
	require.Equal(t, ttl, c.untilReport(func() { c.run(period, allBut(1)) }))
}

func TestASlowRelayIsLeftOnlyForAQuickOne(t *testing.T) {
	const slow = 3 * period
	for name, test := range map[string]struct {
		trips []time.Duration
		stays string
	}{
		"all are slow":      {[]time.Duration{slow, slow, slow}, "r1"},
		"the first is slow": {[]time.Duration{slow, 0, 0}, "r2"},
		"two are slow":      {[]time.Duration{slow, slow, 0}, "r3"},
		"a little slower":   {[]time.Duration{period / 4, 0, 0}, "r1"},
	} {
		n := following(false)
		due := map[time.Duration][]func(){}
		for range 100 {
			n.renew(1)
			for i, relay := range n.layout.Ring {
				for _, message := range n.messages[relay] {
					at := n.now + test.trips[i]
					due[at.Truncate(period)] = append(due[at.Truncate(period)], func() {
						n.Receive(at, relay, &wire.RenewalMessage{FromRelay: true, StampUs: message.StampUs})
					})
					if len(message.Renewals) > 0 && n.now > 2*time.Second {
						require.Equal(t, test.stays, relay, "%s, at %v", name, n.now)
					}
				}
			}
			for _, answer := range due[n.now] {
				answer()
			}
		}
	}
}

func TestDirectRenewalsThatDoNotHelpGrowRare(t *testing.T) {
	n, sent := following(true), 0
	n.renew(int(5 * time.Second / period))
	for range 10 * mostDirectPause / period {
		n.renew(1)
		sent += len(n.digests) / len(voters)
	}
	require.Equal(t, 10, sent)
}

func TestARelaySendsDigestsOnlyAtItsBeat(t *testing.T) {
	n, step := newTestNode(), 10*time.Millisecond
	for session := uint64(1); n.now < 10*time.Second; n.now, session = n.now+step, session+1 {
		urgent := renewal(session%50, session)
		urgent.Searching = true
		n.Receive(n.now, "site", &wire.RenewalMessage{Renewals: []*wire.Renewal{urgent}})
		n.Advance(n.now)
	}
	require.InDelta(t, int(n.now/period), n.relay.beats, 1)
	require.Len(t, n.digests, int(n.relay.beats)*len(voters))
}

func TestALongTTLLeavesNoRoomForUnprovenPatience(t *testing.T) {
	n := newTestNode()
	n.Open(1, limits.MaximumTTL)
	n.Follow(1, cell, true)
	n.renew(1)
	n.echoed(n.sequence)
	n.renew(int(directAfter/period) + 2)
	require.False(t, n.proven())
}

func TestNobodyThatIsHeardIsReportedWhileTheWholeFleetIsTooSlow(t *testing.T) {
	for name, test := range map[string]struct {
		overdue        time.Duration
		unprovenUpTo   uint64
		slow           bool
		silent, spared bool
	}{
		"a late voter, and trouble everywhere":         {overdue: maxStep, unprovenUpTo: 16, spared: true},
		"a late voter, and lateness in both regions":   {overdue: maxStep, unprovenUpTo: 13, slow: true, spared: true},
		"a late voter, and half of the others in time": {overdue: maxStep, unprovenUpTo: 12, slow: true},
		"a few doing well":                             {overdue: maxStep, unprovenUpTo: 13},
		"half of the others doing well":                {overdue: maxStep, unprovenUpTo: 12},
		"a punctual voter":                             {unprovenUpTo: 16},
		"trouble in one region":                        {overdue: maxStep, unprovenUpTo: 8},
		"a silent session":                             {overdue: maxStep, unprovenUpTo: 16, silent: true},
	} {
		c, reported := startCrowd(ttl), false
		for range (limits.MaximumTTL + period) / period {
			c.Overdue(test.overdue)
			if test.slow {
				c.step(test.unprovenUpTo, allSlow)
			} else {
				c.run(period, func(id uint64) (bool, bool) { return id != 1 || !test.silent, id <= test.unprovenUpTo })
			}
			report, _, _ := c.Report()
			reported = reported || slices.Contains(report.Silent, 1)
		}
		require.Equal(t, test.spared, !reported, name)
	}
}

func TestALoneSessionOfARegionHasThePatienceOfAnyOther(t *testing.T) {
	c := startCrowd(ttl)
	c.sessions = slices.Delete(c.sessions, 1, len(firstRegion))
	c.stumble(9)
	require.Greater(t, c.survives(1), 2*ttl)
}

func TestDelayedRenewalsTakeNoLongTTLPastTheBound(t *testing.T) {
	const delay = 5 * time.Second
	for provenFor, reported := range map[time.Duration]bool{directAfter + period: true, time.Minute: false} {
		c := startCrowd(limits.MaximumTTL)
		c.run(delay, allBut(1))
		returned := c.now
		c.run(limits.MaximumTTL-delay, func(id uint64) (bool, bool) { return true, id == 1 && c.now-returned > provenFor })
		report, _, _ := c.Report()
		require.Equal(t, reported, slices.Contains(report.Silent, 1), "proven for %v", provenFor)
	}
}

func TestRenewalsThatWereDistrustedBuyNoPatience(t *testing.T) {
	c := startCrowd(ttl)
	c.run(unprovenLife-2*period, func(id uint64) (bool, bool) { return true, id > 8 })
	require.Equal(t, ttl, c.survives(1))
}

func TestOnlyASessionThatHasBeenProvenForAWhileIsSteady(t *testing.T) {
	for name, shake := range map[string]func(*crowd){
		"an unproven renewal": func(c *crowd) { c.run(period, func(id uint64) (bool, bool) { return true, id == 1 }) },
		"a long gap":          func(c *crowd) { c.run(ttl/2+period, allBut(1)) },
		"a new attachment":    func(c *crowd) { c.sessions[0].Attachment++ },
	} {
		c := startCrowd(ttl)
		require.True(t, c.Steady(1))
		shake(c)
		c.run(steadyFor-period, allBut())
		require.False(t, c.Steady(1), name)
		c.run(2*period, allBut())
		require.True(t, c.Steady(1), name)
	}
}
