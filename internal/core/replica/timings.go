package replica

import "time"

// The durations by which replicas judge each other. TestTimings holds the inequalities between them.
const (
	// TickPeriod is how often a replica sends its peers a heartbeat and looks at its timeouts.
	TickPeriod = 200 * time.Millisecond
	// HeardFor is how long a peer counts as heard after a heartbeat. It rides out two lost in a row.
	HeardFor = 3*TickPeriod + TickPeriod/2
	// Followers that hear their leader exchange heartbeats only this often. They stop resting when its
	// heartbeat is late, and prepare to replace it when it has missed two.
	restPeriod  = 2 * time.Second
	lateAfter   = TickPeriod + TickPeriod/2
	missedAfter = 2*TickPeriod + TickPeriod/4
	// A leader that has not been heard to have a majority for this long is replaced.
	suspectAfter = 1100 * time.Millisecond
	// A silence past missedAfter that ends buys the leader patienceFactor times the rest, up to
	// mostPatience. One of outageAfter or more tells of an outage instead.
	patienceFactor = 6
	mostPatience   = 2 * time.Second
	outageAfter    = 5 * time.Second
	// Voters entertain a candidate a little sooner, since they did not all hear the last heartbeat at once.
	heedFor = suspectAfter - 2*TickPeriod
	// Votes are datagrams, so a candidate repeats its requests.
	voteRetry = 100 * time.Millisecond

	// A connection of the log is probed this often. One that has carried nothing for
	// stallingAfter makes a leader warn its followers, and for cloggedAfter its peer does not count.
	probeEvery    = time.Second
	stallingAfter = 2 * time.Second
	cloggedAfter  = 3500 * time.Millisecond
	// The region of a leader that has warned so is passed over in elections for this long.
	blameFor = 10 * time.Second
	// firstProbeTime is how long a connection that was not being watched has to show that it works.
	firstProbeTime = 2 * time.Second
	// A replica whose oldest write is this late withdraws until its disk catches up.
	stallAfter = 2 * time.Second
	// A leader that has committed nothing of its log for this long gives way.
	stuckAfter = 4 * time.Second

	// A group with no voter to spare does without one that has been silent for this long, by when a
	// failover's burst is over.
	benchAfter = 4 * time.Second
	// A site outside the membership is answered for this long after it last named this one.
	strangerFor = 5 * time.Second
	// An empty replica that nobody has named for this long was created by a stray message.
	abandonedAfter = time.Minute
)

// attemptSlack is what a candidate's attempt allows for disks and busy machines, by the number of
// terms that have begun since there was a leader.
var attemptSlack = [...]time.Duration{2 * TickPeriod, 2 * TickPeriod, 8 * TickPeriod, 2 * stallAfter}
