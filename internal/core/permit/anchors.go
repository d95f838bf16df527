package permit

import (
	"slices"
	"time"
)

// anchor is an answered touch by which the cell dates later ones. The date is late by as much as that one was delayed.
type anchor struct {
	index        uint64
	sentAt, took time.Duration
	start        start
}

// anchors has, best and oldest first, those that no later one betters.
type anchors []anchor

// add counts an anchor's age by what the cell adds for clocks. One that took 0.1 s is as good as one of 0.2 s that is 3.2 s younger.
func (a *anchors) add(next anchor) {
	*a = slices.DeleteFunc(*a, func(old anchor) bool { return next.took <= old.took+(next.sentAt-old.sentAt)/driftShare })
	*a = append(*a, next)
}

// best leaves out those that the cell may forget while a touch is on its way.
func (a *anchors) best(now time.Duration) (anchor, bool) {
	for len(*a) > 0 && now-(*a)[0].sentAt >= anchorLasts {
		*a = slices.Delete(*a, 0, 1)
	}
	if len(*a) == 0 {
		return anchor{}, false
	}
	return (*a)[0], true
}
