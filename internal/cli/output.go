package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/cli/spool"
	"example.com/kestrel/internal/shared/halt"
)

const (
	// How much of a log, and of a command's events, may wait for their readers. A grant has its value.
	logBytes   = 1 << 20
	eventBytes = 256 << 20
	// flushTime is how long an ending command waits for a reader.
	flushTime = 2 * time.Second
)

// spoolOutput keeps a command that runs until it is stopped from blocking or dying on its own output.
func spoolOutput(command *cobra.Command) {
	// Unlike an ignored signal, a caught one is not passed on to a program under hold.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	gap := func(dropped int) []byte {
		return fmt.Appendf(nil, "kestrel: %d lines were dropped here, because nobody read them\n", dropped)
	}
	command.SetErr(spool.New(command.ErrOrStderr(), logBytes, gap))
	if json, _ := command.Flags().GetBool("json"); json {
		gap = func(dropped int) []byte { return fmt.Appendf(nil, `{"event":"dropped","lines":%d}`+"\n", dropped) }
	}
	command.SetOut(spool.New(command.OutOrStdout(), eventBytes, gap))
	halt.LastWords = func() { flushOutput(command) }
}

// flush waits until an output has been written, and returns its last error.
func flush(ctx context.Context, output io.Writer) error {
	if spooled, is := output.(*spool.Writer); is {
		return spooled.Flush(ctx)
	}
	return nil
}

// flushOutput is a command's last act.
func flushOutput(command *cobra.Command) {
	ctx, cancel := context.WithTimeout(context.Background(), flushTime)
	defer cancel()
	// There is nowhere to report a failure.
	_, _ = flush(ctx, command.OutOrStdout()), flush(ctx, command.ErrOrStderr())
}
