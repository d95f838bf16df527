package supervise

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGuardWhoseStepsAreHeldUpPausesItsProgramAndLives(t *testing.T) {
	g, stepUntil := guarding(t)
	var dies atomic.Int64
	g.dieAfter, g.leftPaused = func(after time.Duration) { dies.Store(int64(after)) }, make(chan os.Signal, 1)
	pid := startGroup(t)
	g.census.take()
	g.orders.put(order{Until: now() + time.Hour})
	g.step()

	g.orders.put(order{Until: now() + 3*time.Hour})
	g.standIn()
	require.Greater(t, time.Duration(dies.Load()), 2*time.Hour, "a renewal puts off its death")
	require.Empty(t, g.leftPaused)

	g.orders.put(order{Until: now()})
	g.standIn()
	require.Eventually(t, isStopped(pid), time.Minute, time.Millisecond)
	require.Len(t, g.leftPaused, 1)
	require.Zero(t, dies.Load(), "a paused program is no reason to die")

	g.step()
	g.orders.put(order{Until: now() + time.Hour})
	stepUntil(func() bool { return !isStopped(pid)() })
}
