package serving

import (
	"time"
)

const never = time.Duration(1<<63 - 1)

const (
	// A site counts as a receiver of news for this long after its last.
	receivesFor = time.Second
	// LeaderWait is how long a read or a command waits for there to be a leader. It is then refused.
	LeaderWait = 600 * time.Millisecond
	// TurnWait is how long a query waits for its turn. It is then answered "busy", before its caller repeats it.
	TurnWait = time.Second
	// A read index is asked for again after readRetry, and the read refused after readTimeout.
	readRetry   = 700 * time.Millisecond
	readTimeout = 3 * time.Second
	maxWait     = time.Minute
	// A subscriber whose connection is backed up is looked at again this often.
	backedUpPeriod = 5 * time.Millisecond
)
