package relays

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
)

// step has every session renew once. Those up to an ID are unproven, and slow if the function says so.
func (c *crowd) step(unprovenUpTo uint64, slow func(id uint64) bool, silent ...uint64) {
	c.SetTime(c.now+period, true)
	c.Copy(slices.Values(c.sessions))
	c.sequence++
	for _, session := range c.sessions {
		id, region := uint64(session.ID), []string{"first", "second"}[(session.ID-1)/8]
		digest := &wire.Digest{Sessions: []uint64{id}, Sequences: []uint64{c.sequence}, Unproven: []bool{id <= unprovenUpTo}}
		if id <= unprovenUpTo && slow(id) {
			digest.Slow = []uint32{0}
		}
		if !slices.Contains(silent, id) {
			c.Hear(region, digest, true, &wire.DigestAck{}, func(*wire.DigestAck) {})
		}
	}
}

func TestLatenessCostsNoLeaseWhileNobodyDoesBetter(t *testing.T) {
	all, none, allButFirst := allSlow, func(uint64) bool { return false }, func(id uint64) bool { return id > 1 }
	for name, test := range map[string]struct {
		unprovenUpTo uint64
		slow         func(uint64) bool
		stumbling    []uint64
		spared       bool
	}{
		"everyone is slow":                       {16, all, nil, true},
		"its region is slow, and others stumble": {8, all, []uint64{9, 10}, false},
		"its region alone is slow":               {8, all, nil, false},
		"one other session stumbles":             {8, all, []uint64{9}, false},
		"it is cut off, and others stumble":      {1, allButFirst, []uint64{9, 10, 11, 12, 13, 14}, false},
		"it is cut off, and most others slow":    {13, allButFirst, nil, false},
		"it is cut off, and all others slow":     {16, allButFirst, nil, false},
		"everyone is slow but one":               {15, all, nil, false},
		"most are cut off, and stumble":          {15, none, []uint64{9, 10, 11, 12, 13, 14, 15}, false},
	} {
		c, reported := startCrowd(ttl), false
		for range (limits.MaximumTTL + period) / period {
			if c.sequence%15 < 4 {
				c.step(test.unprovenUpTo, test.slow, test.stumbling...)
			} else {
				c.step(test.unprovenUpTo, test.slow)
			}
			report, _, _ := c.Report()
			reported = reported || slices.Contains(report.Silent, 1)
		}
		require.Equal(t, test.spared, !reported, name)
		require.Equal(t, test.spared, c.Fit(1, period), name)
	}
}

func allSlow(uint64) bool { return true }

func TestASlowOwnersTimeRunsFromWhenAnotherIsProven(t *testing.T) {
	for _, sessionTTL := range []time.Duration{ttl, LongTTL} {
		c := startCrowd(sessionTTL)
		// Session 16 is proven for half of the time, and never for long.
		for range time.Minute / period {
			c.step(15+c.sequence/5%2, allSlow)
			report, _, _ := c.Report()
			require.Empty(t, report.Silent)
		}
		c.step(16, allSlow)
		began := c.now
		for ; !slices.Contains(c.Reported(), 1) && c.now-began < time.Minute; c.Report() {
			c.step(15, allSlow)
		}
		require.InDelta(t, mostUnproven, c.now-began, float64(3*period), "TTL %v", sessionTTL)
	}
}

func TestAnOwnerWithALongTTLIsNeverExcused(t *testing.T) {
	c := startCrowd(limits.MaximumTTL)
	for range limits.MaximumTTL / period {
		c.step(16, allSlow)
		c.Report()
	}
	require.Contains(t, c.Reported(), uint64(1))
}

func TestASlowStandbyStaysFitWhileLatenessIsCommon(t *testing.T) {
	c := startCrowd(ttl)
	c.sessions[0].Idle = true
	for range time.Minute / period {
		c.step(15, allSlow)
		c.Report()
	}
	require.True(t, c.Fit(1, period) && c.Excused(1))
	require.True(t, c.Fit(16, period) && !c.Excused(16))
}

func TestOnlyAProvenRenewalMakesASessionFitToInherit(t *testing.T) {
	v := startVoter(0)
	v.session.Idle = true
	require.True(t, v.HeardWithin(1, period))
	require.False(t, v.Fit(1, period), "it has only attached")
	sequence := uint64(0)
	for v.now < time.Minute {
		sequence++
		v.pass(period, true)
		v.vouches(sequence, true)
		require.False(t, v.Fit(1, period) || v.reports(), "an idle session that is heard neither inherits nor ends")
	}
	v.acknowledges(sequence + 1)
	require.True(t, v.Fit(1, period))
}

