package relays

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/shared/limits"
)

var burdens = map[string]func(*crowd){
	"a starved voter":  func(c *crowd) { c.Overdue(maxStep) },
	"a starved leader": func(c *crowd) { c.SetLeaderStarved(true) },
}

// lasts is how long session 1 goes unreported, up to a minute.
func (c *crowd) lasts(step func()) time.Duration {
	began := c.now
	for ; !slices.Contains(c.Reported(), 1) && c.now-began < time.Minute; c.Report() {
		step()
	}
	return c.now - began
}

func TestABurdenedCellKeepsItsSlowOwnersThoughOneSessionDoesWell(t *testing.T) {
	for name, burden := range burdens {
		c := startCrowd(ttl)
		require.Equal(t, time.Minute, c.lasts(func() { burden(c); c.step(15, allSlow) }), name)
	}
}

func TestAStarvedLeaderExcusesNoOwnerThatAloneIsSlow(t *testing.T) {
	c := startCrowd(ttl)
	c.SetLeaderStarved(true)
	require.InDelta(t, mostUnproven, c.lasts(func() { c.step(8, allSlow) }), float64(3*period))
}

func TestABurdenKeepsACutOwnerOnlyWhileNoHeirCouldTakeOver(t *testing.T) {
	none, last := func(uint64) bool { return false }, func(id uint64) bool { return id == 16 }
	for name, burden := range burdens {
		for heir, step := range map[string]func(*crowd){
			"a proven heir": func(c *crowd) { c.step(15, none) },
			"a slow heir":   func(c *crowd) { c.step(16, last) },
		} {
			for wait, before := range map[string]func(*crowd){
				"nobody reaches the cell": func(c *crowd) { c.step(16, none) },
				"it has no leader":        func(c *crowd) { c.Leaderless(); step(c) },
			} {
				c := startCrowd(ttl)
				require.Equal(t, time.Minute, c.lasts(func() { burden(c); before(c) }), "%s, while %s", name, wait)
				require.False(t, c.Fit(1, period))
				require.InDelta(t, mostUnproven, c.lasts(func() { burden(c); step(c) }), float64(3*period), "%s and %s, after %s", name, heir, wait)
			}
		}
	}
}

func TestAnExcusedRenewalBuysTheSilenceThatAProvenOneDoes(t *testing.T) {
	lasts := func(unprovenUpTo uint64) time.Duration {
		c := startCrowd(ttl)
		for range 50 {
			c.Overdue(maxStep)
			c.step(unprovenUpTo, allSlow)
			c.Report()
		}
		return c.lasts(func() { c.Overdue(maxStep); c.step(unprovenUpTo, allSlow, 1) })
	}
	require.Equal(t, lasts(0), lasts(16))
	require.LessOrEqual(t, lasts(16), limits.MaximumTTL)
}

// The voter is in touch for only a moment at a time, so its clock never reaches a deadline.
func TestAStarvedCellsLapsesEndOnlyASilenceThatHasReachedTheBound(t *testing.T) {
	for name, burden := range burdens {
		for _, unprovenUpTo := range []uint64{0, 16} {
			c := startCrowd(ttl)
			lapse := func(silent ...uint64) {
				burden(c)
				c.SetTime(c.now+3*period, false)
				c.step(unprovenUpTo, allSlow, silent...)
			}
			require.Equal(t, time.Minute, c.lasts(func() { lapse() }), name)
			require.InDelta(t, limits.MaximumTTL, c.lasts(func() { lapse(1) }), float64(4*period), name)
			require.Equal(t, []uint64{1}, c.Reported(), name)
		}
	}
}

func TestNoRhythmOfPausesTakesASilencePastTheBound(t *testing.T) {
	for _, pause := range []time.Duration{600 * time.Millisecond, 800 * time.Millisecond, 1600 * time.Millisecond} {
		c := startCrowd(limits.MaximumTTL)
		lasted := c.lasts(func() {
			c.SetTime(c.now+pause, pause < 700*time.Millisecond)
			c.Overdue(pause)
			for range 3 {
				c.step(0, allSlow, 1)
			}
		})
		require.InDelta(t, limits.MaximumTTL+time.Second/2, lasted, float64(time.Second), "pauses of %v", pause)
	}
}

