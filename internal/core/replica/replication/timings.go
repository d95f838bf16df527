package replication

import (
	"time"
)

const (
	// A peer whose connection is backed up is looked at again this often.
	backlogPeriod = 5 * time.Millisecond
	// A consignment waits for its entries, and an early append for those before it, until the log has
	// not grown for this long. The leader is then asked to send those again, and has until earlyLast.
	relayWait = 1500 * time.Millisecond
	earlyLast = 3 * relayWait
	// A follower asks for an abridged entry once no copy has come for a round trip and copyWait. It keeps an unused one for copiesLast.
	copyWait   = 50 * time.Millisecond
	copiesLast = 2 * relayWait
	// A follower that has missed an append gets the next ones from the leader for this long.
	directFor = 30 * time.Second
	// A paced peer gains on the log at no less than catchUpRate, in bytes a second, for at most pacedFor.
	// It begins at firstCatchUpRate, and each tick adds one part in catchUpGrowth.
	firstCatchUpRate = 4 * catchUpRate
	catchUpGrowth    = 14
	catchUpRate      = 400 << 10
	pacedFor         = time.Minute
	// MaxPause between two pieces keeps a chunk from being asked for again.
	MaxPause = 4 * time.Second
)
