package sidecar_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// holdCancels returns a client whose calls go through another, but whose cancels wait until a context ends.
func holdCancels(held context.Context, t *testing.T, through *client.Client) *client.Client {
	relay := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, caller grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(caller)
		if method == kestrelv1.Ownership_Cancel_FullMethodName {
			<-held.Done()
		}
		node, err := through.Conn().NewStream(caller.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() {
			_ = copyMessages(node.SendMsg, caller.RecvMsg)
			_ = node.CloseSend()
		}()
		return copyMessages(caller.SendMsg, node.RecvMsg)
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = relay.Serve(listener) }()
	t.Cleanup(relay.Stop)
	c, err := client.Dial([]string{listener.Addr().String()})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func copyMessages(send, receive func(any) error) (err error) {
	for err == nil {
		// It keeps the fields that it does not know.
		var message emptypb.Empty
		if err = receive(&message); err == nil {
			err = send(&message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func TestARecordThatIsDealtBeforeItsCancelNeverReachesTheFailedCaller(t *testing.T) {
	s, machine, first, lease := contest(t)
	receipt := s.awaitGrant(first, lease)
	require.NoError(t, first.socket.Close())
	s.AwaitOwner(s.key, "")
	unowned := s.record().Fence

	held, letThrough := context.WithCancel(t.Context())
	defer letThrough()
	socket, _ := serve(t, holdCancels(held, t, machine.Client))
	next := connect(t, socket).open(object{"name": "waiter", "pool": "waiters", "capacity": 1, "ttl_ms": 10_000, "revision": 1, "unanswered": []string{receipt}})
	// It has been dealt, given back and dealt again.
	require.Eventually(t, func() bool { return s.record().Fence > unowned+1 }, patience, 10*time.Millisecond)
	letThrough()
	next.event("cancelled")
	s.AwaitOwner(s.key, "")
	require.Empty(t, s.record().Pool)

	answer, events := next.answer(next.send("acquire", object{"key": s.key}))
	require.Empty(t, answer.Error)
	require.Equal(t, []string{"asking ", "granted "}, events)
}
