package cell

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

const (
	// A burst of grants is taken to be over this long after an expiry was last near.
	burstLasts = 2 * time.Second
	// An owner's expiry waits for those of others for at most one part in gatherShare of the notice that its sponsors gave. The rest is for the commit.
	gatherShare = 3
	// Reviews of the permits are restPerSession apart for each session, up to longestRest.
	restPerSession = 10 * time.Microsecond
	longestRest    = 50 * time.Millisecond
	// Heirs whose distances from the leader differ by less than this share a tier.
	tierWidth = 10 * time.Millisecond
	// The deals of a paced burst are at least paceGap apart. First writes are counted over paceSpan and two commits, the deal's and
	// their own, of up to slowestPacedCommit each.
	paceGap            = 25 * time.Millisecond
	paceSpan           = 500 * time.Millisecond
	slowestPacedCommit = 1500 * time.Millisecond
	// The log says how far such a burst has come once in paceLogGap.
	paceLogGap = 500 * time.Millisecond
	// All of a paced burst is dealt by paceEnds after its owners fell silent, which leaves 6 s of the promised 15 for the grants' way.
	paceEnds = 9 * time.Second
	// A deal that could place nothing is not tried again for this long.
	dealRetry = 500 * time.Millisecond
	// Orphans of which two deals have placed none call the surveyors, however much room there is.
	orphansWait = 2 * dealRetry
	// Heirs are checked once their owner has been cut off for checkAfter, since every session's first renewals make
	// it seem so. That is repeated after checkLasts, and a cell leaves checkPause between any two.
	checkAfter = 3 * limits.RenewalPeriod
	checkPause = time.Second
	checkLasts = 10 * time.Second
	// A voter that has heard no majority for this long is cut off. That is less than an outage which costs supports,
	// and more than followers that were at rest take to hear each other when their leader has gone.
	isolatedAfter = 1200 * time.Millisecond
	// A voter that has been silent this long is missed. No election ends sooner.
	voterMissedAfter = 600 * time.Millisecond
	// A voter that has been silent this long is taken to have gone with its region's controllers.
	voterGoneAfter = time.Second
)
