package reads

import (
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/failure"
)

// A home that is fed from now begins where it is first read, since it may have kept no history until then. So a call with
// from_now says nothing until all its homes have begun, or for openingPatience. Each status then names those that have not.
const (
	// openingPatience is well within the silence after which the libraries leave a node.
	openingPatience = 2 * time.Second
	// openingHomeBytes is about what a home costs while it catches up.
	openingHomeBytes = 15 << 10
)

// beginsAtOnce reports whether the home would miss what is written while it waits for a turn. A backup is taken only after that.
func (h *fedHome) beginsAtOnce() bool { return h.fromNow && !h.feed.forBackup }

// startAll starts the homes that a call has at first, unless the node lacks the memory for those that begin at once.
func (f *feed) startAll(ctx context.Context, homes []*fedHome, fromNow bool) error {
	defer close(f.opened)
	var atOnce, others []*fedHome
	for _, h := range homes {
		if h.beginsAtOnce() {
			atOnce = append(atOnce, h)
		} else {
			others = append(others, h)
		}
	}
	// The feed's claim does not see to this, since a client that holds nothing may overdraw its share by any amount.
	if most := f.server.config.OpeningBytes / openingHomeBytes; int64(len(atOnce)) > most {
		return failure.New(kestrelv1.Failure_REFUSED,
			"a feed from now of %d homes needs more memory than this node has, which is enough for %d; use a narrower prefix or a larger node, or take the snapshot", len(atOnce), most)
	}
	f.start(ctx, atOnce)
	if fromNow {
		for _, synced := range f.awaitBeginnings(ctx, len(atOnce)) {
			if err := f.sendBeginning(synced); err != nil {
				return err
			}
		}
	}
	f.start(ctx, others)
	return context.Cause(ctx)
}

// awaitBeginnings returns the first batches of those of so many homes that begin in time.
func (f *feed) awaitBeginnings(ctx context.Context, homes int) (batches []*kestrelv1.FeedBatch) {
	ctx, cancel := context.WithTimeout(ctx, openingPatience)
	defer cancel()
	for len(batches) < homes {
		select {
		case synced := <-f.beginnings:
			batches = append(batches, synced)
		case <-ctx.Done():
			return batches
		}
	}
	return batches
}

// tellBeginning takes the first batch of a home that is fed from now, and returns once that has been sent or the call has failed.
func (f *feed) tellBeginning(synced *kestrelv1.FeedBatch) error {
	select {
	case f.beginnings <- synced:
		<-f.opened
		return nil
	case <-f.opened:
		return f.sendBeginning(synced)
	}
}

func (f *feed) sendBeginning(synced *kestrelv1.FeedBatch) error {
	if err := f.stream.SendMsg(&kestrelv1.FeedResponse{Batches: []*kestrelv1.FeedBatch{synced}}); err != nil {
		return err
	}
	f.lags.noteUnbegun(synced.Home, false)
	return nil
}
