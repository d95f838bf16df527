package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/bubble"
)

// readNode answers a read once its fault has returned nil.
type readNode struct {
	kestrelv1.UnimplementedOwnershipServer
	kestrelv1.UnimplementedHostSearchServer
	fault func(context.Context) error
}

func (n readNode) Get(ctx context.Context, _ *kestrelv1.GetRequest) (*kestrelv1.GetResponse, error) {
	return &kestrelv1.GetResponse{}, n.fault(ctx)
}

func (n readNode) Watch(_ *kestrelv1.WatchRequest, stream kestrelv1.Ownership_WatchServer) error {
	if err := n.fault(stream.Context()); err != nil {
		return err
	}
	return stream.Send(&kestrelv1.WatchResponse{})
}

func (n readNode) Search(_ *kestrelv1.SearchRequest, stream kestrelv1.HostSearch_SearchServer) error {
	if err := n.fault(stream.Context()); err != nil {
		return err
	}
	return stream.Send(&kestrelv1.SearchPage{Summary: &kestrelv1.SearchSummary{}})
}

// dialReadNodes returns a client that lists a node for each fault.
func dialReadNodes(t *testing.T, faults ...func(context.Context) error) *client.Client {
	return dialReadNodesBut(t, func(int) bool { return false }, faults...)
}

// dialReadNodesBut cannot connect to a node while that is down.
func dialReadNodesBut(t *testing.T, down func(node int) bool, faults ...func(context.Context) error) *client.Client {
	var addrs []string
	listeners := map[string]*bufconn.Listener{}
	for i, fault := range faults {
		addr := fmt.Sprintf("node%d:1", i)
		addrs = append(addrs, addr)
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		listeners[addr] = listener
		kestrelv1.RegisterOwnershipServer(server, readNode{fault: fault})
		kestrelv1.RegisterHostSearchServer(server, readNode{fault: fault})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	c, err := client.Dial(addrs, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if down(slices.Index(addrs, addr)) {
			return nil, syscall.ECONNREFUSED
		}
		return listeners[addr].DialContext(ctx)
	}))
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestASlowReadKeepsItsWholeTimeAndMovesNoSession(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow := func(ctx context.Context) error {
			select {
			case <-ctx.Done():
			case <-time.After(8 * time.Second):
			}
			return ctx.Err()
		}
		_, err := dialReadNodes(t, slow, slow).Get(t.Context(), key)
		require.NoError(t, err)

		c := dialReadNodes(t, func(context.Context) error { return status.Error(codes.ResourceExhausted, "the first node") }, context.Cause)
		_, err = c.Get(t.Context(), key)
		require.NoError(t, err)
		_, err = kestrelv1.NewOwnershipClient(c.Conn()).Get(t.Context(), &kestrelv1.GetRequest{Key: key})
		require.ErrorContains(t, err, "the first node", "other calls have moved")
	})
}

func TestLateReadsAllGoToAnotherNodeOnlyIfThatAnswers(t *testing.T) {
	const reads = 50
	for _, prompt := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			hang := func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			}
			var asked, answered atomic.Int32
			c := dialReadNodes(t, hang, func(ctx context.Context) error {
				if asked.Add(1); prompt {
					return nil
				}
				return hang(ctx)
			})
			for range reads {
				go func() {
					if _, err := c.Get(t.Context(), key); err == nil {
						answered.Add(1)
					}
				}()
			}
			time.Sleep(14 * time.Second)
			if prompt {
				require.EqualValues(t, reads, answered.Load())
			} else {
				require.EqualValues(t, 4, asked.Load())
			}
		})
	}
}

func TestAReadPastANodeThatIsDownMovesNoSession(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var back atomic.Bool
		first := func(context.Context) error { return status.Error(codes.ResourceExhausted, "the first node") }
		c := dialReadNodesBut(t, func(node int) bool { return node == 0 && !back.Load() }, first, context.Cause)
		_, err := c.Get(t.Context(), key)
		require.NoError(t, err)
		back.Store(true)
		time.Sleep(time.Minute)
		_, err = kestrelv1.NewOwnershipClient(c.Conn()).Get(t.Context(), &kestrelv1.GetRequest{Key: key})
		require.ErrorContains(t, err, "the first node", "other calls have moved")
	})
}

func TestAWatchGoesPastANodeThatIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cutOff := func(context.Context) error { return status.Error(codes.ResourceExhausted, "no majority") }
		c := dialReadNodesBut(t, func(node int) bool { return node == 1 }, cutOff, cutOff, context.Cause)
		for change, err := range c.Watch(t.Context(), key, client.Now) {
			require.NoError(t, err)
			require.Equal(t, client.Started, change.Kind)
			break
		}
	})
}

func TestReadsLeaveANodeThatDoesNotServeThem(t *testing.T) {
	faults := map[string]func(context.Context) error{
		"hung":    func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"cut off": func(context.Context) error { return status.Error(codes.ResourceExhausted, "no majority") },
	}
	reads := map[string]func(context.Context, *client.Client) error{
		"get": func(ctx context.Context, c *client.Client) error { _, err := c.Get(ctx, key); return err },
		"search": func(ctx context.Context, c *client.Client) error {
			_, err := c.Search(ctx, client.Query{})
			return err
		},
		"scan": func(ctx context.Context, c *client.Client) error {
			_, err := c.Scan(ctx, client.Query{}, nil)
			return err
		},
		"watch": func(ctx context.Context, c *client.Client) (err error) {
			for _, err = range c.Watch(ctx, key, client.Now) {
				break
			}
			return err
		},
	}
	for faultName, fault := range faults {
		for readName, read := range reads {
			t.Run(faultName+" "+readName, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := dialReadNodes(t, fault, context.Cause)
					require.NoError(t, read(t.Context(), c))
					began := time.Now()
					require.NoError(t, read(t.Context(), c))
					require.Zero(t, time.Since(began), "the client went back to the first node")
				})
			})
		}
	}
}
