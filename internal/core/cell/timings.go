package cell

import (
	"time"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/limits"
)

// A voter's reports.
const (
	// A report is repeated this often for as long as it stands.
	reportRetry = 100 * time.Millisecond
	// A warning is repeated this often.
	warnRetry = 2 * replica.TickPeriod
	// A voter asks again this soon for a new round, since a request can be lost on its way to the leader.
	clearRetry = time.Second
	// Sessions that fall silent this close together are reported together.
	reportGrain = 5 * time.Millisecond
	// A burst of grants is expected from this long before an owner would be reported, and is taken
	// to be over this long after the last such warning.
	burstWarning = 5 * replica.TickPeriod / 2
	burstLasts   = 2 * time.Second
)

// The leader's deals.
const (
	// An heir must have been heard this recently: a standby in a dark region has not expired yet.
	heirHeardWithin = 3*limits.RenewalPeriod + limits.RenewalPeriod/2
	// A leader asks this often about the sessions that it misses, and believes an answer for wordLasts. A voter
	// must have heard one within foundWithin, so a session that all stopped hearing together is found by none.
	askEvery    = replica.TickPeriod * 3 / 4
	wordLasts   = 5 * replica.TickPeriod / 2
	foundWithin = 2 * limits.RenewalPeriod
	// Heirs whose distances from the leader differ by less than this share a tier.
	tierWidth = 10 * time.Millisecond
	// A deal that could place nothing is not tried again for this long.
	dealRetry = 500 * time.Millisecond
	// Heirs are checked once their owner has been cut off for checkAfter, since every session's first renewals make
	// it seem so. That is repeated after checkLasts, and a cell leaves checkPause between any two.
	checkAfter = 3 * limits.RenewalPeriod
	checkPause = time.Second
	checkLasts = 10 * time.Second
	// A voter that has heard no majority for this long is cut off. That is less than an outage which costs supports,
	// and more than followers that were at rest take to hear each other when their leader has gone.
	isolatedAfter = 1200 * time.Millisecond
	// A voter proposes an expiry itself if the leader has left it for this long.
	deputyAfter = time.Second
	// A voter that has been silent this long is taken to have gone with its region's controllers.
	voterGoneAfter = time.Second
)
