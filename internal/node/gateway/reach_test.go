package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/liveness"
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

func TestAClientsUnsavedWriteIsNotHeldAgainstItWhileDisksHoldThatUp(t *testing.T) {
	saving, other := group.Cell(1, 1), group.Cell(1, 2)
	s := &session{server: &Server{}}
	s.server.reach.saving.Store(&[]group.ID{saving})
	slowIn := func(cells ...group.ID) *kestrelv1.RenewRequest {
		renewal := &kestrelv1.RenewRequest{Slow: true}
		for _, cell := range cells {
			renewal.BlockedCells = append(renewal.BlockedCells, s.incarnation.public(cell))
		}
		return renewal
	}
	way, _ := s.ownWay(slowIn(saving))
	require.Equal(t, liveness.WayWell, way)

	way, cells := s.ownWay(slowIn(saving, other))
	require.Equal(t, liveness.WaySlow, way)
	require.Equal(t, []group.ID{other}, cells)

	s.guest.Store(true)
	way, _ = s.ownWay(slowIn(saving))
	require.Equal(t, liveness.WaySlow, way, "a guest's writes go through another node")
}
