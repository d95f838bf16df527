package limits

import (
	"strings"
	"time"
)

// These rules hold wherever work waits for credit: in the client library and at a node.

const (
	// OperationWeight is what an operation counts for besides its size: about the bytes that cost as much to handle.
	OperationWeight = 1 << 10
	// AcquireWeight allows besides for the value that comes back.
	AcquireWeight = 8 << 10
	// messagesInFlight is how many messages may be unanswered before work gathers.
	messagesInFlight = 8
)

// NextMessageAt is when a message that is not full may follow those in flight, given when the oldest
// and the newest of them left. A message costs every process on its way far more than an operation
// does, so about the same number are spread over a round trip however long that takes.
func NextMessageAt(inFlight int, oldest, newest time.Time) time.Time {
	if inFlight < messagesInFlight {
		return newest
	}
	return newest.Add(newest.Sub(oldest) / (messagesInFlight - 1))
}

// Hopeless reports whether a write has waited for so much of its time that those behind it should
// have its credit. Under overload, each would otherwise be sent just too late to be answered.
func Hopeless(since, deadline, now time.Time) bool { return 4*deadline.Sub(now) < deadline.Sub(since) }

// HomeOf is the home of a key, unchecked.
func HomeOf(key string) string {
	home, _, _ := strings.Cut(key, "/")
	return home
}
