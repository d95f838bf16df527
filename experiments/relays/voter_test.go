package relays

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

const (
	ttl = 2 * time.Second
	lag = 500 * time.Millisecond
)

// testVoter times the one session that it holds.
type testVoter struct {
	*Voter
	session Session
}

// sync copies the session as it is now to the voter.
func (v *testVoter) sync() {
	v.Copy(func(visit func(Session) bool) { visit(v.session) })
}

func startVoter(known uint64) *testVoter {
	v := &testVoter{NewVoter(known, lag, 0), Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5}}
	v.sync()
	return v
}

func (v *testVoter) pass(period time.Duration, inTouch bool) {
	for end := v.now + period; v.now < end; {
		v.SetTime(v.now+100*time.Millisecond, inTouch)
	}
}

func (v *testVoter) acknowledges(sequence uint64) bool { return v.vouches(sequence, false) }

func (v *testVoter) vouches(sequence uint64, unproven bool) bool {
	v.sync()
	vouched := false
	digest := &wire.Digest{Sessions: []uint64{1}, Sequences: []uint64{sequence}, Unproven: []bool{unproven}}
	v.Hear("r", digest, true, &wire.DigestAck{}, func(ack *wire.DigestAck) { vouched = !ack.Echoes[0] })
	return vouched
}

// believedFor reports whether the voter reports the session, and for how much longer it may believe.
func (v *testVoter) believedFor() (left time.Duration, reports bool) {
	v.sync()
	report, _, _ := v.Report()
	if len(report.Silent) == 0 {
		return 0, false
	}
	return time.Duration(report.SilentLeftUs[0]) * time.Microsecond, true
}

func (v *testVoter) reports() bool {
	_, reports := v.believedFor()
	return reports
}

// untilReport is how much more silence it takes until the voter has reported the session, and heirs may act.
func (v *testVoter) untilReport() time.Duration {
	began := v.now
	for !v.reports() {
		v.pass(100*time.Millisecond, true)
	}
	left, _ := v.believedFor()
	return v.now + left - began
}

func TestWhatCountsAsSilence(t *testing.T) {
	for name, test := range map[string]struct {
		act  func(*testVoter)
		left time.Duration
	}{
		"nothing":             {func(*testVoter) {}, ttl - time.Second},
		"a new renewal":       {func(v *testVoter) { v.acknowledges(8) }, ttl},
		"a repeated renewal":  {func(v *testVoter) { v.acknowledges(7) }, ttl - time.Second},
		"an unproven renewal": {func(v *testVoter) { v.vouches(8, true) }, ttl},
		"a new round":         {func(v *testVoter) { v.session.Round++ }, ttl - time.Second},
		"a pause":             {func(v *testVoter) { v.SetTime(v.now+time.Hour, true) }, ttl - time.Second - maxStep},
		"losing touch":        {func(v *testVoter) { v.pass(time.Minute, false) }, ttl - time.Second + lag},
		"new voters":          {func(v *testVoter) { v.Outwait() }, ttl},
		"a new attachment":    {func(v *testVoter) { v.session.Attachment++ }, ttl + grace},
		"a home arriving":     {func(v *testVoter) { v.session.AdoptedAt, v.session.ArrivedAt = 9, 9 }, ttl + grace},
		"a further home":      {func(v *testVoter) { v.session.AdoptedAt = 9 }, ttl},
	} {
		v := startVoter(0)
		v.acknowledges(7)
		v.pass(time.Second, true)
		test.act(v)
		require.Equal(t, test.left, v.untilReport(), name)
	}
	require.Equal(t, ttl+grace, startVoter(5).untilReport(), "after a restart")
}

func TestReportBindsTheVoterUntilANewRound(t *testing.T) {
	v := startVoter(0)
	v.untilReport()
	require.False(t, v.acknowledges(1))
	report, _, _ := v.Report()
	require.Empty(t, report.Silent)
	require.Equal(t, []uint64{5}, report.HeardRounds)
	v.session.Round = 6
	require.True(t, v.acknowledges(1))
}

