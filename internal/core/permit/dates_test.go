package permit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestATouchThatComesLateOrAgainBuysNoTime(t *testing.T) {
	const later = 30 * time.Second
	for name, c := range map[string]struct {
		touch      *wire.Touch
		after      uint64
		at, sentBy time.Duration
	}{
		"a repeat":                {touch: &wire.Touch{Holder: 1, Number: 5}, at: 3 * time.Second},
		"one that was overtaken":  {touch: &wire.Touch{Holder: 1, Number: 4}, at: 3 * time.Second},
		"the next":                {touch: &wire.Touch{Holder: 1, Number: 6}, at: 3 * time.Second, sentBy: 3 * time.Second},
		"another node's":          {touch: &wire.Touch{Holder: 3, Number: 5}, at: 3 * time.Second, sentBy: 3 * time.Second},
		"one with a quick anchor": {touch: &wire.Touch{Holder: 1, Number: 6}, after: 2, at: later + 8*time.Second, sentBy: withDrift(later)},
	} {
		r := NewRegister(0)
		session := lease.Session{ID: 1, TTL: limits.DefaultTTL, Attachment: 1, Touched: 2}
		r.Touch(session, &wire.Touch{Holder: 1, Number: 5}, &wire.Touch_Session{LastsMs: 4000}, 0)
		r.SetTime(c.at, true, true)
		session.Touched++
		r.Touch(session, c.touch, &wire.Touch_Session{LastsMs: 4000, After: c.after, AfterMs: uint32(later.Milliseconds())}, c.at)
		ends, _ := r.entries[1].beliefEnds(nil)
		require.Equal(t, c.sentBy+withDrift(trialTime), ends, name)
	}
}

func TestSponsorsTellOfASessionThatItsNodeHasAbandoned(t *testing.T) {
	for _, abandons := range []bool{false, true} {
		s := newStage(t)
		s.start(limits.DefaultTTL)
		s.run(5 * time.Second)
		if abandons {
			s.holder.Abandon(theSession)
		}
		s.holder.Close(theSession)
		s.run(2 * time.Second)
		require.Equal(t, abandons, s.ended)
	}
}

// A trial is logged at 0 s and answered at 7 s, when the permit before it has 3 s left. The node then asks for a whole one.
func TestOnSlowDisksAnEarlyExpiryLetsTheNodeActOnItsLastAnswer(t *testing.T) {
	const commitTime = 7 * time.Second
	r := NewRegister(0)
	session := lease.Session{ID: 1, TTL: limits.DefaultTTL, Attachment: 1}
	r.Copy(slices.Values([]lease.Session{session}))
	r.Touch(session, &wire.Touch{Holder: 1, Number: 1}, &wire.Touch_Session{LastsMs: 10_000}, 0)
	now := time.Duration(0)
	for ; now <= commitTime; now += period {
		r.SetTime(now, true, true)
	}
	r.Touch(session, &wire.Touch{Holder: 3, Number: 1}, &wire.Touch_Session{LastsMs: 4000}, 0)
	for _, ended := range []int{0, 0, 1} {
		verdicts, _ := r.Judge(commitTime)
		require.Len(t, verdicts, ended, now)
		r.SetTime(now, true, true)
		now += period
	}
}
