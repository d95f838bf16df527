package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/wire"
)

// lookout has a hundred sessions, which renew twice a second.
type lookout struct {
	scouts
	now   time.Time
	turns int
}

func newLookout() *lookout {
	l := &lookout{now: time.Now()}
	l.sent = func() { l.turns++ }
	return l
}

// told lists the sessions that hear of a blocked cell at their next renewals, of those from first on.
func (l *lookout) told(first, cell uint64, most int) (sessions []uint64) {
	l.now = l.now.Add(time.Second / 2)
	for session := first; session < 100; session++ {
		if l.admit(session, cell, most, l.now) {
			sessions = append(sessions, session)
		}
	}
	return sessions
}

func TestFewSessionsLookForAnotherNodeUntilOneFindsIt(t *testing.T) {
	for _, most := range []int{1, mostScouts} {
		l := newLookout()
		for range 20 {
			require.Len(t, l.told(0, 7, most), most)
		}
		require.Equal(t, most, l.turns, "the same ones go on")
		l.escaped(l.now)
		require.Len(t, l.told(0, 7, most), 100)
		l.now = l.now.Add(followFor)
		require.Len(t, l.told(0, 7, most), most)
	}
}

func TestACellThatIsDownKeepsNoScoutFromAnother(t *testing.T) {
	l := newLookout()
	require.Len(t, l.told(0, 7, mostScouts), mostScouts)
	require.Equal(t, []uint64{50}, l.told(50, 8, 1))
}

func TestAScoutThatHangsOrNeverLooksLosesItsTurn(t *testing.T) {
	l := newLookout()
	require.Equal(t, []uint64{0}, l.told(0, 7, 1))
	l.now = l.now.Add(turnLapses)
	require.Equal(t, []uint64{1}, l.told(1, 7, 1))
	for began := l.now; l.now.Sub(began) <= longestTurn; {
		l.told(1, 7, 1)
	}
	require.Equal(t, []uint64{2}, l.told(1, 7, 1))
}

func TestOnlySessionsWithLeasesToLoseScoutTogether(t *testing.T) {
	owed := &reading{owedSince: time.Now().Add(-time.Minute)}
	require.Equal(t, 1, (&session{}).scoutsFor(&link{}), "a standby")
	require.Equal(t, mostScouts, (&session{}).scoutsFor(&link{holds: true}), "an owner")
	require.Equal(t, mostScouts, (&session{renewedAt: time.Now()}).scoutsFor(&link{reading: owed}), "an heir")
	require.Equal(t, 1, (&session{shared: true}).scoutsFor(&link{holds: true}), "no neighbour has time")
}

func TestAnHeirThatWaitsForItsTurnInABurstMissesNothing(t *testing.T) {
	s, now := &session{server: &Server{}}, time.Now()
	l := &link{cell: 1, reading: &reading{owedSince: now.Add(-time.Minute)}}
	page := slices.Repeat([]*wire.Grant{{Kind: wire.Grant_GRANTED}}, fewGrants+1)
	s.server.inheritances.note(2, page)
	s.server.inheritances.note(1, page[:1])
	require.True(t, s.misses(l, now), "another cell's burst, or a handoff, is no excuse")
	s.server.inheritances.note(1, page)
	require.False(t, s.misses(l, now))
	require.True(t, s.misses(l, time.Now().Add(permit.OverdueAfter)), "the pages have stopped")
}

func TestAStarvedNodeIsOnlySlowIfNoOtherWouldDoBetter(t *testing.T) {
	starved, swamped := strain.Reading{Starved: true}, strain.Reading{Starved: true, Full: true}
	guest := &session{}
	guest.guest.Store(true)
	require.True(t, (&session{shared: true}).onlySlow(starved))
	require.False(t, (&session{shared: true}).onlySlow(strain.Reading{Full: true}), "it is punctual")
	require.False(t, (&session{}).onlySlow(swamped), "a neighbour has time to spare")
	require.True(t, guest.onlySlow(swamped))
	require.False(t, guest.onlySlow(starved))
}
