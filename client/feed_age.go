package client

import (
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
)

// FeedCurrentFor is how long after its AsOf a status may say that no home is behind.
const FeedCurrentFor = 3 * time.Second

// feedDrift allows a node's clock to be slower than the client's by one part in so many. Past that, its statuses seem ever later,
// and the feed calls again.
const feedDrift = 1000

// feedClock dates the statuses of one call by the client's clock.
//
// Say that the call began at 100 s, and that a status was made 40 s into it, with an age of 0.5 s. It vouches for the writes before
// 139.5 s, however long it has since waited in a full link or for a slow consumer.
type feedClock struct {
	// began is no later than the node's start of the call, and heard is when the last status came.
	began, heard clock.Instant
}

func newFeedClock() feedClock {
	now := clock.Present()
	return feedClock{now, now}
}

// date returns the moment for which a status that has just come vouches, if no home is behind.
func (c *feedClock) date(status *kestrelv1.FeedBatch) clock.Instant {
	now := clock.Present()
	made := time.Duration(status.MadeMs) * time.Millisecond
	c.began, c.heard = c.began.Add(now.Sub(c.heard)/feedDrift), now
	if latest := now.Add(-made); latest.Before(c.began) {
		c.began = latest
	}
	return c.began.Add(made - time.Duration(status.AgeMs)*time.Millisecond)
}

// currentLeft is how much longer a status that vouches for a moment holds.
func currentLeft(asOf clock.Instant) time.Duration {
	return asOf.Add(FeedCurrentFor).Sub(clock.Present())
}
