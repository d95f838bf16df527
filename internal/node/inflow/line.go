package inflow

import (
	"context"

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

// HungUp reports whether a gRPC connection has ended. HTTP clients end theirs between calls too, so it is false of those.
func (l Line) HungUp() bool {
	if l.conn == nil {
		return false
	}
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	return l.conn.streams == nil
}
