package gossip

import (
	"time"

	"example.com/kestrel/internal/shared/clock"
)

const (
	// A node whose timers run late waits so many times the excess before it suspects a peer, and
	// between its exchanges of gossip.
	forbearingWaits, gossipWaits = 100, 6

	// Each call earns a node a share of a retry, and each second some more, up to a limit.
	retriesPerCall, retriesPerSecond, mostRetries = 0.1, 2, 10
)

// strain measures how short of CPU the node's machine is, by how late the node's timers run.
// Queues and connections of its own keep search from delaying a renewal only while there is CPU for both.
type strain struct {
	lateness                    time.Duration
	lastStep, sampled, sampleAt clock.Time
	// heard is the worst lateness that a member has lately told of. A scheduler favours a node that
	// mostly sleeps, so an asker may run on time while the members that it loads do not.
	heard   time.Duration
	heardAt clock.Time
}

func (s *strain) sample(due, now clock.Time) {
	// A timer that the last step left due at once involved no wait for a processor.
	if now >= due && due > s.lastStep {
		if due.Sub(s.sampled) > hearsayLife {
			s.lateness = 0
		}
		s.sampled = now
		s.lateness += (min(now.Sub(due), longestSample) - s.lateness) / 4
	}
	if now >= s.sampleAt {
		s.sampleAt = clock.Forever
	}
}

func (s *strain) hear(lateness time.Duration, now clock.Time) {
	if lateness >= s.heard || now.Sub(s.heardAt) > hearsayLife {
		s.heard, s.heardAt = min(lateness, longestSample), now
	}
}

// Watch has the node measure its strain soon. Otherwise it may have no timer to tell by.
func (n *Node) Watch(now clock.Time) {
	n.begin(now)
	defer n.end()
	n.watch()
}

func (n *Node) watch() { n.strain.sampleAt = min(n.strain.sampleAt, n.now.Add(sampleDelay)) }

// lateness is how late the node's timers have lately run.
func (n *Node) lateness() time.Duration {
	if n.now.Sub(n.strain.sampled) > hearsayLife {
		return 0
	}
	return n.strain.lateness
}

// excess is by how much the node or its members are later than is harmless.
func (n *Node) excess() time.Duration {
	lateness := n.lateness()
	if n.now.Sub(n.strain.heardAt) <= hearsayLife {
		lateness = max(lateness, n.strain.heard)
	}
	return max(lateness-strained, 0)
}

// Strain is the share of clients' queries that the node should ration, from 0 to 1.
func (n *Node) Strain() float64 {
	return min(float64(n.excess())/float64(starved-strained), 1)
}

// forbearance is added to a strained node's patience, or a slow machine would suspect everyone and
// dial their stand-ins.
func (n *Node) forbearance() time.Duration { return forbearingWaits * n.excess() }

// retries rations second attempts, so that slow answers cannot multiply the requests.
type retries struct {
	spent float64
	asOf  clock.Time
}

func (r *retries) earn(count float64) { r.spent = max(r.spent-count, 0) }

// mayRetry spends a retry, unless the node is strained or has none.
func (n *Node) mayRetry() bool {
	r := &n.asker.retries
	r.earn(retriesPerSecond * n.now.Sub(r.asOf).Seconds())
	if r.asOf = n.now; n.Strain() == 1 || r.spent+1 > mostRetries {
		return false
	}
	r.spent++
	return true
}
