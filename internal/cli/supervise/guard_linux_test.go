package supervise

import (
	"bufio"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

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
	pinned.unpin()
	require.Empty(t, pinned)
	require.EqualError(t, command.Wait(), "exit status 7")
}
