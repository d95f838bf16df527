package supervise

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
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
	pid, own := startGroup(t), pins{}
	g.census.take()
	g.orders.put(order{Until: now() + time.Hour})
	g.step()

	g.orders.put(order{Until: now() + 3*time.Hour})
	g.standIn(own)
	require.Greater(t, time.Duration(dies.Load()), 2*time.Hour, "a renewal puts off its death")
	require.Empty(t, g.leftPaused)

	g.orders.put(order{Until: now()})
	g.standIn(own)
	require.Eventually(t, isStopped(pid), time.Minute, time.Millisecond)
	require.Len(t, g.leftPaused, 1)
	require.EqualValues(t, frozenAfter, dies.Load(), "it lives for as long as its lookouts do")

	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	g.standIn(own)
	require.Eventually(t, isStopped(pid), time.Minute, time.Millisecond, "a stranger has woken the program")

	g.paused = true
	g.step()
	g.standIn(own)
	require.Zero(t, dies.Load(), "a program that the guard has halted is no reason to die")
	g.orders.put(order{Until: now() + time.Hour})
	stepUntil(func() bool {
		g.standIn(own)
		return !isStopped(pid)()
	})
}

func TestLookoutsPutOffNoDeathOnceTheHolderHasDied(t *testing.T) {
	g, _ := guarding(t)
	g.orders, g.leftPaused = readOrders(strings.NewReader("")), make(chan os.Signal, 1)
	<-g.orders.arrived
	g.exposed.Store(true)
	g.dieAfter = func(after time.Duration) { require.Zero(t, after, "the guard would outlive the lease") }
	for _, left := range []time.Duration{time.Hour, 0} {
		g.orders.merged.Until = now() + left
		g.standIn(pins{})
	}
	require.Len(t, g.leftPaused, 1)
}

// needPins skips a test on a system that lets no process trace its child.
func needPins(t *testing.T) {
	pid, pinned := startGroup(t), pins{}
	pinned.pin(pid)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	if len(pinned) == 0 {
		t.Skip("this system lets no process trace its child")
	}
}

func isPinned(thread int) bool {
	_, stopped := interceptedSignal(thread)
	return stopped
}

// until is require.Eventually on the caller's own thread, which has the pins.
func until(t *testing.T, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		require.Less(t, time.Since(began), time.Minute)
	}
}

func TestALookoutPinsTheProgramUntilTheGuardResumesIt(t *testing.T) {
	g, _ := guarding(t)
	needPins(t)
	pid, own := startGroup(t), pins{}
	g.census.take()
	g.step()
	g.orders.put(order{Until: now()})
	g.standIn(own)
	require.Contains(t, own, pid)
	until(t, func() bool { return isPinned(pid) })
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	require.True(t, isPinned(pid), "a stranger has woken the program")

	g.step()
	g.orders.put(order{Until: now() + time.Hour})
	g.standIn(own)
	require.True(t, isPinned(pid), "the guard has no pin of its own, and the lease may end again before its next step")
	g.step()
	g.standIn(own)
	require.NotContains(t, own, pid)
	until(t, func() bool { return !isStopped(pid)() })
}

func TestAGuardThatIsHeldUpBetweenItsPauseAndItsPinsStillLetsItsProgramWake(t *testing.T) {
	g, _ := guarding(t)
	pid, own := startGroup(t), pins{}
	g.census.take()
	g.step()
	g.orders.put(order{Until: now()})
	g.keepTime()
	until(t, isStopped(pid))
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	g.standIn(own)
	require.Empty(t, own)
	require.False(t, isStopped(pid)())
}

// holdThreads returns when no thread of a process runs.
func holdThreads(t *testing.T, pid int) {
	held := pins{}
	until(t, func() bool {
		stopped := !slices.ContainsFunc(slices.Collect(maps.Keys(held)), func(thread int) bool { return !isPinned(thread) })
		before := len(held)
		held.pin(pid)
		return stopped && len(held) == before || !isGuard(pid)
	})
}

func TestAGuardWithNoProcessorUntilItsLeaseEndsStillKillsItsProgram(t *testing.T) {
	guarding(t)
	needPins(t)
	// The lease grows until this machine is fast enough to hold the guard within it.
	for lease := time.Second; ; lease *= 2 {
		trail := filepath.Join(t.TempDir(), "trail")
		p, err := New([]string{"sh", "-c", `: >"$0"; exec sleep 600`, trail})
		require.NoError(t, err)
		end := now() + lease
		p.send(order{Argv: p.argv, Until: end + haltLead})
		until(t, func() bool { return exists(trail)() || now() >= end })
		holdThreads(t, p.guard.Pid)
		inTime := now() < end
		if !inTime {
			_ = p.guard.Kill()
		}
		select {
		case <-p.Gone():
		case <-time.After(lease + time.Minute):
			t.Fatal("the program has outlived its lease")
		}
		if inTime {
			require.EqualError(t, p.Err(), "the command was killed because its guard ended: signal: killed")
			return
		}
	}
}
