package cli

import (
	"context"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALaterSignalEndsACommandThatDoesNotStop(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{time.Millisecond: 0, time.Second: insistTime, time.Minute: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			signals, began := make(chan os.Signal), time.Now()
			ctx, stop := context.WithCancel(t.Context())
			var endedAfter time.Duration
			go func() {
				if awaitInsistence(signals, stop) != nil {
					endedAfter = time.Since(began)
				}
			}()
			signals <- os.Interrupt
			time.Sleep(gap)
			require.Error(t, ctx.Err())
			signals <- os.Interrupt
			time.Sleep(time.Hour)
			close(signals)
			synctest.Wait()
			require.Equal(t, want, endedAfter, "with signals %v apart", gap)
		})
	}
}

func TestAPutThatWaitsForItsInputCanBeStopped(t *testing.T) {
	input, stalled := io.Pipe()
	defer stalled.Close()
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		_, _ = io.WriteString(stalled, "half")
		stop()
	}()
	command := putCommand()
	command.SetIn(input)
	command.SetErr(io.Discard)
	command.SetOut(io.Discard)
	command.SetArgs([]string{"home/key", "--file", "-", "--fence", "1", "--addr", "node.invalid:7400"})
	var failure codedError
	require.ErrorAs(t, command.ExecuteContext(ctx), &failure)
	require.Equal(t, exitRefused, failure.code)
	require.ErrorContains(t, failure, "nothing was written")
}
