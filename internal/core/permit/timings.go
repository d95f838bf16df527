package permit

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// Never is later than any time.
const Never = time.Duration(1<<63 - 1)

// longAgo is before any time, and differences with it cannot overflow.
const longAgo = -Never / 2

// The protocol's durations. TestTimings holds the inequalities between them.
const (
	// Controllers renew once a period, at their node's beat. A node waits gather for the last of them.
	period = limits.RenewalPeriod
	gather = 15 * time.Millisecond

	// A permit lasts permitTime, and is renewed every touchEvery. A long TTL leaves less of it, but at least touchGap.
	// A change of supports is not touched for sooner than that either.
	permitTime = 10 * time.Second
	touchEvery = 3 * time.Second
	touchGap   = time.Second
	// A node that has lost its sponsors may be deaf. Until a cell's answer shows otherwise, it asks for only trialTime.
	// After as long without two sponsors' answers it lets its supports lapse. A session with less than that left inherits nothing.
	trialTime = 4 * time.Second
	// A session whose time is up by its cell's fault gets sparedTime to show that it works.
	sparedTime = permitTime - touchEvery
	// A permit runs out only after its cell has served for settleTime while the next touch was due.
	settleTime = 4 * time.Second
	// A cell that blames itself for late touches does so for longestExcuse.
	longestExcuse = time.Minute
	// A touch is dated by the quickest of this long before it. Under heavy loss that is one from before the loss.
	anchorLasts = lossCounts

	// A sponsor that is silent for replaceAfter, while two others answer, is replaced. It is then probed as often.
	replaceAfter = 2 * time.Second
	// After a lost datagram, all three sponsors answer every renewal for lossCounts. With 1% loss that is for good.
	lossCounts = time.Minute
	// A session which says that its writes are blocked keeps its supports for blockedFor, or for its TTL. That is enough
	// to move to another node, and the client libraries count on no more.
	blockedFor = 3500 * time.Millisecond
	// After a gap between confirmations, a node asks for patienceFactor times its excess, up to mostPatience. It does so for permitTime.
	mostPatience = 6 * time.Second

	// A support is withdrawn up to mostHold early, so that the heirs' values can travel while the last belief ends.
	// The cells are warned warnAhead before that. A sponsor leaves noticeGap between its messages to a cell.
	mostHold  = 250 * time.Millisecond
	warnAhead = 400 * time.Millisecond
	noticeGap = 50 * time.Millisecond
)

const (
	// The third longest gap of a crowd says less of the longest to come than a node's own gap does of its next.
	patienceFactor, crowdFactor = 3, 8
	// The hold is at most one part in holdShare of the TTL.
	holdShare = 5
	// A withdrawal is sent so many times at once, and then as a reminder once a touchGap.
	repeats, reminders = 3, 5
	// A replica adds one part in driftShare to a permit, for clocks whose rates differ.
	driftShare = 32
	// Up to fewLate late sessions say nothing of their cell.
	fewLate = 3
	// Each renewal counts for shareStep in a lane's share of answers. A panel fails below halfShare, until it is back at
	// soundShare.
	shareStep             = 1.0 / 8
	halfShare, soundShare = 0.5, 0.7
	// A lane is lossy once it passes no more than shortRun datagrams between two losses, and until it passes longRun.
	shortRun, longRun = 2, 16
)

// LongestHold is how much sooner than the end of a belief a cell with slow disks may propose an expiry.
const LongestHold = settleTime

// DeputyAfter is how long a voter leaves an expiry to the leader.
const DeputyAfter = touchGap

// Cycle is the time in which every cell has had its turn to be touched.
const Cycle = touchEvery

// Longest is how long any permit may be believed, by any clock.
const Longest = (limits.MaximumTTL + touchGap) * (driftShare + 1) / driftShare

// lengthFor is how long a permit lasts. With a TTL of 10 s it is 11 s, and is renewed each second.
func lengthFor(ttl time.Duration) time.Duration { return max(permitTime, ttl+touchGap) }

// intervalFor is how often a permit is renewed, so that it always has a whole TTL left.
func intervalFor(ttl time.Duration) time.Duration { return min(touchEvery, lengthFor(ttl)-ttl) }

// patienceAfter is the silence that a gap between two renewals earns, or zero if the TTL covers that.
func patienceAfter(gap, ttl time.Duration) time.Duration {
	patience := min(period+patienceFactor*(gap-period), mostPatience)
	if patience <= ttl {
		return 0
	}
	return patience
}

// unsupportedAfter is how long two sponsors may be silent before their node asks for a permit that names none.
func unsupportedAfter(ttl time.Duration) time.Duration { return min(ttl, blockedFor) * 2 / 5 }

func holdFor(ttl time.Duration) time.Duration { return min(mostHold, ttl/holdShare) }

func withDrift(length time.Duration) time.Duration { return length + length/driftShare }

func milliseconds(count uint32) time.Duration { return time.Duration(count) * time.Millisecond }

// assert stops the process if an invariant is broken.
func assert(holds bool, invariant string) {
	if !holds {
		panic("permit: broken invariant: " + invariant)
	}
}
