package aliases

import "time"

// None of these bears on safety.
const (
	// A claim lets a rival that is younger than headStart finish its write, and looks again every rivalPause.
	headStart, rivalPause = time.Second, 25 * time.Millisecond
	// An operation whose ticket was voided waits for a random part of a time that doubles between these.
	leastBackoff, longestBackoff = 20 * time.Millisecond, 2 * time.Second
	// The sweep leaves alone a pointer that is younger than settleTime, unless its record has dropped it.
	settleTime = 5 * time.Second
	// A cell that has aliases is asked for dropped ones every newsPeriod. In the calm it has a page checked every pagePeriod.
	newsPeriod, pagePeriod = time.Second, 5 * time.Second
	// hurriedPause comes between pages while the sweep has reason to hurry.
	hurriedPause = 50 * time.Millisecond
	// chorePatience bounds the calls that nobody waits for, so that one dead cell holds up little.
	chorePatience = 3 * time.Second
)
