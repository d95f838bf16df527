package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.com/kestrel/internal/lab/bubble"
)

func TestDialsThatCanWaitGetWhatNeededOnesLeave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBudget()
		// run offers so many needed connections a second, and as many of the other two kinds as are let through.
		run := func(neededRate int) (searches, laters int) {
			for range 10 * neededRate {
				time.Sleep(time.Second / time.Duration(neededRate))
				require.Zero(t, b.draw(connectUnits, needed))
				for b.draw(connectUnits, forLater) == 0 {
					laters++
				}
				for b.draw(connectUnits, forSearch) == 0 {
					searches++
				}
			}
			return searches, laters
		}
		run(10)
		searches, laters := run(10)
		require.InDelta(t, 400, searches, 2)
		require.Zero(t, laters)
		searches, laters = run(200)
		require.Zero(t, searches+laters)
		time.Sleep(3 * time.Second)
		require.Zero(t, b.draw(connectUnits, forLater))
	})
}

func TestAnEmptyBudgetHoldsUpNoNeededConnection(t *testing.T) {
	f := newFleet(t)
	a, b := f.prepare("a", Listen), f.start("b")
	a.budget.tokens = rate.NewLimiter(0, 0)
	a.Start()
	a.Keep("test", LaneBulk, []string{"b"})
	require.True(t, a.Send("b", LaneSearch, KindGroup, []byte("search")))
	f.eventually(func() bool { return a.dialsPutOff.Load() == 2 })
	a.Warm("b", LaneRequest, 1)
	f.eventually(func() bool { return a.Connected("b") })
	f.pass(a, b, LaneLog, "log")
	f.pass(a, b, LaneDatagram, "datagram")
	f.pass(a, b, LaneBulk, "it is no longer idle")
	require.Zero(t, a.dials[LaneSearch].Load())
	a.budget.tokens.SetBurst(budgetBurst)
	a.budget.tokens.SetLimit(budgetRate)
	require.Equal(t, "search", string(f.next(b).payload))
}

func TestATimerThatRingsLateStartsNoSecondDialAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		connected, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.NoError(t, awaitCatchingUp(connected, time.Now()))
		require.Error(t, awaitCatchingUp(connected, time.Now().Add(-time.Second)))
	})
}
