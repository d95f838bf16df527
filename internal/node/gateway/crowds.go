package gateway

import (
	"context"
	"time"

	"example.com/kestrel/internal/shared/sleep"
)

// Go's scheduler has no priorities, so a crowd of reads that keeps the processors busy delays every
// other call on the node, however fair the queues are. A connection with a crowd is therefore paced.
const (
	// crowdCalls is how many calls of one kind to one cell a connection may have before it is paced.
	crowdCalls = 32
	// A crowd gets one read of a cell in each readPace, or one message of a watch in each messagePace,
	// and one KiB in each kibPace. It may run crowdLead ahead.
	readPace    = 200 * time.Microsecond
	messagePace = 20 * time.Microsecond
	kibPace     = 20 * time.Microsecond
	crowdLead   = 20 * time.Millisecond
)

// pace waits for a call's turn, if it is one of a crowd, before it takes so much time of its own.
func (r *read) pace(ctx context.Context, work time.Duration) {
	if ahead := r.book(work); ahead > crowdLead {
		sleep.For(ctx, ahead-crowdLead)
	}
}

// spend puts off a crowd's later calls by what an answer has cost.
func (r *read) spend(bytes int) { r.book(time.Duration(r.cost(bytes)>>10) * kibPace) }

func (r *read) book(work time.Duration) (ahead time.Duration) {
	if r.unpaced {
		return 0
	}
	return r.place.Book(work, crowdCalls)
}
