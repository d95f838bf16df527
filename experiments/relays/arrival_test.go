package relays

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/lease"
)

func TestAnOwnerThatArrivesSilentGetsOnlyTheRestOfItsTTL(t *testing.T) {
	const ttl = 10 * time.Second
	for spent, left := range map[time.Duration]time.Duration{0: ttl, 4 * time.Second: 6 * time.Second, ttl: grace} {
		v := NewVoter(0, time.Second, 0)
		session := Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, AdoptedAt: 5, ArrivedAt: 5, Held: 1, Arrivals: []lease.Arrival{{Index: 5, Permits: lease.Permits{Spent: spent}}}}
		for range 2 {
			v.Copy(func(visit func(Session) bool) { visit(session) })
			require.Equal(t, left, v.timers[1].deadline)
			require.Equal(t, left, v.timers[1].believesUntil)
		}
		session.AdoptedAt, session.Arrivals = 6, append(session.Arrivals, lease.Arrival{Index: 6})
		v.Copy(func(visit func(Session) bool) { visit(session) })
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
		session := Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, Held: 1}
		v.Copy(func(visit func(Session) bool) { visit(session) })
		for now := time.Duration(0); now <= waited; now += 50 * time.Millisecond {
			v.SetTime(now, true)
		}
		session.Round, session.AdoptedAt, session.Arrivals, session.ListedSince = 9, 9, []lease.Arrival{{Index: 9, Permits: lease.Permits{Spent: test.spent}}}, test.since
		for range 2 {
			v.Copy(func(visit func(Session) bool) { visit(session) })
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
		"new voters": {func(v *Voter) { v.Outwait() }, ttl},
		"a renewal": {func(v *Voter) {
			v.Hear("r0", &wire.Digest{Sessions: []uint64{1}, Sequences: []uint64{1}, Unproven: []bool{false}}, true, &wire.DigestAck{}, func(*wire.DigestAck) {})
		}, ttl},
	} {
		v := NewVoter(0, time.Second, 0)
		session := Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, AdoptedAt: 5, ArrivedAt: 5, Held: 1, Arrivals: []lease.Arrival{{Index: 5}}}
		v.Copy(func(visit func(Session) bool) { visit(session) })
		for now := time.Duration(0); now <= waited; now += 50 * time.Millisecond {
			v.SetTime(now, true)
		}
		test.meanwhile(v)
		session.Arrivals = []lease.Arrival{{Index: 5, Permits: lease.Permits{Spent: ttl}}}
		v.Copy(func(visit func(Session) bool) { visit(session) })
		require.Equal(t, waited+test.left, v.timers[1].deadline, name)
		require.Equal(t, waited+test.left, v.timers[1].believesUntil, name)
	}
}

func TestASilentOwnerIsOwedNothingForThePauseOfItsNewCell(t *testing.T) {
	const ttl, paused = 10 * time.Second, 6 * time.Second
	for spent, left := range map[time.Duration]time.Duration{0: ttl, time.Second: ttl - time.Second, ttl: ttl - paused} {
		v := NewVoter(0, time.Second, 0)
		session := Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, ListedSince: 5}
		v.Copy(func(visit func(Session) bool) { visit(session) })
		v.SetTime(paused, true)
		session.AdoptedAt, session.ArrivedAt, session.Arrivals = 9, 9, []lease.Arrival{{Index: 9, Permits: lease.Permits{Spent: spent}}}
		v.Copy(func(visit func(Session) bool) { visit(session) })
		require.Equal(t, left, v.timers[1].deadline-v.clock)
		require.Equal(t, left, v.timers[1].believesUntil-v.now)
	}
}

