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

func TestAWayIsJudgedByWhatWaitsNow(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		way  route.Way
		want liveness.Way
	}{
		"a write that waits":             {route.Way{Unanswered: 2 * time.Second}, liveness.WayDoubtful},
		"a write that waits behind some": {route.Way{Unsaved: 2 * time.Second}, liveness.WayDoubtful},
		"writes that come anew":          {route.Way{Fruitless: 2 * time.Second}, liveness.WayDoubtful},
		"all saved, by whichever leader": {route.Way{}, liveness.WayWell},
		"nothing saved":                  {route.Way{Fruitless: 4 * time.Second}, liveness.WayCut},
	} {
		r := new(reach)
		verdict, _ := r.judge(test.way, route.Way{ServedAt: now}, now, true)
		require.Equal(t, test.want, verdict, name)
		verdict, _ = r.judge(route.Way{}, route.Way{ServedAt: now}, now.Add(worriedPeriod), true)
		require.Equal(t, liveness.WayWell, verdict, "%s, and then a new leader saves all", name)
	}
}

// A voter near the site keeps saying that the leader is starved.
func TestStarvationOnlyPutsOffTheVerdictOnAWay(t *testing.T) {
	now := time.Now()
	for waited, want := range map[time.Duration]liveness.Way{5 * time.Second: liveness.WaySlow, 6 * time.Second: liveness.WayCut} {
		for _, way := range []route.Way{{ServedAt: now.Add(-waited), StarvedAt: now}, {ServedAt: now, Fruitless: waited, StarvedAt: now}} {
			verdict, _ := new(reach).judge(way, way, now, true)
			require.Equal(t, want, verdict)
			verdict, _ = new(reach).judge(way, way, now, false)
			require.Equal(t, liveness.WaySlow, verdict, "a node that has not run blames no way, and proves none")
			verdict, _ = (&reach{swampedAt: now}).judge(way, way, now, true)
			require.Equal(t, liveness.WaySlow, verdict, "where renewals wait too, no other node would do better")
		}
	}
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
