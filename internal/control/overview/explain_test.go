package overview

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// calmWay has three regions in a row, 80 ms apart, and begins beside the leader.
func calmWay() *way {
	fleet := topologytest.Fleet([]int{2, 2, 2}, func(a, b int) time.Duration { return time.Duration(80*max(a-b, b-a)) * time.Millisecond })
	status := &wire.ReplicaStatus{Leader: "r0-s0", Leading: true, Traffic: &wire.Traffic{
		Commands: 100, QueueUs: 3000, CommitUs: 82_000, DiskUs: 2000, Sources: []*wire.Traffic_Source{{Region: "r0", PerSecond: 30}, {Region: "r2", PerSecond: 10}},
	}}
	for _, site := range []string{"r0-s0", "r0-s1", "r1-s0", "r1-s1", "r2-s0"} {
		status.Peers = append(status.Peers, &wire.ReplicaStatus_Peer{Site: site, Voter: true, Standing: true})
	}
	return &way{fleet: fleet, cell: group.Cell(1, 1), from: "r0-s1", status: status, toLeader: time.Millisecond, timed: true}
}

func TestAnExplanationNamesEachCauseAndNoOther(t *testing.T) {
	calm := calmWay().explain()
	require.Empty(t, calm.Findings)
	require.Equal(t, []float64{86, 80}, []float64{calm.WriteMs, calm.BestMs})
	for finding, harm := range map[string]func(*way){
		"75% of the operations come from r0": func(w *way) { w.from, w.toLeader = "r2-s1", 160*time.Millisecond },
		"did not time its way":               func(w *way) { w.timed = false },
		"The way to the leader takes 50 ms":  func(w *way) { w.toLeader = 50 * time.Millisecond },
		"Commands wait 90 ms":                func(w *way) { w.status.Traffic.QueueUs = 90_000 },
		"disk takes 95 ms":                   func(w *way) { w.status.Traffic.DiskUs = 95_000 },
		"A majority takes 300 ms":            func(w *way) { w.status.Traffic.CommitUs = 300_000 },
		"is failing over":                    func(w *way) { w.status.FailingOver = true },
		"Without r1-s0, r1-s1, the nearest majority is 80 ms farther": func(w *way) {
			w.status.Peers[2].Standing, w.status.Peers[3].Standing, w.status.Traffic.CommitUs = false, false, 162_000
		},
	} {
		w := calmWay()
		harm(w)
		findings := w.explain().Findings
		require.Len(t, findings, 1, finding)
		assert.Contains(t, findings[0], finding)
	}
}

func TestAnIdleCellIsExplainedByTheTopology(t *testing.T) {
	w := calmWay()
	w.status.Traffic = nil
	e := w.explain()
	assert.InDelta(t, 81, e.WriteMs, 0)
	assert.False(t, e.Steps[2].Measured)
}

func TestACellsWritesIncludeTheWayFromTheirRegions(t *testing.T) {
	w := calmWay()
	load := describeLoad(w.status, w.fleet)
	assert.Equal(t, []float64{40, 85, 85 + 160/4}, []float64{load.OperationsPerSecond, load.CommitMs, load.WriteMs})
	assert.Equal(t, "r0 75%, r2 25%", Sources(load))
}

func TestSharesFollowCapacityWithinEachRegion(t *testing.T) {
	member := func(site string, held, capacity uint32) *controller {
		return &controller{ControllerStatus: &kestrelv1.ControllerStatus{Name: fmt.Sprint(held), Site: site, Pool: "smf", Held: held, Capacity: capacity}, baseSite: site}
	}
	all := []*controller{member("r0-s0", 0, 300), member("r0-s1", 400, 100), member("r0-s1", 77, 0)}
	for held := range uint32(21) {
		all = append(all, member("r1-s0", held, 100))
	}
	pools := []*kestrelv1.PoolStatus{{Name: "smf"}}
	shareOut(pools, all, calmWay().fleet)
	assert.Equal(t, []float64{300, 100, 0, 10}, []float64{all[0].Share, all[1].Share, all[2].Share, all[3].Share})
	assert.EqualValues(t, 300, pools[0].Shares[0].Excess)
	var shown []uint32
	for _, c := range pools[0].Shares[1].Extremes {
		shown = append(shown, c.Held)
	}
	assert.Equal(t, []uint32{20, 19, 18, 17, 3, 2, 1, 0}, shown)
}
