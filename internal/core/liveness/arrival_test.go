package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

func TestAnOwnerThatArrivesSilentGetsOnlyTheRestOfItsTTL(t *testing.T) {
	const ttl = 10 * time.Second
	for spent, left := range map[time.Duration]time.Duration{0: ttl, 4 * time.Second: 6 * time.Second, ttl: grace} {
		v := NewVoter(0, time.Second, 0)
		session := lease.Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, AdoptedAt: 5, ArrivedAt: 5, Held: 1, Spent: spent}
		for range 2 {
			v.Copy(func(visit func(lease.Session) bool) { visit(session) })
			require.Equal(t, left, v.timers[1].deadline)
			require.Equal(t, left, v.timers[1].believesUntil)
		}
		session.AdoptedAt, session.Spent = 6, 0
		v.Copy(func(visit func(lease.Session) bool) { visit(session) })
		require.Equal(t, ttl, v.timers[1].deadline, "another home has arrived")
	}
}

func TestAKnownOwnerThatArrivesSilentKeepsOnlyWhatItWasOwed(t *testing.T) {
	const ttl, waited = 10 * time.Second, 6 * time.Second
	for name, test := range map[string]struct {
		spent, left time.Duration
		since       uint64
	}{
		"as silent there as here":     {spent: waited, since: 5, left: ttl - waited},
		"heard there for longer":      {spent: time.Second, since: 5, left: ttl - time.Second},
		"heard here for longer":       {spent: ttl, since: 5, left: ttl - waited},
		"after an arrival it had not": {spent: waited, since: 7, left: ttl},
	} {
		v := NewVoter(0, time.Second, 0)
		session := lease.Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, Held: 1}
		v.Copy(func(visit func(lease.Session) bool) { visit(session) })
		for now := time.Duration(0); now <= waited; now += 50 * time.Millisecond {
			v.SetTime(now, true)
		}
		session.Round, session.AdoptedAt, session.Spent, session.SpentSince = 9, 9, test.spent, test.since
		for range 2 {
			v.Copy(func(visit func(lease.Session) bool) { visit(session) })
			require.Equal(t, waited+test.left, v.timers[1].deadline, name)
			require.Equal(t, waited+test.left, v.timers[1].believesUntil, name)
		}
	}
}

func TestSilenceThatIsReportedAfterAnArrivalCountsUnlessTheTimerHasStartedAgain(t *testing.T) {
	const ttl, waited = 10 * time.Second, time.Second
	for name, test := range map[string]struct {
		meanwhile func(*Voter)
		left      time.Duration
	}{
		"nothing":    {func(*Voter) {}, grace - waited},
		"new voters": {(*Voter).Restart, ttl},
		"a renewal": {func(v *Voter) {
			v.Hear("r0", &wire.Digest{Sessions: []uint64{1}, Sequences: []uint64{1}, Unproven: []bool{false}}, true, &wire.DigestAck{}, func(*wire.DigestAck) {})
		}, ttl},
	} {
		v := NewVoter(0, time.Second, 0)
		session := lease.Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, AdoptedAt: 5, ArrivedAt: 5, Held: 1}
		v.Copy(func(visit func(lease.Session) bool) { visit(session) })
		for now := time.Duration(0); now <= waited; now += 50 * time.Millisecond {
			v.SetTime(now, true)
		}
		test.meanwhile(v)
		session.Spent = ttl
		v.Copy(func(visit func(lease.Session) bool) { visit(session) })
		require.Equal(t, waited+test.left, v.timers[1].deadline, name)
		require.Equal(t, waited+test.left, v.timers[1].believesUntil, name)
	}
}
