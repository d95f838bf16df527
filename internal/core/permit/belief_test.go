package permit

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func endOf(r *Register, session lease.Session) time.Duration {
	ends, _ := r.update(session).beliefEnds(nil)
	return ends
}

func only(session lease.Session) func(func(lease.Session) bool) {
	return slices.Values([]lease.Session{session})
}

func TestAPermitThatARegisterHasMissedIsTheLongest(t *testing.T) {
	for _, missed := range []lease.Session{{Touched: 2}, {AdoptedAt: 2}} {
		r := NewRegister(0)
		r.Attached(lease.Session{})
		require.Equal(t, Longest, endOf(r, missed))
	}
}

func TestASnapshotBuysASilentSessionNoTime(t *testing.T) {
	r, session := NewRegister(0), lease.Session{ID: 1, Attachment: 1, Touched: 2}
	r.Touch(session, &wire.Touch{}, &wire.Touch_Session{LastsMs: 10_000}, 0)
	r.SetTime(8*time.Second, true, true)
	r.Loaded(9, only(session), nil)
	require.Equal(t, withDrift(permitTime), endOf(r, session))
}

func TestManyHomesAtOnceBuyNoTime(t *testing.T) {
	r, session := NewRegister(0), lease.Session{ID: 1, Attachment: 1}
	for i := range uint64(64) {
		session.AdoptedAt = i + 1
		r.Arrived(session, fmt.Sprint(i), i+1, i == 0)
		r.Brought(1, lease.Arrival{Home: fmt.Sprint(i), Index: i + 1, Permits: lease.Permits{Spent: Longest - time.Second}})
	}
	require.Equal(t, time.Second, endOf(r, session))
}

func TestAVotersDatesCountOnlyForPermitsThatItHasApplied(t *testing.T) {
	session := lease.Session{ID: 1, Attachment: 1, Touched: 5}
	peer, r := NewRegister(0), NewRegister(0)
	peer.Touch(session, &wire.Touch{}, &wire.Touch_Session{LastsMs: 4000}, 0)
	r.Loaded(5, only(session), nil)
	r.Learn(peer.Dates(4)[0])
	require.Equal(t, Longest, endOf(r, session))
	r.Learn(peer.Dates(5)[0])
	require.Greater(t, endOf(r, session), endOf(peer, session))
	require.Less(t, endOf(r, session), 4300*time.Millisecond)
}

func TestDatesFitADatagram(t *testing.T) {
	r := NewRegister(0)
	for id := range lease.SessionID(2 * mostDates) {
		r.update(lease.Session{ID: id, Touched: 1}).servedWhenDue = -settleTime
	}
	r.SetTime(0, true, true)
	answers := r.Dates(math.MaxUint64)
	require.Len(t, answers, mostDates/datesPerDatagram)
	require.LessOrEqual(t, (&wire.Envelope{Group: math.MaxUint64, Dates: answers[0]}).SizeVT(), transport.MaxDatagram)
}

func TestAReplacedPermitIsBelievedForItsNodesTTL(t *testing.T) {
	r, session := NewRegister(0), lease.Session{ID: 1, TTL: limits.MinimumTTL}
	r.Touch(session, &wire.Touch{Holder: 1, Number: 1}, &wire.Touch_Session{LastsMs: 10_000, TtlMs: 9000}, 0)
	r.Touch(session, &wire.Touch{Holder: 1, Number: 2}, &wire.Touch_Session{LastsMs: 10_000, TtlMs: 9000, Supports: []uint64{1, 2, 3}}, 0)
	r.Hear(&wire.Withdrawal{Sessions: []uint64{1, 1}, Supports: []uint64{1, 2}, LeftUs: []uint32{0, 0}})
	require.Equal(t, withDrift(9*time.Second), endOf(r, session))
}
