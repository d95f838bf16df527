package supervise

import (
	"bytes"
	"encoding/gob"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"
)

func TestOneStepTakesAllOrdersThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pipe bytes.Buffer
		holder := gob.NewEncoder(&pipe)
		for _, o := range []order{{Argv: []string{"job"}}, {Until: 9}, {Kill: true}, {Until: 7}, {Stop: true}, {}} {
			require.NoError(t, holder.Encode(o))
		}
		orders := readOrders(&pipe)
		synctest.Wait()
		require.Equal(t, order{Argv: []string{"job"}, Until: 7, Stop: true, Kill: true}, orders.latest())
	})
}

func startGroup(t *testing.T) (pid int) {
	command := exec.Command("sleep", "600")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	return command.Process.Pid
}

func isStopped(pid int) func() bool {
	return func() bool {
		status, _ := (&process.Process{Pid: int32(pid)}).Status()
		return slices.Contains(status, process.Stop)
	}
}

func TestGroupsOldAndNewArePausedBeforeAnySearch(t *testing.T) {
	g, _ := guarding(t)
	members := []int{startGroup(t)}
	if g.census.take(); g.census.newest != 0 {
		members = append(members, startGroup(t))
	}
	g.brake()
	for _, pid := range members {
		require.Eventually(t, isStopped(pid), time.Minute, time.Millisecond)
	}
}

func TestAStrangerIsNoDescendant(t *testing.T) {
	guarding(t)
	ours := ancestry{syscall.Getpid(): true}
	require.True(t, ours.includes(startGroup(t)))
	require.False(t, ours.includes(syscall.Getppid()))
}

func TestProcessNumbersStartAgainAtTheLimit(t *testing.T) {
	require.Equal(t, []int{8, 9, 1, 2}, slices.Collect(numbersAfter(7, 2, 10)))
	require.Empty(t, slices.Collect(numbersAfter(7, 7, 10)))
	require.Empty(t, slices.Collect(numbersAfter(7, 9, 0)))
}

func TestAResumeThatOutlastsTheLeaseWakesNobodyAndKillsNobody(t *testing.T) {
	g, _ := guarding(t)
	pid := startGroup(t)
	g.census.take()
	g.brake()
	require.Eventually(t, isStopped(pid), time.Minute, time.Millisecond)
	var dies time.Duration
	g.dieAfter = func(after time.Duration) { dies, g.until = after, 0 }
	g.step()
	require.True(t, isStopped(pid)())
	require.Zero(t, dies)
}

func TestALongResumePutsOffTheGuardsDeath(t *testing.T) {
	g, _ := guarding(t)
	startGroup(t)
	g.halt()
	var dies time.Duration
	g.dieAfter = func(after time.Duration) {
		dies = after
		g.orders.put(order{Until: now() + 3*time.Hour})
	}
	g.step()
	require.Greater(t, dies, 2*time.Hour)
}

func TestALeaseThatEndsDuringTheSearchForAStopPausesTheProgram(t *testing.T) {
	g, _ := guarding(t)
	g.until = 0
	g.stop()
	require.True(t, g.paused)
}
