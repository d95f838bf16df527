package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
