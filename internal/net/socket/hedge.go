package socket

import (
	"context"
	"net"
	"time"
)

// Hedge returns the connection of first, or of second, which starts once first is overdue. If first
// fails sooner than that, second starts only if orElse is set.
func Hedge(ctx context.Context, overdue time.Duration, orElse bool, first, second func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := make(chan net.Conn, 1)
	hedge := time.AfterFunc(overdue, func() {
		conn, err := second(ctx)
		if err == nil {
			cancel()
		}
		others <- conn
	})
	conn, err := first(ctx)
	if err == nil || !orElse {
		cancel()
	}
	if hedge.Stop() {
		if err == nil || !orElse {
			return conn, err
		}
		hedge.Reset(0)
	}
	if other := <-others; other != nil {
		if err != nil {
			return other, nil
		}
		other.Close()
	}
	return conn, err
}
