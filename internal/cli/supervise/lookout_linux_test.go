package supervise

import (
	"os"
	"strings"
	"sync/atomic"
	"syscall"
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
	require.EqualValues(t, frozenAfter, dies.Load(), "it lives for as long as its lookouts do")

	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	g.standIn()
	require.Eventually(t, isStopped(pid), time.Minute, time.Millisecond, "a stranger has woken the program")

	g.paused = true
	g.step()
	g.standIn()
	require.Zero(t, dies.Load(), "a program that the guard has halted is no reason to die")
	g.orders.put(order{Until: now() + time.Hour})
	stepUntil(func() bool { return !isStopped(pid)() })
}

func TestLookoutsPutOffNoDeathOnceTheHolderHasDied(t *testing.T) {
	g, _ := guarding(t)
	g.orders, g.leftPaused = readOrders(strings.NewReader("")), make(chan os.Signal, 1)
	<-g.orders.arrived
	g.exposed.Store(true)
	g.dieAfter = func(after time.Duration) { require.Zero(t, after, "the guard would outlive the lease") }
	for _, left := range []time.Duration{time.Hour, 0} {
		g.orders.merged.Until = now() + left
		g.standIn()
	}
	require.Len(t, g.leftPaused, 1)
}