func TestOneStarvedVoterMakesNoStarvedCell(t *testing.T) {
	for starving, starved := range []bool{false, false, true} {
		n := newTestNode()
		for sequence := uint64(1); sequence <= 10; sequence, n.now = sequence+1, n.now+period {
			n.Receive(n.now, "site", &wire.RenewalMessage{Renewals: []*wire.Renewal{renewal(1, sequence)}})
			n.Advance(n.now)
			for i, voter := range voters {
				n.Receive(n.now, voter, &wire.RenewalMessage{Ack: &wire.DigestAck{Cell: uint64(cell), Quorum: 2, Relayed: true, Starved: i < starving}})
			}
		}
		require.Equal(t, starved, n.messages["site"][9].Starved, "%d of 3 voters", starving)
	}
}

func TestStarvationEndsSoonAfterItsCause(t *testing.T) {
	c := startCrowd(ttl)
	for range 20 {
		c.run(period, allBut())
		c.Overdue(maxStep)
	}
	c.run(recoveredAfter-period, allBut())
	require.True(t, c.Starved())
	c.run(period, allBut())
	require.False(t, c.Starved())
}

// The relay wakes, serves its beat, and only then reads what has come meanwhile.
func TestALateRelayPassesOnEveryRenewal(t *testing.T) {
	const wakes = 10
	n := newTestNode()
	for sequence := uint64(1); sequence <= wakes; sequence, n.now = sequence+1, n.now+3*period {
		n.Advance(n.now)
		n.Receive(n.now, "site", &wire.RenewalMessage{Renewals: []*wire.Renewal{renewal(1, sequence)}})
		n.Advance(n.now)
	}
	require.Len(t, n.digests, (wakes-1)*len(voters))
}

func TestAShortTTLIsReportedNoSoonerThanTheDefault(t *testing.T) {
	for _, silent := range [][]uint64{{1}, firstRegion} {
		require.GreaterOrEqual(t, startCrowd(limits.MinimumTTL).survives(silent...), startCrowd(limits.DefaultTTL).survives(silent...))
	}
}

func TestAStarvedCellGetsHalfTheDigests(t *testing.T) {
	const beats = 40
	for starved, digests := range map[bool]int{false: beats, true: beats / 2} {
		n := newTestNode()
		for sequence := uint64(1); sequence <= beats; sequence, n.now = sequence+1, n.now+period {
			n.Receive(n.now, "site", &wire.RenewalMessage{Renewals: []*wire.Renewal{renewal(1, sequence)}})
			n.Advance(n.now)
			n.Receive(n.now, "v1", &wire.RenewalMessage{Ack: &wire.DigestAck{Cell: uint64(cell), Quorum: 1, Relayed: true, Starved: starved}})
		}
		require.InDelta(t, digests, len(n.digests)/len(voters), 1)
		require.Equal(t, starved, n.messages["site"][beats-1].Starved)
	}
}

func TestASiteSpendsNoRemedyOnStarvedCells(t *testing.T) {
	for _, starved := range []bool{false, true} {
		n, copies := following(true), 0
		n.renew(1)
		n.echoed(n.sequence)
		answer := func() {
			for relay := range n.messages {
				n.Receive(n.now, relay, &wire.RenewalMessage{FromRelay: true, Starved: starved})
			}
		}
		for answer(); n.now < unprovenAfter; answer() {
			n.renew(1)
			copies += len(n.digests) + len(n.messages["r2"])
		}
		require.Equal(t, starved, copies == 0)
		for ; n.now < 2*unprovenAfter; answer() {
			n.renew(1)
		}
		sent := n.messages["r1"][0].Renewals[0]
		require.NotZero(t, sent.Unproven)
		require.Equal(t, starved, sent.Slow != 0, "only a starved cell's silence is lateness")
	}
}
