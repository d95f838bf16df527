package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAPageThatHasQueuedIsNotHeldAgain(t *testing.T) {
	start, v := time.Unix(100, 0), &voter{}
	for _, step := range []struct{ arrivesMs, id, leftMs, freeMs int }{
		{0, 7, 250, 250},
		{200, 7, 150, 250},
		// The first had itself been delayed.
		{210, 7, 10, 220},
		// A later expiry has an embargo of its own.
		{215, 8, 100, 315},
		{216, 7, 150, 366},
		{400, 0, 0, 400},
	} {
		c := &Caller{now: start.Add(time.Duration(step.arrivesMs) * time.Millisecond)}
		until := c.embargoEnd(v, &wire.Reply{HoldId: uint64(step.id), HoldUs: uint64(step.leftMs) * 1000})
		require.Equal(t, time.Duration(step.freeMs)*time.Millisecond, until.Sub(start), step)
	}
}
