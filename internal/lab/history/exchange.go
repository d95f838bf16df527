package history

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const redialPeriod = 500 * time.Millisecond

// Exchange regroups the histories of several machines by record. Every peer calls it with its own
// files and listener and the same list of addresses, and gets all operations on the records whose
// number modulo len(peers) is its place in that list. It waits for peers that start late.
func Exchange(ctx context.Context, listener net.Listener, peers, paths []string) ([]Op, error) {
	var (
		mutex sync.Mutex
		ops   []Op
	)
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { listener.Close() })
	group.Go(func() error { return scatter(ctx, peers, paths) })
	for range peers {
		group.Go(func() error {
			conn, err := listener.Accept()
			if err != nil {
				return fmt.Errorf("waiting for a peer's history: %w", errors.Join(context.Cause(ctx), err))
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			var received []Op
			if err := Scan(conn, func(op Op) { received = append(received, op) }); err != nil {
				return fmt.Errorf("from %v: %w", conn.RemoteAddr(), err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			ops = append(ops, received...)
			return nil
		})
	}
	err := group.Wait()
	return ops, err
}

func scatter(ctx context.Context, peers, paths []string) error {
	writers := make([]*Writer, len(peers))
	dials, dialing := errgroup.WithContext(ctx)
	for i, peer := range peers {
		dials.Go(func() error {
			conn, err := dial(dialing, peer)
			if err == nil {
				context.AfterFunc(ctx, func() { conn.Close() })
				writers[i] = NewWriter(conn)
			}
			return err
		})
	}
	if err := dials.Wait(); err != nil {
		return err
	}
	if err := ScanFiles(paths, func(op Op) { writers[int(op.Record)%len(writers)].Add(op) }); err != nil {
		return err
	}
	for i, writer := range writers {
		if err := writer.Close(); err != nil {
			return fmt.Errorf("to %s: %w", peers[i], err)
		}
	}
	return nil
}

func dial(ctx context.Context, peer string) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", peer)
		if err == nil {
			return conn, nil
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(redialPeriod):
		}
	}
}
