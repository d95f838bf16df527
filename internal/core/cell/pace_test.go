package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dealAll follows a burst whose heirs take up a window after some delay, at no more than some rate.
// It returns when the last record is dealt, and the most that were with heirs at once.
func dealAll(total int, delay time.Duration, perSecond int) (dealtAt time.Duration, mostOpen int) {
	const first, span = 5000, 660 * time.Millisecond
	p := pace{total: total, endsAt: 7 * time.Second, span: span, first: first, least: first, reviewAt: 2 * span}
	var dealt []int
	for taken := 0; ; dealtAt += paceGap {
		if ripe := len(dealt) - int(delay/paceGap); ripe >= 0 {
			taken = min(dealt[ripe], taken+perSecond/int(time.Second/paceGap))
		}
		reach := taken + p.window(dealtAt, taken)
		if len(dealt) > 0 {
			reach = max(reach, dealt[len(dealt)-1])
		}
		if dealt, mostOpen = append(dealt, reach), max(mostOpen, reach-taken); reach >= total {
			return dealtAt, mostOpen
		}
	}
}

func TestTheWindowDoublesWhileRoundTripsAreTheLimit(t *testing.T) {
	dealtAt, _ := dealAll(35_000, 200*time.Millisecond, 10_000_000)
	require.Equal(t, 400*time.Millisecond, dealtAt)
}

func TestTheWindowStaysSmallWhileHeirsAreTheLimit(t *testing.T) {
	dealtAt, open := dealAll(35_000, 200*time.Millisecond, 8000)
	require.Less(t, open, 11_000)
	require.Less(t, dealtAt, 3500*time.Millisecond)
}

func TestStuckHeirsHoldABurstUpOnlyBriefly(t *testing.T) {
	dealtAt, _ := dealAll(35_000, 200*time.Millisecond, 0)
	require.LessOrEqual(t, dealtAt, 2100*time.Millisecond)
}

func TestAnyBurstIsDealtInTime(t *testing.T) {
	dealtAt, _ := dealAll(1_000_000, 200*time.Millisecond, 2000)
	require.LessOrEqual(t, dealtAt, 7*time.Second)
}

// Each deal takes a second to commit, and so do the first writes that follow it.
func TestASlowCellDoesNotTakeItsHeirsForStuck(t *testing.T) {
	const first, span = 5000, 660 * time.Millisecond
	p := pace{total: 35_000, endsAt: time.Minute, span: span, first: first, least: first, reviewAt: 2 * span}
	for round, taken := range []int{0, 0, 0, 2000, 2000, 4000} {
		require.LessOrEqual(t, p.window(time.Duration(round)*time.Second, taken), first+2000, "round %d", round)
	}
}
