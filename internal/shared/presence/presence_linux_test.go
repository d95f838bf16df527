package presence

import (
	"crypto/rand"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// startSharing starts processes that alone have one new presence.
func startSharing(t *testing.T, count int) (Name, []*exec.Cmd) {
	name := make(Name, nameBytes)
	rand.Read(name)
	require.Equal(t, Absent, name.Look())
	socket, err := bind(name)
	require.NoError(t, err)
	defer socket.Close()
	var processes []*exec.Cmd
	for range count {
		process := exec.CommandContext(t.Context(), "sleep", "600")
		process.ExtraFiles = []*os.File{socket}
		require.NoError(t, process.Start())
		processes = append(processes, process)
	}
	return name, processes
}

func kill(t *testing.T, process *exec.Cmd) {
	require.NoError(t, process.Process.Kill())
	require.Error(t, process.Wait())
}

func TestAPausedProcessIsPresentUntilItEnds(t *testing.T) {
	name, processes := startSharing(t, 1)
	require.NoError(t, processes[0].Process.Signal(syscall.SIGSTOP))
	for range 10_000 {
		require.Equal(t, Present, name.Look())
	}
	kill(t, processes[0])
	require.Equal(t, Absent, name.Look())
}

func TestAPresenceLastsAsLongAsAnyProcessThatSharesIt(t *testing.T) {
	name, processes := startSharing(t, 2)
	kill(t, processes[0])
	require.Equal(t, Present, name.Look())
	kill(t, processes[1])
	require.Equal(t, Absent, name.Look())
}

func TestAFailedLookProvesNothing(t *testing.T) {
	name, _ := Own()
	require.Equal(t, Present, name.Look())
	require.Equal(t, Unknown, name[1:].Look())
	require.Equal(t, Unknown, Name(nil).Look())

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	state := name.Look()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.Equal(t, Unknown, state)
}
