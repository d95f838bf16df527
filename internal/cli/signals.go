package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const (
	// A signal within echoTime of the first is the same request, as from a wrapper that signals a process and then its group.
	echoTime = 500 * time.Millisecond
	// insistTime is how long a command may still take to stop if it is asked again. It covers an orderly stop of a node or a hold.
	insistTime = 12 * time.Second
)

// untilSignal returns a context that SIGINT and SIGTERM end. If a command does not stop and is asked again, the process exits.
func untilSignal() (context.Context, func()) {
	ctx, cancel := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		if last, insists := awaitInsistence(signals, cancel).(syscall.Signal); insists {
			os.Exit(128 + int(last))
		}
	}()
	return ctx, func() {
		signal.Stop(signals)
		close(signals)
		cancel()
	}
}

// awaitInsistence calls stop at the first signal, and returns a later one once the time is up. It returns nil if the channel is closed first.
func awaitInsistence(signals <-chan os.Signal, stop func()) os.Signal {
	last := <-signals
	stop()
	var overdue <-chan time.Time
	for first := time.Now(); last != nil; {
		select {
		case last = <-signals:
			if time.Since(first) > echoTime {
				overdue = time.After(insistTime - time.Since(first))
			}
		case <-overdue:
			return last
		}
	}
	return nil
}
