package supervise

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASentryKillsTheGroupWhenItsTieCloses(t *testing.T) {
	killed, untilKilled, err := os.Pipe()
	require.NoError(t, err)
	defer killed.Close()
	// The worker echoes its input for as long as it lives, and no signal but SIGKILL ends it.
	command := exec.Command("sh", "-c", `trap '' HUP TERM; cat; exit`)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	tie, err := startWatched(command, untilKilled)
	require.NoError(t, err)
	require.NoError(t, untilKilled.Close())
	_, err = io.WriteString(input, "alive\n")
	require.NoError(t, err)
	echo, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "alive\n", echo)

	require.NoError(t, tie.Close())
	_, err = io.ReadAll(killed)
	require.NoError(t, err)
	_, _ = io.WriteString(input, "still alive\n")
	_ = input.Close()
	rest, err := io.ReadAll(output)
	require.NoError(t, err)
	require.Empty(t, string(rest))
	require.EqualError(t, command.Wait(), "signal: killed")
}
