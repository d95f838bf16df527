package reads

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/node/failure"
)

// callStream is a stream to which nothing is sent.
type callStream[T any] struct {
	grpc.ServerStreamingServer[T]
	ctx context.Context
}

func (s callStream[T]) Context() context.Context { return s.ctx }

// The server has no way to call a cell, so each of its goroutines panics at the first try.
func TestAPanicAtTheNodeThatIsAskedCostsOnlyThatRead(t *testing.T) {
	hub := transporttest.NewHub()
	defer hub.Close()
	s := New(Config{
		Network: hub.Join("a"), Logger: slog.New(slog.DiscardHandler), Leaving: t.Context(), ReadBytes: 64 << 20, WatchBytes: 64 << 20,
		Incarnation: func(context.Context) (uint32, error) { return 1, nil },
	})
	ctx := auth.With(t.Context(), auth.Anyone)
	refused := func(_ any, err error) {
		t.Helper()
		require.Equal(t, errBug.Detail.Reason, failure.Of(err).Detail.Reason)
		require.ErrorContains(t, err, errBug.Error())
	}
	refused(s.Get(ctx, &kestrelv1.GetRequest{Key: "h/k"}))
	refused(s.Locate(ctx, &kestrelv1.LocateRequest{Key: "h/k"}))
	refused(s.List(ctx, &kestrelv1.ListRequest{Prefix: "h/"}))
	refused(nil, s.StartGet(auth.Anyone, "", "h/k", time.Now().Add(time.Minute), nil))
	refused(nil, s.Watch(&kestrelv1.WatchRequest{Prefix: "h/"}, callStream[kestrelv1.WatchResponse]{ctx: ctx}))
	refused(nil, s.Feed(&kestrelv1.FeedRequest{Prefix: "h/"}, callStream[kestrelv1.FeedResponse]{ctx: ctx}))
	ask := &listAsk{homes: []*listedHome{{prefix: "h/"}}}
	s.newListPage(&kestrelv1.ListRequest{}, []string{"h/"}, 1).askAll(ctx, []*listAsk{ask})
	refused(nil, ask.err)
	_, _, err := (&read{server: s, shares: s.reads, unpaced: true}).record(ctx, "h", "h/k")
	refused(nil, err)
	fed, end := context.WithCancelCause(ctx)
	(&feed{server: s, end: end}).spawn(func() { panic("a bug") })
	<-fed.Done()
	refused(nil, context.Cause(fed))

	f := s.joinTap("h", "h/", 0)
	require.Eventually(t, func() bool {
		state, _ := f.look(&watcher{prefix: "h/"})
		return state == tapHasFailed
	}, time.Minute, time.Millisecond)
	refused(nil, f.err)
	s.leaveTap(f)
	require.Zero(t, s.reads.answers.Used()+s.reads.calls.Used()+s.watches.calls.Used()+s.watches.waiting.Used())
}
