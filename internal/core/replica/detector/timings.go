package detector

import "time"

// This file has all of the detector's durations. TestTimings holds the inequalities between them.

// How replicas judge each other. Where they lead to an election, those up to HeedFor are [Detector.Scaled].
const (
	// Period is how often a replica sends its peers a heartbeat and looks at its timeouts.
	Period = 200 * time.Millisecond
	// HeardFor is how long a peer counts as heard after a heartbeat. It rides out two lost in a row.
	HeardFor = 3*Period + Period/2
	// Followers that hear their leader exchange heartbeats only this often. They stop resting when its
	// heartbeat is late, and prepare to replace it when it has missed two.
	RestPeriod     = 2 * time.Second
	LateAfter      = Period + Period/2
	TwoMissedAfter = 2*Period + Period/4
	// A leader that has not been heard to have a majority for this long is replaced.
	SuspectAfter = 1100 * time.Millisecond
	// A silence past TwoMissedAfter that ends buys the leader patienceFactor times the rest, up to
	// mostPatience. One of outageAfter or more tells of an outage instead.
	patienceFactor = 6
	mostPatience   = 2 * time.Second
	outageAfter    = 5 * time.Second
	// A leader that is short of processor time has this much from the start, and its connections and its log as much more.
	starvedPatience = 4 * time.Second
	// Voters entertain a candidate a little sooner, since they did not all hear the last heartbeat at once.
	HeedFor = SuspectAfter - 2*Period

	// A connection of the log is probed this often. One that has passed nothing for
	// StallingAfter makes a leader warn its followers, and for cloggedAfter its peer does not count.
	probeEvery    = time.Second
	StallingAfter = 2 * time.Second
	cloggedAfter  = 3500 * time.Millisecond
	// firstProbeTime is how long a connection that was not being watched has to show that it works.
	firstProbeTime = 2 * time.Second
	// A replica whose oldest write is this late withdraws until its disk catches up.
	StallAfter = 2 * time.Second
	// Any wait for disks may last SlowerBy times as long as the other voters' disks take, if that is longer. A write counts
	// as slow from SlowWrite to slowestWrite, and tells of its disk for slowWriteCounts.
	SlowerBy        = 3
	SlowWrite       = 2 * Period
	slowestWrite    = 4 * time.Second
	slowWriteCounts = 10 * time.Second

	// A commit that takes longer than this is slow.
	SlowCommit = 500 * time.Millisecond
	// Followers stop resting for this long when their leader turns slow.
	measureFor = 3 * Period
	// Each gap in a link's recent heartbeats adds this to its round trip. Those of one blip depose nobody.
	gapCost = 150 * time.Millisecond

	// A replica is behind while it lacks what a peer had applied this long ago.
	lagAfter = 3 * time.Second
	// One that has just started goes by what its leader has applied, or after this long by any peer.
	informedAfter = 2 * SuspectAfter
)
