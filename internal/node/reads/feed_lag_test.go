package reads

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHomeIsCurrentOnlyByARecentHeadThatHasBeenSent(t *testing.T) {
	l, start := newLags(), time.Unix(100, 0)
	at := func(ms int) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	behind := func(ms int) uint32 {
		status, _ := l.status(at(ms), at(ms))
		return status.Behind
	}
	l.place("h", 0)
	l.place("h", 7)
	require.EqualValues(t, 1, behind(0), "joining proves nothing")
	first, _ := l.status(at(0), at(0))
	require.False(t, first.CaughtUp)
	l.noteHead("h", head{70, at(0)})
	l.noteHead("h", head{90, at(500)})
	l.noteSent("h", 69)
	require.EqualValues(t, 1, behind(600))
	l.noteSent("h", 80)
	status, _ := l.status(at(700), at(700))
	require.Zero(t, status.Behind)
	require.EqualValues(t, 701, status.AgeMs)
	require.EqualValues(t, 1, behind(2001))
	l.noteSent("h", 90)
	require.Zero(t, behind(2001))

	status, obstacle := l.status(at(2001), at(-5000))
	require.NoError(t, obstacle)
	require.EqualValues(t, 1, status.Behind, "the list of homes is old")
	require.Equal(t, []string{"*"}, status.Unreachable)

	l.noteTry("h", io.EOF)
	status, obstacle = l.status(at(6000), at(6000))
	require.Equal(t, []string{"h"}, status.Unreachable)
	require.ErrorIs(t, obstacle, io.EOF)
	require.True(t, status.CaughtUp)
}
