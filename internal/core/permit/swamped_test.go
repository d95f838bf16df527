package permit_test

import (
	"testing"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/wire"
)

// swampedCellEndsDeadOwnerAt runs a swamped cell of ten sessions for a minute. The first dies at once, and its sponsors
// withdraw at 4 s. Of the others, only so many have their touches saved.
func swampedCellEndsDeadOwnerAt(timely int) time.Duration {
	sessions := make([]lease.Session, 10)
	register := permit.NewRegister(0)
	register.Copy(func(visit func(lease.Session) bool) {
		for i := range sessions {
			sessions[i] = lease.Session{ID: lease.SessionID(i + 1), Attachment: 1, TTL: 2 * time.Second}
			visit(sessions[i])
		}
	})
	register.Excused = true
	supports := []uint64{1, 2, 3}
	index := uint64(1)
	for now := time.Duration(0); now < time.Minute; now += 100 * time.Millisecond {
		register.SetTime(now, true, false)
		for i, session := range sessions {
			inTime := i > 0 && i <= timely
			if now == 0 || inTime && now%(3*time.Second) == 0 {
				index++
				session.Touched = index
				part := &wire.Touch_Session{LastsMs: 10_000, Supports: supports}
				register.Touch(session, &wire.Touch{Holder: 1, Number: index}, part, now)
			}
		}
		if now == 4*time.Second {
			for _, support := range supports {
				register.Hear(&wire.Withdrawal{Sessions: []uint64{1}, Supports: []uint64{support}, LeftUs: []uint32{0}})
			}
		}
		verdicts, _ := register.Judge(0)
		if len(verdicts) > 0 && verdicts[0].Session == 1 {
			return now
		}
	}
	return permit.Never
}

// A known issue: promise 3 allows 15 s.
func TestASwampedCellStillEndsNobodyWhileMostTouchesAreLate(t *testing.T) {
	if at := swampedCellEndsDeadOwnerAt(9); at > 15*time.Second {
		t.Fatalf("with all other touches in time, the dead owner was ended at %v", at)
	}
	if at := swampedCellEndsDeadOwnerAt(2); at != permit.Never {
		t.Fatalf("the dead owner was ended at %v: turn this test round, and update the known issues", at)
	}
}
