package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/sleep"
)

// Cursor is where a feed resumes: for each home, the position of the last batch that was applied. Save it with the changes.
type Cursor map[string]string

// Advance moves the cursor past a batch.
func (c Cursor) Advance(batch FeedBatch) {
	if batch.Home != "" {
		c[batch.Home] = batch.Position
	}
}

// FeedBatch is one step of a feed. Its changes belong together, and are to be applied in order.
type FeedBatch struct {
	Kind           FeedKind
	Home, Position string
	Changes        []Change
	// For [FeedStatus]: how many homes have yet to catch up, and the first 100 of them that cannot be read now.
	Behind      int
	Unreachable []string
}

// FeedKind says what a batch is.
type FeedKind string

// The kinds of batch.
const (
	// FeedSnapshot is part of a home's snapshot: records as [Written], or changes to those that came before.
	FeedSnapshot FeedKind = "snapshot"
	// FeedSynced is the last part. After it and after each later batch, the consumer has the home as it was at one moment.
	FeedSynced FeedKind = "synced"
	// FeedChanges is all that one write, batch or creation did under the prefix, or one change of owner.
	FeedChanges FeedKind = "changes"
	// FeedProgress only moves the position, past changes outside the prefix.
	FeedProgress FeedKind = "progress"
	// FeedStatus is of no home. One comes first, and another whenever it would differ.
	FeedStatus FeedKind = "status"
)

var feedKinds = map[kestrelv1.FeedBatch_Kind]FeedKind{
	kestrelv1.FeedBatch_SNAPSHOT: FeedSnapshot,
	kestrelv1.FeedBatch_SYNCED:   FeedSynced,
	kestrelv1.FeedBatch_CHANGES:  FeedChanges,
	kestrelv1.FeedBatch_PROGRESS: FeedProgress,
	kestrelv1.FeedBatch_STATUS:   FeedStatus,
}

// FeedOption changes where a feed starts.
type FeedOption func(*kestrelv1.FeedRequest)

// FromNow gives an empty snapshot to the homes that exist now and are not in the cursor.
func FromNow() FeedOption { return func(request *kestrelv1.FeedRequest) { request.FromNow = true } }

// A node sends a status every second, so one that is silent for feedSilence is left. A large page, or a start without the root, may only be slow, so each
// silence doubles that, up to maxFeedSilence, until a feed has caught up.
const (
	feedSilence    = 4 * time.Second
	maxFeedSilence = 2 * time.Minute
)

// Feed yields a snapshot of the records under a prefix and then every change to them, once, in whole batches, and in order
// within each home. The prefix is read as a certificate's is: "nyc/billing/", the key space "subscribers.", "*/radios/" in every
// home, or "" for all. Homes that are in the cursor resume there instead. The cursor may be nil, and is not changed.
//
// The feed carries on through failures of nodes and moves of homes. It ends without an error when ctx does, and with one if
// no node answers within the client's timeout, or if the changes after the cursor are no longer kept ([ErrCompacted]).
func (c *Client) Feed(ctx context.Context, prefix string, cursor Cursor, options ...FeedOption) iter.Seq2[FeedBatch, error] {
	return func(yield func(FeedBatch, error) bool) {
		f := feed{client: c, request: &kestrelv1.FeedRequest{Prefix: prefix, Cursor: Cursor{}}, yield: yield, silence: feedSilence}
		maps.Copy(f.request.Cursor, cursor)
		for _, option := range options {
			option(f.request)
		}
		if err := f.run(ctx); err != nil {
			yield(FeedBatch{}, err)
		}
	}
}

type feed struct {
	client *Client
	// request is the one that would resume the feed.
	request *kestrelv1.FeedRequest
	yield   func(FeedBatch, error) bool
	status  *kestrelv1.FeedBatch
	silence time.Duration
	giveUp  time.Time
}

func (f *feed) run(ctx context.Context) error {
	if err := checkText(f.request.Prefix); err != nil {
		return err
	}
	c := f.client
	for f.giveUp = time.Now().Add(c.timeout); ; sleep.For(ctx, retryPause) {
		reaching, cancel := context.WithDeadline(ctx, f.giveUp)
		n, err := c.reachReader(reaching, c.reader.Load())
		cancel()
		if err == nil {
			err = f.follow(ctx, n)
		}
		if err == nil || ctx.Err() != nil {
			return nil
		}
		final := ReadError(err)
		if !passing(final) || time.Now().After(f.giveUp) {
			return final
		}
		if n != nil {
			c.readFrom(c.after(n))
		}
	}
}

// follow reads one stream until it fails. The error is nil if the consumer has had enough.
func (f *feed) follow(ctx context.Context, n *node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silent := time.AfterFunc(f.silence, cancel)
	defer silent.Stop()
	stream, err := kestrelv1.NewOwnershipClient(n.data).Feed(ctx, f.request, generatedCodec)
	for answered := false; err == nil; answered = true {
		var response *kestrelv1.FeedResponse
		response, err = stream.Recv()
		if !silent.Stop() {
			f.silence = min(2*f.silence, maxFeedSilence)
		}
		for _, batch := range response.GetBatches() {
			if !f.deliver(batch) {
				return nil
			}
		}
		if answered {
			f.giveUp = time.Now().Add(f.client.timeout)
		}
		silent.Reset(f.silence)
	}
	if ctx.Err() != nil || errors.Is(err, io.EOF) {
		return status.Error(codes.Unavailable, "the feed's node has fallen silent")
	}
	return err
}

func (f *feed) deliver(batch *kestrelv1.FeedBatch) bool {
	if batch.Kind == kestrelv1.FeedBatch_STATUS {
		if batch.Behind == 0 {
			// A home that is made from here on needs its snapshot.
			f.request.FromNow, f.silence = false, feedSilence
		}
		if f.status != nil && f.status.Behind == batch.Behind && slices.Equal(f.status.Unreachable, batch.Unreachable) {
			return true
		}
		f.status = batch
	}
	public := FeedBatch{Kind: feedKinds[batch.Kind], Home: batch.Home, Position: batch.Position, Behind: int(batch.Behind), Unreachable: batch.Unreachable}
	for _, change := range batch.Changes {
		public.Changes = append(public.Changes, Change{changeKinds[change.Kind], change.Revision, recordOf(change.Record)})
	}
	Cursor(f.request.Cursor).Advance(public)
	return f.yield(public, nil)
}
