package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	ttl = 2 * time.Second
	lag = 500 * time.Millisecond
)

// testVoter times the one session that it holds.
type testVoter struct {
	*Voter
	session lease.Session
}

func (v *testVoter) Session(id lease.SessionID) (lease.Session, bool) {
	return v.session, id == v.session.ID
}
func (v *testVoter) Sessions(visit func(lease.Session) bool) { visit(v.session) }

func startVoter(known uint64) *testVoter {
	v := &testVoter{session: lease.Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5}}
	v.Voter = NewVoter(v, known, lag, 0)
	v.Report()
	return v
}

func (v *testVoter) pass(period time.Duration, inTouch bool) {
	for end := v.now + period; v.now < end; {
		v.SetTime(v.now+100*time.Millisecond, inTouch)
	}
}

func (v *testVoter) acknowledges(sequence uint64) bool {
	answered := false
	digest := &wire.Digest{Sessions: []uint64{1}, Sequences: []uint64{sequence}}
	v.Hear(digest, true, &wire.DigestAck{}, func(ack *wire.DigestAck) { answered = len(ack.Sessions) > 0 })
	return answered
}

func (v *testVoter) reports() bool {
	report, _, _ := v.Report()
	return len(report.Silent) > 0
}

// untilReport is how much more silence it takes.
func (v *testVoter) untilReport() time.Duration {
	began := v.now
	for !v.reports() {
		v.pass(100*time.Millisecond, true)
	}
	return v.now - began
}

func TestWhatCountsAsSilence(t *testing.T) {
	for name, test := range map[string]struct {
		act  func(*testVoter)
		left time.Duration
	}{
		"nothing":            {func(*testVoter) {}, ttl - time.Second},
		"a new renewal":      {func(v *testVoter) { v.acknowledges(8) }, ttl},
		"a repeated renewal": {func(v *testVoter) { v.acknowledges(7) }, ttl - time.Second},
		"a probe":            {func(v *testVoter) { v.acknowledges(0) }, ttl - time.Second},
		"a new round":        {func(v *testVoter) { v.session.Round++ }, ttl - time.Second},
		"a pause":            {func(v *testVoter) { v.SetTime(v.now+time.Hour, true) }, ttl - time.Second - maxStep},
		"losing touch":       {func(v *testVoter) { v.pass(time.Minute, false) }, ttl - time.Second + lag},
		"new voters":         {func(v *testVoter) { v.Restart() }, ttl},
		"a new attachment":   {func(v *testVoter) { v.session.Attachment++ }, ttl},
		"a home arriving":    {func(v *testVoter) { v.session.AdoptedAt, v.session.ArrivedAt = 9, 9 }, ttl + grace},
		"a further home":     {func(v *testVoter) { v.session.AdoptedAt = 9 }, ttl},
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
	require.True(t, v.acknowledges(0), "a probe is always answered")
	report, _, _ := v.Report()
	require.Empty(t, report.Silent)
	require.Equal(t, []uint64{5}, report.HeardRounds)
	v.session.Round = 6
	require.True(t, v.acknowledges(1))
}

func TestCallIsAnsweredAsItsRenewalWouldBe(t *testing.T) {
	onRoll := encodeRoll([]row{{1, 10, standing{attachment: 5}}})
	for name, test := range map[string]struct {
		act                       func(*testVoter)
		roll                      *wire.Roll
		unknown, excepted, listed bool
	}{
		"as on the roll":  {act: func(*testVoter) {}, roll: onRoll},
		"an unknown roll": {act: func(*testVoter) {}, unknown: true},
		"a ragged roll":   {act: func(*testVoter) {}, roll: &wire.Roll{Sessions: []uint64{1}}, unknown: true},
		"reported":        {act: func(v *testVoter) { v.untilReport() }, roll: onRoll, excepted: true},
		"a new barrier":   {act: func(v *testVoter) { v.session.Barrier = 3 }, roll: onRoll, excepted: true, listed: true},
		"attached anew":   {act: func(v *testVoter) { v.session.Attachment = 9 }, roll: onRoll, excepted: true, listed: true},
	} {
		v, acks := startVoter(0), 0
		test.act(v)
		digest := &wire.Digest{Calls: []*wire.RollCall{{Name: 7, Age: 4, Codes: []byte{onTime + 1}, Roll: test.roll}}}
		v.Hear(digest, true, &wire.DigestAck{}, func(ack *wire.DigestAck) {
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
		"gone and back":    func(v *testVoter) { v.session.ID++; v.Report(); v.session.ID-- },
	} {
		v := startVoter(0)
		call := func(age uint64) {
			roll := encodeRoll([]row{{1, 10, standing{attachment: 5}}})
			digest := &wire.Digest{Calls: []*wire.RollCall{{Name: 7, Age: age, Codes: []byte{onTime}, Roll: roll}}}
			v.Hear(digest, true, &wire.DigestAck{}, func(*wire.DigestAck) {})
		}
		call(1)
		replace(v)
		v.Report()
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

func TestNoReportWithinATTLOfAnAcknowledgedRenewal(t *testing.T) {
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
				if n := rapid.IntRange(0, len(sentAt)-1).Draw(t, "sequence"); v.acknowledges(uint64(n)) && n > 0 {
					promised = max(promised, sentAt[n]+ttl)
				}
			},
			"keep":   func(*rapid.T) { v.session.Round++ },
			"report": func(t *rapid.T) { require.False(t, v.reports() && v.now < promised) },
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
			v.session.TTL = test.ttl
			v.acknowledges(1)
			for step := 0; !v.reports(); step++ {
				if v.pass(100*time.Millisecond, true); step%test.every == 0 {
					v.Overdue(test.overdue)
				}
			}
			require.Equal(t, test.silence, v.now)
			v.Overdue(time.Hour)
			v.Overdue(time.Hour)
			require.True(t, v.reports(), "lateness took a report back")
		})
	}
}
