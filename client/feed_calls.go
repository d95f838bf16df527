package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// A node sends a status twice a second, so one that is silent for feedSilence is left. A large page, or a start without the root,
	// may only be slow, so each silence doubles that, up to maxFeedSilence, until a feed has caught up.
	feedSilence    = 4 * time.Second
	maxFeedSilence = 2 * time.Minute
	// A node is also left once it has been unable to read some homes for feedTrouble, or its statuses have come too late for
	// so long. No node may do better, so that doubles likewise.
	feedTrouble    = 4 * time.Second
	maxFeedTrouble = 32 * time.Second
	// A node takes up to so long to find that it cannot read a home. Until then the last node's word stands.
	feedVerdictMs = 6000
)

// feedCalls reads a feed from one node after another.
type feedCalls struct {
	client *Client
	// request is the one that would resume the feed.
	request *kestrelv1.FeedRequest
	pages   chan<- feedPage

	silence, trouble time.Duration
	giveUp           time.Time
	// unreachable is that of the last status.
	unreachable []string
}

// feedPage is one response. If it has a status, asOf is the moment for which that vouches.
type feedPage struct {
	batches []*kestrelv1.FeedBatch
	asOf    clock.Instant
	// homes counts those that the feed has met.
	homes int
}

// run returns nil once ctx has ended.
func (f *feedCalls) run(ctx context.Context) error {
	if err := checkText(f.request.Prefix); err != nil {
		return err
	}
	c := f.client
	f.silence, f.trouble = feedSilence, feedTrouble
	for f.giveUp = time.Now().Add(c.timeout); ; sleep.For(ctx, retryPause) {
		reaching, cancel := context.WithDeadline(ctx, f.giveUp)
		n, err := c.reachReader(reaching, c.reader.Load())
		cancel()
		if err == nil {
			err = f.follow(ctx, n)
		}
		if ctx.Err() != nil {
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

// follow reads one stream until it fails, or another call might do better.
func (f *feedCalls) follow(ctx context.Context, n *node) error {
	streaming, cancel := context.WithCancel(ctx)
	defer cancel()
	silent := time.AfterFunc(f.silence, cancel)
	defer silent.Stop()
	api := kestrelv1.NewOwnershipClient(n.data)
	reach := &feedReach{ctx: streaming, api: api, asOf: clock.Present()}
	call := feedCall{feedCalls: f, clock: newFeedClock(), reach: reach, alone: f.client.after(n) == n}
	stream, err := api.Feed(streaming, f.request, generatedCodec)
	for answered := false; err == nil; answered = true {
		var response *kestrelv1.FeedResponse
		response, err = stream.Recv()
		if !silent.Stop() {
			f.silence = min(2*f.silence, maxFeedSilence)
		}
		select {
		case f.pages <- call.take(response.GetBatches()):
		case <-ctx.Done():
			return ctx.Err()
		}
		if answered {
			f.giveUp = time.Now().Add(f.client.timeout)
		}
		if call.troubledFor >= f.trouble {
			f.trouble = min(2*f.trouble, maxFeedTrouble)
			return status.Error(codes.Unavailable, "the feed's node does not keep up")
		}
		silent.Reset(f.silence)
	}
	if streaming.Err() != nil || errors.Is(err, io.EOF) {
		return status.Error(codes.Unavailable, "the feed's node has fallen silent")
	}
	return err
}

// feedCall is one of a feed's calls.
type feedCall struct {
	*feedCalls
	clock feedClock
	reach *feedReach
	// alone says that the client knows no other node.
	alone bool
	// Every status has shown trouble from troubledSince on, for troubledFor so far.
	troubledSince time.Time
	troubledFor   time.Duration
}

// take moves the request past some batches.
func (c *feedCall) take(batches []*kestrelv1.FeedBatch) feedPage {
	page := feedPage{batches: batches}
	for _, batch := range batches {
		if batch.Kind == kestrelv1.FeedBatch_STATUS {
			if batch.MadeMs > 0 {
				page.asOf = c.clock.date(batch)
			} else {
				page.asOf = c.reach.date(c.request)
			}
			c.takeStatus(batch, currentLeft(page.asOf) <= 0)
			if len(batch.Unreachable) == 0 && batch.MadeMs > 0 && batch.MadeMs < feedVerdictMs && int(batch.Behind) >= len(c.unreachable) {
				batch.Unreachable = c.unreachable
			}
			c.unreachable = slices.Clone(batch.Unreachable)
		} else {
			c.request.Cursor[batch.Home] = batch.Position
		}
	}
	page.homes = len(c.request.Cursor)
	return page
}

func (c *feedCall) takeStatus(status *kestrelv1.FeedBatch, late bool) {
	if status.Behind == 0 || len(status.FromNowHomes) > 0 {
		// A home that is made from here on needs its snapshot.
		c.request.FromNow, c.request.FromNowHomes = false, status.FromNowHomes
	}
	troubled := len(status.Unreachable) > 0 && !c.alone
	if status.Behind == 0 {
		troubled, c.silence = late, feedSilence
	}
	switch {
	case !troubled:
		c.troubledSince = time.Time{}
	case c.troubledSince.IsZero():
		c.troubledSince = time.Now()
	default:
		c.troubledFor = time.Since(c.troubledSince)
	}
	if status.Behind == 0 && !late {
		c.trouble = feedTrouble
	}
}
