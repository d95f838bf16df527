package agenda

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEventsComeByTimeAndThenAsAdded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.SliceOf(rapid.IntRange(0, 9)).Draw(t, "times")
		until := rapid.IntRange(0, 9).Draw(t, "until")
		var agenda Agenda[int]
		var want, got []int
		for event, at := range times {
			if agenda.Add(time.Duration(at), event); at <= until {
				want = append(want, event)
			}
		}
		slices.SortStableFunc(want, func(a, b int) int { return cmp.Compare(times[a], times[b]) })
		for agenda.Due(time.Duration(until)) {
			at, event := agenda.Next()
			require.EqualValues(t, times[event], at)
			got = append(got, event)
		}
		require.Equal(t, want, got)
	})
}
