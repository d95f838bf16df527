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

// The first of eight sessions is last touched at 6 s, and its cell is swamped from 1 s on.
func TestASwampedCellEndsASessionThatItsSponsorsMiss(t *testing.T) {
	const lastTouch, withdrawnAt = 6 * time.Second, 12 * time.Second
	for name, c := range map[string]struct {
		unnamed, supported, retracted, allLate bool
		endsAt                                 time.Duration
	}{
		"its permit names supports":    {endsAt: withdrawnAt + touchEvery},
		"its last permit names none":   {unnamed: true, endsAt: lastTouch + permitTime + period},
		"its sponsors hear it":         {supported: true, endsAt: Never},
		"they hear it again":           {retracted: true, endsAt: Never},
		"the others' touches wait too": {allLate: true, endsAt: Never},
	} {
		t.Run(name, func(t *testing.T) {
			var sessions []lease.Session
			for id := range lease.SessionID(8) {
				sessions = append(sessions, lease.Session{ID: id + 1, TTL: limits.DefaultTTL, Attachment: 1})
			}
			r := NewRegister(0)
			r.Copy(slices.Values(sessions))
			endsAt := Never
			for now := time.Duration(0); now < time.Minute && endsAt == Never; now += period {
				r.Excused = now >= time.Second
				r.SetTime(now, true, !r.Excused)
				for _, session := range sessions {
					if now%touchEvery != 0 || now > lastTouch && (session.ID == 1 || c.allLate) {
						continue
					}
					part := &wire.Touch_Session{LastsMs: uint32(permitTime.Milliseconds()), Supports: []uint64{1, 2, 3}}
					if c.unnamed && now == lastTouch {
						part.Supports = nil
					}
					r.Touch(session, &wire.Touch{Holder: 1, Number: uint64(now)}, part, now)
				}
				if !c.supported && now == withdrawnAt || c.retracted && now == withdrawnAt+2*time.Second {
					r.Hear(&wire.Withdrawal{Sessions: []uint64{1, 1}, Supports: []uint64{1, 2}, LeftUs: []uint32{0, 0}, Retracted: now > withdrawnAt})
				}
				if verdicts, _ := r.Judge(0); len(verdicts) > 0 {
					require.Len(t, verdicts, 1)
					endsAt = now
				}
			}
			require.Equal(t, c.endsAt, endsAt)
		})
	}
}

// A known issue: a touch can wait longer than this for a starved leader, and the session may just have been handed a record.
func TestAStarvedCellStillEndsANewSessionWhoseFirstTouchIsLate(t *testing.T) {
	r := NewRegister(0)
	r.Starved = true
	r.Copy(slices.Values([]lease.Session{{ID: 1, TTL: limits.DefaultTTL, Attachment: 1}}))
	var verdicts []Verdict
	for now := time.Duration(0); now < settleTime+touchGap; now += period {
		r.SetTime(now, true, true)
		verdicts, _ = r.Judge(0)
	}
	require.NotEmpty(t, verdicts, "the known issue is gone")
}