func TestBlipsDoNotTakeASilencePastTheBound(t *testing.T) {
	for _, sessionTTL := range []time.Duration{ttl, LongTTL, limits.MaximumTTL} {
		v := startVoter(0)
		v.session.TTL, v.session.Attachment = sessionTTL, 6
		v.sync()
		v.pass(2*grace, true)
		v.acknowledges(1)
		began := v.now
		for step := 0; !v.reports(); step++ {
			v.pass(100*time.Millisecond, step%20 >= 9)
		}
		left, _ := v.believedFor()
		require.GreaterOrEqual(t, v.now+left-began, sessionTTL)
		require.LessOrEqual(t, v.now-began, limits.MaximumTTL+mostBlip)
	}
}

func TestAWarningBindsTheVoterAndOutlivesItsRestart(t *testing.T) {
	session := Session{ID: 1, TTL: limits.MaximumTTL, Attachment: 5, Round: 5}
	start := func() *testVoter {
		v := &testVoter{NewVoter(5, lag, 0), session}
		v.sync()
		return v
	}
	asksForARound := func(v *testVoter) bool {
		report, _, _ := v.Report()
		return len(report.Heard) > 0
	}
	warned := start()
	warned.acknowledges(1)
	warned.pass(warnAfter-period, true)
	require.Empty(t, warned.Warn().Silent)
	warned.pass(period, true)
	require.Equal(t, []uint64{uint64((session.TTL - warnAfter).Microseconds())}, warned.Warn().SilentLeftUs)

	restarted := start()
	require.True(t, restarted.MayHaveWarned())
	restarted.Bind()
	for _, v := range []*testVoter{warned, restarted} {
		v.pass(time.Second, true)
		require.False(t, asksForARound(v))
		sequence := uint64(2)
		for ; !asksForARound(v); sequence++ {
			require.False(t, v.acknowledges(sequence))
			require.LessOrEqual(t, v.now, warnAfter+time.Second+staleFor)
			v.pass(period, true)
		}
		v.session.Round++
		require.True(t, v.acknowledges(sequence))
	}
}

func TestASiteSaysWhetherItIsSlowOrCutOff(t *testing.T) {
	for name, test := range map[string]struct {
		ttl            time.Duration
		behind         uint64
		way            Way
		unproven, slow bool
	}{
		"late answers":                    {limits.DefaultTTL, 10, 0, true, true},
		"no answers":                      {limits.DefaultTTL, 100, 0, true, false},
		"late answers and a cut way":      {limits.DefaultTTL, 10, WayCut, true, false},
		"unsaved writes":                  {limits.DefaultTTL, 1, WaySlow, true, true},
		"a doubtful way":                  {limits.DefaultTTL, 1, WayDoubtful, false, false},
		"a doubtful way, with a long TTL": {limits.MaximumTTL, 1, WayDoubtful, true, true},
	} {
		n := newTestNode()
		n.Open(1, test.ttl)
		n.Follow(1, cell, true)
		n.SetWays(map[group.ID]Way{cell: test.way})
		for n.renew(int(test.behind)); n.sequence < 100; n.renew(1) {
			n.echoed(n.sequence - test.behind)
		}
		sent := n.messages["r1"][0].Renewals[0]
		require.Equal(t, []bool{test.unproven, test.slow}, []bool{sent.Unproven != 0, sent.Slow != 0}, name)
	}
}

// A guest's renewal reaches the collector just after that of the session's own site, and may lack a new cell.
func TestAGuestTakesNothingFromTheSessionsOwnSite(t *testing.T) {
	collector, relay := newTestNode(), newTestNode()
	own, guest := renewal(7, 3), renewal(7, 3)
	own.Cells, own.Known = bitOf(cell)|bitOf(cell+1), 1
	collector.Receive(0, "own", &wire.RenewalMessage{Collect: true, Renewals: []*wire.Renewal{own}})
	collector.Receive(0, "neighbour", &wire.RenewalMessage{Collect: true, Renewals: []*wire.Renewal{guest}})
	collector.Advance(period)

	relay.Receive(0, "collector", collector.messages["r1"][0])
	relay.Advance(0)
	relay.Advance(period)
	require.Len(t, relay.digests, 2*len(voters), "both cells are renewed")

	collector.Receive(period, "r1", &wire.RenewalMessage{FromRelay: true, Confirmations: []*wire.Confirmation{{Session: 7, Cell: uint64(cell), Sequence: 2}}})
	collector.Advance(period + answerPatience)
	for _, site := range []string{"own", "neighbour"} {
		require.Len(t, collector.messages[site][0].Confirmations, 1, site)
	}
}

func TestAFirstRecordTakesNoSilencePastTheLongestTTL(t *testing.T) {
	for _, sessionTTL := range []time.Duration{7 * time.Second, limits.MaximumTTL} {
		v := startVoter(0)
		v.session.TTL, v.session.Attachment, v.session.Idle = sessionTTL, 6, true
		v.acknowledges(1)
		v.pass(6*time.Second, true)
		v.session.Idle = false
		require.Equal(t, limits.MaximumTTL-6*time.Second, v.untilReport())
	}
}
