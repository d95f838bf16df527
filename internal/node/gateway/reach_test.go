package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/route"
)

func TestADoubtEndsWithTheLeaderThatCausedIt(t *testing.T) {
	r, way, now := &reach{doubtedAt: map[group.ID]time.Time{}}, route.Way{Group: group.Cell(1, 1)}, time.Now()
	r.doubt(way, 2*doubtfulAfter, now)
	r.doubt(way, 0, now.Add(worriedPeriod))
	require.NotEmpty(t, r.doubtedAt, "an operation that comes anew is no recovery")

	way.NewLeaderAt = now.Add(time.Second)
	r.doubt(way, 3*doubtfulAfter, way.NewLeaderAt.Add(worriedPeriod))
	require.Empty(t, r.doubtedAt)
	r.doubt(way, 4*doubtfulAfter, way.NewLeaderAt.Add(doubtfulAfter+worriedPeriod))
	require.NotEmpty(t, r.doubtedAt, "the new leader has had its time")
}
