// Package sidecar serves the Go library to programs in other languages, as lines of JSON on a Unix socket.
// docs/sidecar-protocol.md describes the messages.
//
// # Guarantees
//
//  1. A deadline that the program reads is no later than that of any lease which it may believe in by what it has read
//     until then. So a lower deadline is sent before the grant that needs it, and a higher one after the doubts and
//     ends that allow it. It holds for every prefix of the stream, and so whenever either side pauses or dies.
//  2. The sidecar gives a record away only once the program cannot believe in it: it has asked for that, has said that it
//     has finished, has read the recalls of a close, has provably ended, or is past every deadline that it was sent.
//  3. A session is renewed only while its program both writes and reads.
//
// Nothing is saved. A session ends with its connection.
package sidecar

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// A program says that it is alive every pulsePeriod. A renewal waits unless it has done so within pulseLasts.
	pulsePeriod = 50 * time.Millisecond
	pulseLasts  = 3 * pulsePeriod / 2
	// The leases' deadlines are read every scanPeriod, and every hurriedPeriod once the first is under two scans away.
	scanPeriod    = 100 * time.Millisecond
	hurriedPeriod = 10 * time.Millisecond
	// A lease that holds the deadline back is put in doubt this long before that passes, so that the others are not.
	earlyDoubt = 50 * time.Millisecond
	// A stopping sidecar drains a session whose work takes over slowWork, so that it holds up no other record.
	// A close gives work as long.
	slowWork = 5 * time.Second
	// farewellTime is how long a program has to read the last messages of its connection.
	farewellTime = time.Second
	// acceptPause follows a failure to accept, as when descriptors have run out.
	acceptPause = 100 * time.Millisecond

	// requestBytes holds the largest batch in base64. A longer line ends its connection.
	requestBytes = 8 << 20
	// While unreadBytes wait for a program, its lists and watches wait. At mostUnreadBytes its requests do.
	unreadBytes     = 1 << 20
	mostUnreadBytes = 1 << 30
	// A connection's calls beyond mostCalls are refused.
	mostCalls = 1 << 16
)

// Server serves programs through one client, and so under one identity.
type Server struct {
	Client *client.Client
	// Timeout is the client's.
	Timeout time.Duration
	Log     *slog.Logger

	routers routers
}

// Serve takes a listener from [Listen]. It returns once ctx has ended and each session has been closed in order.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	file := keepSocket(listener)
	defer file.close()
	for ctx.Err() == nil {
		socket, err := file.accept(ctx)
		if err == nil {
			connections.Go(func() { s.serve(ctx, socket) })
		} else if ctx.Err() == nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			s.Log.Warn("cannot accept a program", "error", err)
			sleep.For(ctx, acceptPause)
		}
	}
}
