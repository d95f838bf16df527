// Package serving answers a replica's queries, and pushes its state machine's news to subscribers.
//
// # Guarantees
//
// A read that is not marked stale is answered only once the replica has applied an index that the group confirmed
// after the read came. So it is linearizable, whatever the clocks do.
//
// A subscription is sent the machine's news in order, and no page begins beyond its credit.
//
// Queries cannot keep a replica from its log. One cycle answers about a mebibyte, and pushes as much. Each kind of
// waiting has a limit, past which the answer is "busy". A read that nobody confirms is answered "unavailable".
//
// Nothing is saved: after a restart the callers ask again.
package serving

import (
	"time"

	"example.com/kestrel/internal/wire"
)

// Caller is where the answer to a request goes.
type Caller struct {
	// Origin is the site for which this one is a proxy, if any.
	Site, Origin     string
	ID, MembersIndex uint64
	// These are echoed.
	Sequence, Progress uint64
	// FirstCredit, if set, goes with the answer.
	FirstCredit uint64
	// Bulk has the answer travel apart from the small ones.
	Bulk bool
}

// Replica is what a server needs of its replica.
type Replica interface {
	Applied() uint64
	Term() uint64
	// HasLeader reports whether a read is likely to be confirmed.
	HasLeader() bool
	// Leaving reports whether all who wait here for news should go elsewhere.
	Leaving() bool
	// Backlog is how many bytes wait in the connection to a site.
	Backlog(site string) int
	// Reply answers a request. It must count the body with [Server.Spend].
	Reply(c Caller, outcome wire.Reply_Outcome, body []byte)
	// Push sends a page of news, and the query that continues after it.
	Push(c Caller, page, next []byte)
	// Settle answers a subscriber for which there is no news.
	Settle(c Caller)
}

// Machine is the state that is read.
type Machine interface {
	// Query reads. Without news, a stale query that may wait is asked again after later commands.
	Query(query []byte) (answer []byte, news bool)
}

// Laborious is a Machine whose work the size of its commands and answers does not always show.
type Laborious interface {
	// TakeEffort returns that work since the last call, in bytes of ordinary commands.
	TakeEffort() int
}

// Topical is a Machine that can say which waiting queries a command concerns, so that the others
// are not asked again.
type Topical interface {
	Topic(query []byte) string
	// Changed returns the topics with news since the last call.
	Changed() []string
}

// Followed is a Topical machine whose news can be pushed.
type Followed interface {
	// Follow is like Query. With news it also returns the query that continues after the answer,
	// unless nothing can.
	Follow(query []byte) (answer, next []byte, news bool)
}

// Recycling is a Machine that uses the memory of its answers to queries again.
type Recycling interface {
	// Recycle takes back an answer that nothing refers to any more.
	Recycle(answer []byte)
	// Rest frees what the machine keeps for its next answers.
	Rest()
}

// Server has the queries and the subscriptions that wait at one replica.
type Server struct {
	// Panicked, if set, is told of a panic in a read, which then costs only that request.
	Panicked func(cause any)

	replica Replica
	machine Machine
	now     time.Duration

	queries queries
	pushes  pushes
	turns   turns
}

// New returns a server at which nobody waits.
func New(replica Replica, machine Machine) *Server {
	return &Server{replica: replica, machine: machine}
}

// SetTime gives the time of the calls that follow.
func (s *Server) SetTime(now time.Duration) { s.now = now }

// Spend counts the bytes of any reply against the cycle.
func (s *Server) Spend(bytes int) { s.turns.spent += bytes }
