package supervise

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAPinnedProcessTakesItsSignalsOnlyWhenItIsLetGo(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(t.Context(), "sh", "-c", "trap 'exit 7' TERM; echo; while :; do :; done")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	require.True(t, bufio.NewScanner(output).Scan())
	pid, pinned := command.Process.Pid, pins{}
	if pinned.pin(pid); len(pinned) == 0 {
		t.Skip("this system lets no process trace its child")
	}
	_, err = unix.Wait4(pid, nil, 0, nil)
	require.NoError(t, err)

	require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	_, stopped := interceptedSignal(pid)
	require.True(t, stopped)
	pinned.unpin(func() {})
	require.Empty(t, pinned)
	require.EqualError(t, command.Wait(), "exit status 7")
}

func TestMain(m *testing.M) {
	if os.Args[0] != guardName {
		m.Run()
	} else if Guard(os.Args[2], os.Args[3], os.Args[4:]...) != nil {
		os.Exit(1)
	}
}

// guarding makes the test's process the guard of its own children. stepUntil takes its steps.
func guarding(t *testing.T) (g *guard, stepUntil func(func() bool)) {
	runtime.LockOSThread()
	t.Cleanup(runtime.UnlockOSThread)
	never := func(time.Duration) {}
	g = &guard{family: adopt(), orders: &mailbox{}, pins: pins{}, started: true, until: now() + time.Hour, wakeAfter: never, dieAfter: never}
	g.meanwhile = g.keepTime
	t.Cleanup(g.killAll)
	return g, func(done func() bool) {
		t.Helper()
		for began := time.Now(); g.step() && !done(); time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(began), time.Minute)
			g.settledAt = now() + time.Hour
		}
	}
}

func exists(path string) func() bool {
	return func() bool {
		_, err := os.Stat(path)
		return err == nil
	}
}

func TestAWrapperThatStopsItselfAfterAPauseIsContinued(t *testing.T) {
	g, stepUntil := guarding(t)
	trail := filepath.Join(t.TempDir(), "trail")
	script := `trap 'trap - CONT; kill -STOP $$; : >"$0.on"' CONT; sleep 600 & : >"$0"; while :; do wait; done`
	require.NoError(t, exec.Command("sh", "-c", script, trail).Start())
	stepUntil(exists(trail))
	g.until = 0
	g.step()
	g.until = now() + time.Hour
	stepUntil(exists(trail + ".on"))
}

func TestAResumeLeavesAnInnerProgramToItsOwnGuard(t *testing.T) {
	g, stepUntil := guarding(t)
	trail := filepath.Join(t.TempDir(), "trail")
	inner, err := New([]string{"sh", "-c", `trap ': >"$0.on"' USR2; echo $$ >"$0.new"; mv "$0.new" "$0"; while :; do :; done`, trail})
	require.NoError(t, err)
	inner.send(order{Argv: inner.argv, Until: now() + time.Hour})
	stepUntil(exists(trail))
	text, err := os.ReadFile(trail)
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)

	g.until = 0
	g.step()
	require.False(t, g.pins[inner.guard.Pid], "a pinned guard would kill its program")
	require.NoError(t, syscall.Kill(pid, syscall.SIGUSR2))
	require.NotContains(t, g.resumable().members, pid)
	g.until = now() + time.Hour
	stepUntil(exists(trail + ".on"))
	inner.Stop()
}

func TestAResumeLeavesNoProgramToAGuardOf060(t *testing.T) {
	g, stepUntil := guarding(t)
	folder := t.TempDir()
	script := `trap '' USR1; sh -c ': >up; until [ -e go ]; do :; done; : >on; sleep 600' & wait`
	require.NoError(t, os.WriteFile(filepath.Join(folder, "guard"), []byte(script), 0o600))
	require.NoError(t, (&exec.Cmd{Path: "/bin/sh", Args: []string{"lease-guard", "guard"}, Dir: folder}).Start())
	stepUntil(exists(filepath.Join(folder, "up")))
	g.until = 0
	g.step()
	require.Empty(t, g.resumable().guards)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "go"), nil, 0o600))
	g.until = now() + time.Hour
	stepUntil(exists(filepath.Join(folder, "on")))
}

// An inner hold's guard is one such tracer, but so is a debugger that lets the process run.
func TestAProcessWithAnotherTracerStillGetsNoPin(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command := exec.Command("sleep", "600")
	require.NoError(t, command.Start())
	trace(unix.PTRACE_SEIZE, command.Process.Pid, 0)
	pinned := pins{}
	pinned.pin(command.Process.Pid)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	require.Empty(t, pinned)
}

func TestAGuardThatFreezesAsItsLeaseEndsStillOutlivesIt(t *testing.T) {
	var dies time.Duration
	g := guard{wakeAfter: func(time.Duration) {}, dieAfter: func(after time.Duration) { dies = after }}
	g.setAlarms(time.Second)
	require.Less(t, dies, time.Second)
	g.setAlarms(time.Millisecond)
	require.Equal(t, 500*time.Millisecond, dies)
}
