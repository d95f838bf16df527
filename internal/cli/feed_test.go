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

func TestAFeedOnASlowLinkIsDoneOnceItHasTheWritesFromBeforeItsStart(t *testing.T) {
	command := feedCommand()
	command.SetOut(io.Discard)
	neverCurrent := func(yield func(client.FeedBatch, error) bool) {
		for i := 0; yield(client.FeedBatch{Kind: client.FeedStatus, Behind: 1, CaughtUp: i > 100}, nil); i++ {
			require.Less(t, i, 200)
		}
	}
	require.NoError(t, printFeed(&connection{command: command}, neverCurrent, &cursorFile{}, true))
}
