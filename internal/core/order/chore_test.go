package order

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
)

// shareOf asks at a steady pace for two minutes, and returns the share of the answers that are yes.
func shareOf(load Load, every time.Duration) float64 {
	var chore Chore
	asked, allowed := 0, 0
	for now := time.Duration(0); now < 2*time.Minute; now += every {
		asked++
		if chore.May(now, load) {
			allowed++
		}
	}
	return float64(allowed) / float64(asked)
}

func TestAChoreTakesWhatTheLoadLeaves(t *testing.T) {
	for load, share := range map[Load]float64{Spare: 1, Full: 0.5, Late: 0.25, FailingOver: 0.5} {
		require.InDelta(t, share, shareOf(load, 10*time.Millisecond), 0.02, "load %d", load)
	}
}

func TestAChoreThatAsksSeldomNeverStarves(t *testing.T) {
	for _, load := range []Load{Full, Late, FailingOver} {
		for _, every := range []time.Duration{time.Second, 10 * time.Second} {
			require.Positive(t, shareOf(load, every), "load %d, every %v", load, every)
		}
	}
}

func TestAFailoverStopsAChoreAtOnceAndItsEndLetsItGoOn(t *testing.T) {
	var chore Chore
	require.False(t, chore.May(0, Late))
	require.True(t, chore.May(750*time.Millisecond, Late))
	for now := 800 * time.Millisecond; now < 15*time.Second; now += 100 * time.Millisecond {
		require.False(t, chore.May(now, FailingOver), "at %v", now)
	}
	require.True(t, chore.May(15*time.Second, Spare))
	require.False(t, chore.May(15*time.Second, FailingOver), "the next failover is waited out anew")
}

func TestAWaitOfLongAgoGivesNoTurnInALaterFailover(t *testing.T) {
	var chore Chore
	require.False(t, chore.May(0, FailingOver))
	require.False(t, chore.May(time.Hour, FailingOver))
}

func TestTheHighestLoadCounts(t *testing.T) {
	require.Equal(t, Spare, LoadOf(strain.Reading{Crowding: 1}))
	require.Equal(t, Full, LoadOf(strain.Reading{Full: true}))
	require.Equal(t, Late, LoadOf(strain.Reading{Full: true, Starved: true}))
	require.Equal(t, FailingOver, LoadOf(strain.Reading{Starved: true, Failover: true}))
}