// Homes arrive, their silence is reported late, and the voter pauses, hears renewals and looks at its cell, all at random.
func TestATimerOutlastsEveryBeliefAndNoMoreWhateverArrives(t *testing.T) {
	const ttl = 10 * time.Second
	for seed := range uint64(2000) {
		random, v := rand.New(rand.NewPCG(seed, 0)), NewVoter(0, time.Second, 0)
		session := Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, ListedSince: 5, Held: 1}
		look := func() { v.Copy(func(visit func(Session) bool) { visit(session) }) }
		look()
		var frozenAt []time.Duration
		var sequence uint64
		believes := ttl
		for range 12 {
			v.SetTime(v.now+time.Duration(random.IntN(3))*time.Duration(random.IntN(1000))*time.Millisecond, true)
			session.Arrivals = slices.Clone(session.Arrivals)
			switch n := len(frozenAt); random.IntN(7) {
			case 0, 1, 2:
				frozen := time.Duration(random.IntN(10)) * time.Second
				session.AdoptedAt = max(session.AdoptedAt, 6) + 1
				session.Arrivals = append(session.Arrivals, lease.Arrival{Index: session.AdoptedAt, Permits: lease.Permits{Spent: frozen / time.Duration(1+random.IntN(3))}})
				frozenAt, believes = append(frozenAt, v.now-frozen), max(believes, v.now-frozen+ttl)
			case 3, 4:
				if n > 0 {
					i := random.IntN(n)
					session.Arrivals[i].Spent = v.now - frozenAt[i]
				}
			case 5:
				sequence++
				v.Hear("r0", &wire.Digest{Sessions: []uint64{1}, Sequences: []uint64{sequence}, Unproven: []bool{false}}, true, &wire.DigestAck{}, func(*wire.DigestAck) {})
				if v.timers[1].sequence == sequence {
					believes = v.now + ttl
				}
			}
			if random.IntN(3) > 0 {
				look()
				require.GreaterOrEqual(t, v.timers[1].believesUntil, believes, "seed %d", seed)
				require.GreaterOrEqual(t, v.timers[1].deadline-v.clock, believes-v.now, "seed %d", seed)
			}
		}
		if sequence == 0 && len(frozenAt) > 0 {
			for i := range frozenAt {
				session.Arrivals[i].Spent = v.now - frozenAt[i]
			}
			look()
			require.LessOrEqual(t, v.timers[1].believesUntil, max(believes, v.now+grace), "seed %d", seed)
			require.LessOrEqual(t, v.timers[1].deadline-v.clock, max(believes-v.now, grace)+v.now-v.clock, "seed %d", seed)
		}
	}
}

func TestARenewalThatHasWaitedOutAPauseStartsNoLongTTLAgain(t *testing.T) {
	const ttl, paused = 10 * time.Second, 6 * time.Second
	v := &testVoter{NewVoter(0, lag, 0), Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, ListedSince: 5, Held: 1}}
	v.sync()
	v.pass(2*time.Second, true)
	require.True(t, v.acknowledges(1))
	v.SetTime(v.now+paused, false)
	require.False(t, v.acknowledges(2))
	v.session.AdoptedAt, v.session.Arrivals = 9, []lease.Arrival{{Index: 9, Permits: lease.Permits{Spent: paused}}}
	v.sync()
	require.Equal(t, ttl-paused, v.timers[1].deadline-v.clock)
	t.Log("an owner that lives is soon taken again")
	v.pass(staleFor, true)
	require.True(t, v.acknowledges(3))
	require.Equal(t, ttl, v.timers[1].deadline-v.clock)
}

func TestAHomeThatArrivedJustBeforeAPauseKeepsNoSilentOwnerForLonger(t *testing.T) {
	const ttl, paused = 10 * time.Second, 6 * time.Second
	for _, renewalWaited := range []bool{false, true} {
		first := lease.Arrival{Home: "first", Index: 5}
		v := &testVoter{NewVoter(0, lag, 0), Session{ID: 1, TTL: ttl, Attachment: 5, Round: 5, AdoptedAt: 5, Held: 1, Arrivals: []lease.Arrival{first}}}
		v.sync()
		if v.SetTime(paused, false); renewalWaited {
			require.False(t, v.acknowledges(1))
		}
		v.session.AdoptedAt, v.session.Arrivals = 9, []lease.Arrival{first, {Home: "second", Index: 9, Permits: lease.Permits{Spent: paused}}}
		v.sync()
		require.Equal(t, ttl-paused, v.timers[1].deadline-v.clock)
	}
}
