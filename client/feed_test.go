package client_test

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/shared/sleep"
)

// fedCall is what a readNode's fault finds in the context of a feed.
type fedCall struct {
	*kestrelv1.FeedRequest
	kestrelv1.Ownership_FeedServer
}

func (n readNode) Feed(request *kestrelv1.FeedRequest, stream kestrelv1.Ownership_FeedServer) error {
	return n.fault(context.WithValue(stream.Context(), fedCall{}, fedCall{request, stream}))
}

func (n readNode) List(ctx context.Context, _ *kestrelv1.ListRequest) (*kestrelv1.ListResponse, error) {
	return &kestrelv1.ListResponse{}, n.fault(ctx)
}

// feeding is a node that makes a status twice a second. prepare may change it, or hold it up.
func feeding(prepare func(ctx context.Context, request *kestrelv1.FeedRequest, status *kestrelv1.FeedBatch)) func(context.Context) error {
	return func(ctx context.Context) error {
		call, began := ctx.Value(fedCall{}).(fedCall), time.Now()
		for made := time.Millisecond; sleep.Until(ctx, began.Add(made)); made += 500 * time.Millisecond {
			status := &kestrelv1.FeedBatch{Kind: kestrelv1.FeedBatch_STATUS, MadeMs: uint64(made.Milliseconds())}
			prepare(ctx, call.FeedRequest, status)
			if err := call.Send(&kestrelv1.FeedResponse{Batches: []*kestrelv1.FeedBatch{status}}); err != nil {
				return err
			}
		}
		return nil
	}
}

// statuses returns a way to wait for a feed's next one, for up to an hour in all.
func statuses(t *testing.T, c *client.Client, options ...client.FeedOption) func() (client.FeedBatch, bool) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	next, stop := iter.Pull2(c.Feed(ctx, "", client.Cursor{"a": "1", "b": "1"}, options...))
	t.Cleanup(stop)
	t.Cleanup(cancel)
	return func() (client.FeedBatch, bool) {
		batch, err, more := next()
		require.NoError(t, err)
		return batch, more
	}
}

func TestAFeedSaysItIsBehindWhenItsStatusesStopOrComeLate(t *testing.T) {
	// At 0.6 s each, the statuses queue up in the link, and the 25th is 3 s late.
	for delay, within := range map[time.Duration]time.Duration{time.Hour: client.FeedCurrentFor, 600 * time.Millisecond: 16 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			next := statuses(t, dialReadNodes(t, feeding(func(ctx context.Context, _ *kestrelv1.FeedRequest, status *kestrelv1.FeedBatch) {
				if status.MadeMs > 1 {
					sleep.For(ctx, delay)
				}
			})))
			first, _ := next()
			require.Zero(t, first.Behind)
			began := time.Now()
			second, _ := next()
			require.Equal(t, 2, second.Behind)
			require.LessOrEqual(t, time.Since(began), within)
		})
	}
}

func TestAnUndatedStatusCountsOnlyWhileItsNodeCanReadTheHomes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cut := time.Now().Add(time.Minute)
		undated := feeding(func(_ context.Context, _ *kestrelv1.FeedRequest, status *kestrelv1.FeedBatch) { status.MadeMs = 0 })
		next := statuses(t, dialReadNodes(t, func(ctx context.Context) error {
			if ctx.Value(fedCall{}) != nil {
				return undated(ctx)
			}
			if time.Now().After(cut) {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
		first, _ := next()
		require.Zero(t, first.Behind)
		second, _ := next()
		require.Equal(t, 2, second.Behind)
		require.WithinRange(t, time.Now(), cut, cut.Add(client.FeedCurrentFor))
	})
}

func TestAnUndatedStatusStillCountsWithOnlySomeOfManyHomesRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var reads atomic.Int64
		undated := feeding(func(_ context.Context, _ *kestrelv1.FeedRequest, status *kestrelv1.FeedBatch) { status.MadeMs = 0 })
		c := dialReadNodes(t, func(ctx context.Context) error {
			if ctx.Value(fedCall{}) != nil {
				return undated(ctx)
			}
			reads.Add(1)
			return nil
		})
		cursor := client.Cursor{}
		for home := range 1000 {
			cursor[fmt.Sprint("h", home)] = "1"
		}
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		for status, err := range c.Feed(ctx, "", cursor) {
			require.NoError(t, err)
			require.Zero(t, status.Behind)
		}
		require.Positive(t, reads.Load())
		require.Less(t, int(reads.Load()), len(cursor))
	})
}

func TestAFeedStaysCurrentThoughItsNodesClockDrifts(t *testing.T) {
	for _, rate := range []float64{0.9991, 1.01} {
		bubble.Test(t, func(t *testing.T) {
			next := statuses(t, dialReadNodes(t, feeding(func(_ context.Context, _ *kestrelv1.FeedRequest, status *kestrelv1.FeedBatch) {
				status.MadeMs, status.AgeMs = 1+uint64(rate*float64(status.MadeMs)), 1900
			})))
			next()
			status, more := next()
			require.False(t, more, fmt.Sprint(status))
		})
	}
}

func TestAFeedLeavesANodeThatCannotReadSomeHomes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		halfCut := feeding(func(_ context.Context, _ *kestrelv1.FeedRequest, status *kestrelv1.FeedBatch) {
			if status.Behind, status.Unreachable = 1, []string{"c"}; status.MadeMs == 1 {
				status.FromNowHomes = []string{"a", "b", "c"}
			}
		})
		resumed := make(chan *kestrelv1.FeedRequest, 100)
		healthy := feeding(func(_ context.Context, request *kestrelv1.FeedRequest, _ *kestrelv1.FeedBatch) { resumed <- request })
		next := statuses(t, dialReadNodes(t, halfCut, healthy), client.FromNow())
		next()
		status, more := next()
		require.True(t, more)
		require.Zero(t, status.Behind)
		request := <-resumed
		require.False(t, request.FromNow, "a home that was made meanwhile needs its snapshot")
		require.Contains(t, request.FromNowHomes, "c")
	})
}
