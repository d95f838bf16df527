package inflow

import (
	"context"
	"errors"
	"io"
	"syscall"

	"google.golang.org/grpc/peer"
)

// Line is a client's connection. Those of two calls are equal if the calls came by the same.
type Line struct {
	conn  *conn
	share *Share
}

// LineOf finds the connection of a call. It reports false for one that came by no port.
func LineOf(ctx context.Context) (Line, bool) {
	if from, known := peer.FromContext(ctx); known {
		if local, ok := from.LocalAddr.(localAddr); ok {
			return Line{conn: local.conn}, true
		}
	}
	share, ok := ctx.Value(shareKey{}).(*Share)
	return Line{share: share}, ok
}

// HungUp reports whether a gRPC client has ended its connection of its own accord. HTTP clients end theirs between calls too, so it is false of those.
func (l Line) HungUp() bool {
	if l.conn == nil {
		return false
	}
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	return l.conn.hungUp
}

// noteEnd tells the client's end of a connection from a time-out, and from the node's own.
func (c *conn) noteEnd(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, closed := range []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE} {
		c.hungUp = c.hungUp || !c.dismissed && errors.Is(err, closed)
	}
}
