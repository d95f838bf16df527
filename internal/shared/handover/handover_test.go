package handover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
)

func TestAnAnswerStaysCompleteWhileStillCovered(t *testing.T) {
	now := clock.Time(0).Add(time.Hour)
	covers := []Cover{{Site: "a", Cut: now.Add(-400 * time.Millisecond)}, {Site: "b", Cut: now.Add(-1200 * time.Millisecond)}}
	left := StillCovered(covers, now)
	cut := NewCut(&kestrelv1.SearchRequest{})
	require.Empty(t, cut.Judge(covers, false, now.Add(left)).Missing)
	require.Len(t, cut.Judge(covers, false, now.Add(left+time.Millisecond)).Missing, 1)
	require.Equal(t, left, StillCovered(append(covers, Cover{Site: "c", Gap: kestrelv1.Coverage_UNREACHABLE}), now))
}
