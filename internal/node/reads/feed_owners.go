package reads

import (
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/wire"
)

// A feed of owners is for routers. Its cells leave out the puts, and answer its query as soon as an owner changes, even in a failover.

// ownersPeriod is the least time between two of its queries to a cell, so that a cell whose owners never rest answers with many changes at once.
const ownersPeriod = 20 * time.Millisecond

func (f *feed) checkOwnersOnly() error {
	switch maps := f.server.config.Maps; {
	case !f.ownersOnly:
	case f.forBackup:
		return failure.Invalid("a backup needs more than the changes of owner")
	case maps != nil && maps.Atlas().Format() < replica.Format080:
		return failure.New(kestrelv1.Failure_REFUSED, "a feed of owners needs format 8: run `kestrel admin finish-upgrade`")
	}
	return nil
}

// period is how often a feed that keeps up may ask each cell.
func (f *feed) period() time.Duration {
	if f.ownersOnly {
		return ownersPeriod
	}
	return feedPeriod
}

// takeOwners makes one batch of a page, since a position for each change would cost as much as the change.
func (h *fedHome) takeOwners(answer *wire.Answer) []*kestrelv1.FeedBatch {
	if len(answer.Events) == 0 {
		return nil
	}
	wire.RestoreSameOwners(answer.Events)
	h.at.Revision = answer.Position
	return []*kestrelv1.FeedBatch{h.batch(kestrelv1.FeedBatch_CHANGES, publicChanges(answer.Events))}
}
