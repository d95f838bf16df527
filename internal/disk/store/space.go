package store

import (
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/wire"
)

const (
	// The margin is this part of the disk, within bounds, and at most a third of a tiny one.
	marginParts    = 16
	minMarginBytes = 32 << 20
	maxMarginBytes = 512 << 20
	// Between them a node's stores may keep this much log, and as much in old values, however little
	// live data they have. Giving back less would not be worth the work.
	slackBytes = 32 << 20

	unknownBytes = 1 << 50
)

// Space is the state of the disk under a node's stores.
type Space struct {
	// Free counts what a running compaction will give back.
	Free int64
	// Reserve is what must stay free: a second copy of the largest replica, which a compaction or a
	// snapshot needs, and a margin for logs and checkpoints.
	Reserve int64
	// Largest is the size of that replica.
	Largest int64
	// LogBytes is how much log a replica may build up beyond its checkpoint. A checkpoint writes that
	// a second time, and may have to be compacted.
	LogBytes int64
	// SlackBytes is each store's part of slackBytes.
	SlackBytes int64
	Shortage   wire.Shortage_Disk
}

// Space is at most a second, or a mebibyte of writes, old.
func (n *Shared) Space() Space { return *n.space.Load() }

// Lend has fit told, at each look at the disk, how much is free beyond twice the reserve. It must give back what that lacks, so
// that files which the node can do without are gone before any cell refuses growth.
func (n *Shared) Lend(fit func(spare int64)) { n.borrower.Store(&fit) }

func (n *Shared) short() bool { return n.Space().Shortage != wire.Shortage_ENOUGH }

func (n *Shared) diskBytes() (total, free int64) {
	if stat := (unix.Statfs_t{}); unix.Statfs(n.dir, &stat) == nil && stat.Blocks > 0 {
		block := uint64(stat.Bsize)
		return int64(stat.Blocks * block), int64(stat.Bavail * block)
	}
	// If a file system does not know its size, the writes themselves will tell.
	return unknownBytes, unknownBytes
}

func (n *Shared) measure() {
	total, free := n.diskBytes()
	stores, largest := n.all(), int64(0)
	for _, s := range stores {
		largest = max(largest, s.compactedBytes())
	}
	space := spaceOf(total, free+n.scratch.Load(), largest)
	if fit := n.borrower.Load(); fit != nil {
		(*fit)(space.Free - 2*space.Reserve)
	}
	space.SlackBytes = slackBytes / int64(max(len(stores), 1))
	if before := n.space.Swap(&space); space.Shortage > before.Shortage {
		n.log.Warn("the disk is short of room; its cells refuse growth", "shortage", space.Shortage.String(), "free", space.Free, "reserve", space.Reserve)
	} else if space.Shortage == wire.Shortage_ENOUGH && before.Shortage != space.Shortage {
		n.log.Info("the disk has room again", "free", space.Free, "reserve", space.Reserve)
	}
}

func spaceOf(total, free, largest int64) Space {
	margin := min(max(total/marginParts, minMarginBytes), maxMarginBytes, total/3)
	spare := free - largest
	space := Space{Free: free, Reserve: largest + margin, Largest: largest, LogBytes: max(spare, 0) / 4}
	switch {
	case free < margin/8:
		space.Shortage = wire.Shortage_EXHAUSTED
	case spare < margin/2:
		space.Shortage = wire.Shortage_FULL
	case spare < margin:
		space.Shortage = wire.Shortage_LOW
	}
	return space
}