func TestCallIsAnsweredAsItsRenewalWouldBe(t *testing.T) {
	onRoll := encodeRoll([]row{{session: 1, sequence: 10, standing: standing{attachment: 5}}})
	for name, test := range map[string]struct {
		act                       func(*testVoter)
		roll                      *wire.Roll
		unknown, excepted, listed bool
	}{
		"as on the roll":  {act: func(*testVoter) {}, roll: onRoll},
		"an unknown roll": {act: func(*testVoter) {}, unknown: true},
		"a ragged roll":   {act: func(*testVoter) {}, roll: &wire.Roll{Sessions: []uint64{1}}, unknown: true},
		"reported":        {act: func(v *testVoter) { v.untilReport() }, roll: onRoll, excepted: true, listed: true},
		"a new barrier":   {act: func(v *testVoter) { v.session.Barrier = 3 }, roll: onRoll, excepted: true, listed: true},
		"attached anew":   {act: func(v *testVoter) { v.session.Attachment = 9 }, roll: onRoll, excepted: true, listed: true},
	} {
		v, acks := startVoter(0), 0
		test.act(v)
		v.sync()
		digest := &wire.Digest{Calls: []*wire.RollCall{{Name: 7, Age: 4, Codes: []byte{onTime + 1}, Roll: test.roll}}}
		v.Hear("r", digest, true, &wire.DigestAck{}, func(ack *wire.DigestAck) {
			acks++
			require.Equal(t, test.unknown, ack.Answers[0].Unknown, name)
			require.Equal(t, test.excepted, len(ack.Answers[0].Except) > 0, name)
			require.Equal(t, test.listed, len(ack.Sessions) > 0, name)
		})
		require.Equal(t, 1, acks, name)
		require.Equal(t, test.unknown, v.Heard(1) != 15, name)
	}
}

func TestCallRenewsTheTimerThatIsReported(t *testing.T) {
	for name, replace := range map[string]func(*testVoter){
		"a new attachment": func(v *testVoter) { v.session.Attachment++ },
		"gone and back":    func(v *testVoter) { v.session.ID++; v.sync(); v.session.ID-- },
	} {
		v := startVoter(0)
		call := func(age uint64) {
			roll := encodeRoll([]row{{session: 1, sequence: 10, standing: standing{attachment: 5}}})
			digest := &wire.Digest{Calls: []*wire.RollCall{{Name: 7, Age: age, Codes: []byte{onTime}, Roll: roll}}}
			v.Hear("r", digest, true, &wire.DigestAck{}, func(*wire.DigestAck) {})
		}
		call(1)
		replace(v)
		v.sync()
		v.pass(time.Second, true)
		call(2)
		require.Equal(t, ttl, v.untilReport(), name)
	}
}

// Heard is the highest sequence that the voter has heard of a session.
func (v *Voter) Heard(id lease.SessionID) uint64 {
	if t := v.timers[id]; t != nil {
		return t.sequence
	}
	return 0
}

func TestNoHeirActsWithinATTLOfAnAcknowledgedRenewal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := startVoter(0)
		// Renewal n is sent at the latest when it is first heard of.
		sentAt, promised := []time.Duration{0}, time.Duration(0)
		t.Repeat(map[string]func(*rapid.T){
			"time": func(t *rapid.T) {
				v.pass(time.Duration(rapid.IntRange(0, 15).Draw(t, "tenths"))*100*time.Millisecond, rapid.IntRange(0, 3).Draw(t, "touch") > 0)
			},
			"send": func(*rapid.T) { sentAt = append(sentAt, v.now) },
			"hear": func(t *rapid.T) {
				if n := rapid.IntRange(0, len(sentAt)-1).Draw(t, "sequence"); v.vouches(uint64(n), rapid.Bool().Draw(t, "unproven")) && n > 0 {
					promised = max(promised, sentAt[n]+ttl)
				}
			},
			"keep": func(*rapid.T) { v.session.Round++ },
			"report": func(t *rapid.T) {
				left, reports := v.believedFor()
				require.False(t, reports && v.now+left < promised)
			},
		})
	})
}

