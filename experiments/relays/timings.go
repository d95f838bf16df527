package relays

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// Never is later than any time.
const Never = time.Duration(1<<63 - 1)

// longAgo is a time before any other that differences with it cannot overflow.
const longAgo = -Never / 2

// LongTTL is the longest that leaves room, within the bound on a failover, to start it all over again.
const LongTTL = limits.LongTTL

// The protocol's durations. TestTimings holds the inequalities between them.
const (
	period = limits.RenewalPeriod

	// A sender aims to arrive beatLead before the next hop's beat. It corrects an error of up to
	// beatTolerance by beatNudge a period, and a larger one at once when it has proved steady.
	beatLead      = 20 * time.Millisecond
	beatTolerance = 10 * time.Millisecond
	beatNudge     = 2 * time.Millisecond
	// gatherFor is how long a renewal that should not wait for the beat waits for company.
	gatherFor = 5 * time.Millisecond
	// A collector waits this long for the slowest relay, and then answers a site with what it has.
	answerPatience = 75 * time.Millisecond

	// A renewal that follows a longer gap than this may be one that a lease cannot wait for.
	gapAfter = 7 * period / 4
	// A site renews directly with a cell of its leases from which it has had no answer for directAfter. Only much
	// later are its renewals unproven, since a busy fleet is often that late.
	directAfter   = 7 * period / 2
	unprovenAfter = 3 * time.Second
	// Direct renewals that bring no timely answer grow further apart, up to this.
	mostDirectPause = 2 * time.Second
	// A cell that has never answered is not late before firstAnswerTime.
	firstAnswerTime = grace / 3
	// An answer is timely if the controller can still act on it, or if it is no older than this.
	alwaysTimely = time.Second
	// An outage that lasts from repeatFrom to repeatUntil may end just in time to save a lease. So then a site
	// that no relay answers repeats itself every repeatGap, and a relay passes on a cell's next answer at once.
	repeatFrom  = 750 * time.Millisecond
	repeatUntil = 1350 * time.Millisecond
	repeatGap   = period / 2

	// A relay that has lately been slow may be silent for up to mostSlowness longer. It is replaced if its round trip is
	// that much more than slowerBy times another's. A round trip is forgotten at one part in tripFadeShare of real time.
	mostSlowness            = 2 * period
	slowerBy, tripFadeShare = 4, 8
	// A sender that is away from its first relay, or finds it slow, asks another for its round trip this often.
	probeEvery = 2 * time.Second
	// A relay is stranded when half of its cells have left the digests of so many beats unanswered.
	strandedBeats = 3
	// A collector passes on so many renewals at once after a blip, and then one in each hasteEvery.
	hasteBurst, hasteEvery = 4, time.Second

	// A cell that says it is short of processor time gets a digest at every other beat, until it has not said so for starvedFor.
	starvedFor = 3 * time.Second

	// A renewal rides in every digest for this long, so one lost digest loses nothing.
	rideFor = 9 * period / 4
	// A voter that has not answered a roll for this long is sent it with every call. That is less
	// than a blip, so the first digest to get through after one needs no other.
	rollTrustedFor = 4 * period
	// Relays, collectors and voters forget what has not been named for this long.
	forgetAfter = 3 * time.Second
	// A region's first relay gives the others the beat this often.
	beatEvery = time.Second

	// A session whose region has fallen silent too is reported up to mostHold before its TTL is over, but
	// no more than one part in holdShare of that. Any other is reported half as early.
	mostHold  = limits.MostEmbargo
	holdShare = 5
	// Unproven renewals keep a session until unprovenLife after its last proven one. The first of a new
	// attachment cannot be proven, and are taken for firstTrust even if its TTL is longer than that.
	unprovenLife = 3500 * time.Millisecond
	mostUnproven = 7 * time.Second
	firstTrust   = 500 * time.Millisecond
	// A renewal that would put a deadline more than latestDeadline after the one before it is unproven, until
	// the session has been heard again for staleFor.
	latestDeadline = 13 * time.Second
	staleFor       = 6 * period
	// Records return to a session only once its renewals have been proven for this long.
	steadyFor = 1500 * time.Millisecond
	// No site can get a write through while its cell has no leader, or straight after an outage. So a session that is
	// heard has settleFor from the end of either. An outage takes the longest TTL no more than mostOvertime further.
	settleFor    = 3 * time.Second
	mostOvertime = 2 * time.Second
	// A want of a leader is an outage once it has lasted for outageAfter, with no break as long as servedAfter.
	outageAfter, servedAfter = 3 * time.Second, 700 * time.Millisecond
	// An heir that a grant does not reach has said so within this time.
	grantTriedAfter = 4500 * time.Millisecond
	// A session gets this much longer to be heard for the first time, and after its first leases arrive
	// from another cell, because its renewals must first find the way here, through new connections.
	grace = 3 * time.Second
	// A session with a long TTL is warned of after this much silence.
	warnAfter = 3 * time.Second
	// Of each time that the voter's clock misses, this much counts against the bound on a failover. The rest was an outage.
	mostBlip = 2 * time.Second
	// A longer gap between two looks at the clock was a pause, and counts as only this much silence.
	maxStep = 300 * time.Millisecond

	// A renewal that comes over sessionSlack later than is usual for it buys sessionFactor times the rest
	// in patience. All that such renewals are later than regionSlack adds up to patience with their region.
	sessionSlack, sessionFactor = 5 * period / 4, 8
	regionSlack                 = 5 * period / 2
	mostRegionPatience          = 3 * time.Second
	// It takes so many sessions to show that a region has gone, or that the fleet is swamped.
	leastCrowd = 5
	// Lateness is common while one session in commonShare has shown it within mostSilence.
	commonShare = 4
	// Patience takes no silence past mostSilence.
	mostSilence = 6 * time.Second

	// A voter's wake-up is on time if it is no later than this.
	punctual = 25 * time.Millisecond
	// Lateness is forgiven at this share of real time, and means nothing below slightDebt, so one
	// slow step or one pause delays no expiry.
	forgivenShare = 8
	slightDebt    = maxStep
	// A voter that has been punctual for this long is no longer starved.
	recoveredAfter = 2 * time.Second
	// Each unit of further debt buys sessions this many of extra silence, up to maxAllowance.
	allowancePerDebt = 6
	maxAllowance     = 7 * time.Second
	maxDebt          = slightDebt + 3*maxAllowance/2/allowancePerDebt
)

// repeatAt is when to repeat something that was last sent at a time, and has been unanswered since another.
func repeatAt(sentAt, since time.Duration) time.Duration {
	if at := max(sentAt+repeatGap, since+repeatFrom); since != Never && at < since+repeatUntil {
		return at
	}
	return Never
}
