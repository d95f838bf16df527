package raftlog

import (
	"slices"
	"time"
)

// Arrivals has, oldest first, when the entries came that are not yet applied.
type Arrivals struct{ list []arrival }

// arrival says that the replica got the entries from an index on at a time.
type arrival struct {
	from uint64
	at   time.Duration
}

// Note takes the first index of new entries, which replace any from there on.
func (a *Arrivals) Note(now time.Duration, from, applied uint64) {
	for len(a.list) > 1 && a.list[1].from <= applied {
		a.list = a.list[1:]
	}
	for n := len(a.list); n > 0 && a.list[n-1].from >= from; n-- {
		a.list = a.list[:n-1]
	}
	a.list = append(a.list, arrival{from, now})
}

// By is a time by which an entry had come.
func (a *Arrivals) By(now time.Duration, index uint64) time.Duration {
	for _, each := range slices.Backward(a.list) {
		if each.from <= index {
			return each.at
		}
	}
	return now
}