func TestAVoterThatKeepsRunningLateWaitsLonger(t *testing.T) {
	for name, test := range map[string]struct {
		ttl, overdue time.Duration
		every        int
		silence      time.Duration
	}{
		"on time":         {ttl, punctual, 1, ttl},
		"one long pause":  {ttl, time.Hour, 1000, ttl},
		"now and then":    {ttl, 100 * time.Millisecond, 10, ttl},
		"starved":         {ttl, 90 * time.Millisecond, 1, ttl + maxAllowance},
		"the longest TTL": {limits.MaximumTTL, 90 * time.Millisecond, 1, limits.MaximumTTL},
	} {
		t.Run(name, func(t *testing.T) {
			v := startVoter(0)
			v.session.TTL, v.session.Attachment = test.ttl, 6
			v.acknowledges(1)
			for step := 0; !v.reports(); step++ {
				if v.pass(100*time.Millisecond, true); step%test.every == 0 {
					v.Overdue(test.overdue)
				}
			}
			left, _ := v.believedFor()
			require.Equal(t, test.silence-min(mostHold, test.ttl/holdShare), v.now)
			require.GreaterOrEqual(t, v.now+left, test.ttl)
			v.Overdue(time.Hour)
			v.Overdue(time.Hour)
			require.True(t, v.reports(), "lateness took a report back")
		})
	}
}

func TestUnprovenRenewalsKeepASessionOnlySoLong(t *testing.T) {
	for ttl, kept := range map[time.Duration]time.Duration{
		limits.MinimumTTL: unprovenLife, limits.DefaultTTL: unprovenLife, limits.MaximumTTL: limits.MaximumTTL,
	} {
		v := startVoter(0)
		v.session.TTL, v.session.Attachment = ttl, 6
		sequence := uint64(1)
		v.sync()
		v.pass(grace, true)
		for v.acknowledges(sequence); !v.reports(); v.vouches(sequence, true) {
			v.pass(100*time.Millisecond, true)
			sequence++
		}
		require.InDelta(t, kept, v.now-grace, float64(100*time.Millisecond), "TTL %v", ttl)
	}
}

func TestASessionThatIsHeardOutlivesItsCellsWantOfALeader(t *testing.T) {
	v, sequence := startVoter(0), uint64(0)
	for v.now < time.Minute+settleFor-period {
		if v.pass(period, true); v.now <= time.Minute {
			v.Leaderless()
		}
		sequence++
		v.vouches(sequence, true)
		require.False(t, v.reports(), "at %v", v.now)
	}
	require.False(t, v.vouches(sequence+1, true))
	require.True(t, v.vouches(sequence+2, false))
}

func TestNoGraceTakesASilencePastTheLongestTTL(t *testing.T) {
	v := startVoter(0)
	v.session.TTL, v.session.Attachment, v.session.AdoptedAt, v.session.ArrivedAt = limits.MaximumTTL, 9, 9, 9
	require.Equal(t, limits.MaximumTTL, v.untilReport())
}

func TestTimings(t *testing.T) {
	const blip, roundTrip = time.Second, 100 * time.Millisecond
	require.Less(t, period+blip+repeatGap, limits.DefaultTTL-mostHold, "a blip gets no session reported")
	require.Less(t, 2*beatLead+period+roundTrip/2+blip+repeatGap+roundTrip, limits.DefaultTTL*31/32, "nor put in doubt")
	require.Less(t, repeatFrom+period, blip, "repeats have begun when a blip ends")
	require.Greater(t, repeatUntil, period+blip+roundTrip)
	require.Greater(t, unprovenLife-limits.DefaultTTL, 2*period+blip+2*roundTrip, "renewals are still taken after a blip")
	require.Less(t, rollTrustedFor, blip)
	require.Greater(t, rideFor, mostHold+beatLead, "a controller that falls silent alone is not taken for a region")
	require.Less(t, (strandedBeats+2)*period+3*roundTrip, limits.DefaultTTL-mostHold, "a stranded relay's stand-in is heard in time, handshakes and all")
	require.Less(t, probeEvery, forgetAfter, "a stranded relay remembers that it is")
}

func TestASessionIsReportedEarliestIfItsRegionIsSilentToo(t *testing.T) {
	for repeats, early := range []time.Duration{mostHold, mostHold - period, mostHold - period} {
		v := startVoter(0)
		v.acknowledges(1)
		for range repeats {
			v.pass(period, true)
			v.acknowledges(1)
		}
		v.untilReport()
		left, _ := v.believedFor()
		require.Equal(t, []time.Duration{ttl - early, early}, []time.Duration{v.now, left}, "%d repeats", repeats)
	}
}
