package strain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func crowdingAfter(late time.Duration, shares ...float64) (steps []int) {
	var g Gauge
	for i, share := range shares {
		now := time.Duration(i+1) * time.Second
		g.Woke(now-late, now)
		g.Used(share, now)
		steps = append(steps, g.Read(now).Crowding)
	}
	return steps
}

func TestCrowdingFollowsTheMachine(t *testing.T) {
	require.Equal(t, []int{0, 1, 2, 2, 1, 1}, crowdingAfter(0, 0.9, 0.9, 0.6, 0.5, 0.35, 0.5))
	require.Equal(t, []int{0, 0, 0, 0}, crowdingAfter(0, 1, 0.5, 1, 0.5), "bursts")
	require.Equal(t, []int{0, 0, 0}, crowdingAfter(0, 0.6, 0.6, 0.6), "time to spare")
	require.Equal(t, []int{0, 1, 2, 3, 3, 0}, crowdingAfter(0, 1, 1, 1, 1, 1, 0.1), "it ends with its cause")
	require.Equal(t, []int{0, 0, 1, 2, 3}, crowdingAfter(70*time.Millisecond, 0, 0, 0, 0, 0), "a quota")
}

func TestDenseCellsKeepHalfOfTheMachineFree(t *testing.T) {
	var (
		g     Gauge
		steps []int
	)
	for i, share := range []float64{0.35, 0.35, 0.5, 0.5, 0.45, 0.35, 0.25, 0.1} {
		now := time.Duration(i+1) * time.Second
		g.Woke(now, now)
		g.Used(share, now)
		require.Zero(t, g.Read(now).CrowdingFor(false))
		steps = append(steps, g.Read(now).CrowdingFor(true))
	}
	require.Equal(t, []int{0, 0, 0, 1, 2, 2, 1, 0}, steps)
}
