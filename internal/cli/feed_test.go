package cli

import (
	"context"
	"io"
	"net"
	"path/filepath"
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

// Killed after that status with an empty cursor, a feed from now would start anew and skip the writes between.
func TestAFeedsCursorIsSavedByItsFirstStatus(t *testing.T) {
	command := feedCommand()
	command.SetOut(io.Discard)
	file := &cursorFile{path: filepath.Join(t.TempDir(), "cursor"), output: command.OutOrStdout}
	require.NoError(t, file.load())
	opening := func(yield func(client.FeedBatch, error) bool) {
		_ = yield(client.FeedBatch{Kind: client.FeedSynced, Home: "home", Position: "begun"}, nil) && yield(client.FeedBatch{Kind: client.FeedStatus}, nil)
	}
	require.NoError(t, printFeed(&connection{command: command}, opening, file, false))
	restarted := &cursorFile{path: file.path}
	require.NoError(t, restarted.load())
	require.Equal(t, client.Cursor{"home": "begun"}, restarted.cursor)
}
