package spool

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStalledReaderCostsTheOldestLinesAndNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w := New(pipe, 6, func(dropped int) []byte { return fmt.Appendf(nil, "(%d)\n", dropped) })
		for line := range 10 {
			fmt.Fprintln(w, line)
			synctest.Wait()
		}
		bounded, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, w.Flush(bounded), context.DeadlineExceeded)

		go func() { pipe.CloseWithError(w.Flush(t.Context())) }()
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "0\n(6)\n7\n8\n9\n", string(text))

		fmt.Fprintln(w, "unread")
		require.ErrorIs(t, w.Flush(t.Context()), io.ErrClosedPipe)
	})
}
