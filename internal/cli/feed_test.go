package cli

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
)

func TestAFeedThatIsStoppedIsDoneUnlessItWasToCatchUp(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	run := func(flags ...string) error {
		command := feedCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(flags, "home/", "--addr", listener.Addr().String()))
		return command.ExecuteContext(stopped)
	}
	require.NoError(t, run())
	require.ErrorIs(t, run("--once"), client.ErrRefused)
}
