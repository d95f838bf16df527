package standby

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
)

const (
	// A promise of room has failed once the cell has left it unused for patience, or for twice that if
	// it has failed before, so that two slow cells do not keep taking the room from each other.
	patience = 3 * time.Second
	// For each member whose promise has failed, so many more are asked, up to mostCopies for one lot.
	copiesPerFailure, mostCopies = 3, 16
)

// Lots is some records, or some whole bundles, that need an heir and are alike to every member.
type Lots struct {
	// Size is how many records each lot has.
	Size, Count int
	// A member may hold the lots if it may hold all of Keys.
	Keys []string
	// Held says that their owner is draining, and keeps them until there is room.
	Held bool
	// Recalled says that the cell has found room, and asked their owner for them.
	Recalled bool
	// Expected says that their owner has fallen silent, and has yet to expire.
	Expected bool
}

// Promises is what has come of the room that a member keeps for each cell's waiting lots.
// Plans keeps it up to date.
type Promises map[group.ID]promise

type promise struct {
	// open says that the room has been kept since a time, at which the member had inherited so many.
	open      bool
	since     time.Duration
	inherited int
	// failedAt is zero unless the cell left the room unused. It may not hear the member, or have no leader.
	failedAt time.Duration
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// promiseRoom sets members' room aside for whole lots. A share of a lot would be of use to nobody.
func promiseRoom(seats []*seat, claims []claim, demands map[group.ID]Demand) {
	expected := slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return !c.Expected })
	claims = claims[:len(claims)-len(expected)]
	failures := reviewPromises(seats, claims, demands)
	// A lot's first promise comes before any lot's second, but an owner that drains can wait for both.
	firstHeld := slices.IndexFunc(append(slices.Clone(claims), claim{Lots: Lots{Held: true}}), func(c claim) bool { return c.Held })
	promiseEach(claims[:firstHeld], failures)
	// An owner may be slow to release. Another drain must not take the room that it was recalled for.
	promiseAgain(seats, slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return !c.Recalled }))
	promiseEach(claims[firstHeld:], failures)
	promiseAgain(seats, slices.DeleteFunc(claims, func(c claim) bool { return c.Recalled }))
	// A cell cannot use these promises yet, so they do not fail.
	promiseEach(expected, nil)
	for _, s := range seats {
		s.notePromises(demands)
	}
}

func promiseEach(claims []claim, failures map[group.ID]int) {
	for copies := range mostCopies {
		for i, c := range claims {
			if copies <= copiesPerFailure*failures[c.cell] {
				claims[i].heirs = c.spread()
			}
		}
	}
}

// promiseAgain gives what room is left to the promises that have failed, in turn. A lot has only a few at once,
// or a cell that is merely slow would draw the whole pool.
func promiseAgain(seats []*seat, claims []claim) {
	for i, c := range claims {
		failed := slices.DeleteFunc(slices.Clone(c.heirs), func(s *seat) bool { return !s.failed(c.cell) })
		slices.SortStableFunc(failed, func(a, b *seat) int { return cmp.Compare(a.Promises[c.cell].failedAt, b.Promises[c.cell].failedAt) })
		kept, lots := 0, 0
		for kept < len(failed) && lots < mostCopies*c.Count {
			lots += min(failed[kept].unpromised()/c.Size, c.Count)
			kept++
		}
		claims[i].heirs = failed[:kept]
	}
	for _, s := range seats {
		failed := slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return !slices.Contains(c.heirs, s) })
		slices.SortStableFunc(failed, func(a, b claim) int { return cmp.Compare(s.Promises[a.cell].failedAt, s.Promises[b.cell].failedAt) })
		for _, c := range failed {
			s.promise(c, c.Count)
		}
	}
}

// spread promises room for each lot once, and returns the heirs that it did not need.
func (c claim) spread() (unused []*seat) {
	able := slices.DeleteFunc(slices.Clone(c.heirs), func(s *seat) bool { return s.failed(c.cell) || s.unpromised() < c.Size })
	slices.SortStableFunc(able, func(a, b *seat) int { return falseFirst(b.cells[c.cell], a.cells[c.cell]) })
	seated := len(slices.DeleteFunc(slices.Clone(able), func(s *seat) bool { return !s.cells[c.cell] }))
	left, used := c.Count, map[*seat]bool{}
	for _, most := range []func(*seat) int{
		// Room that the cell has already must stay: it may be about to use it, or have recalled a lot on the strength of it.
		func(s *seat) int { return (s.Current[c.cell] - s.Inherited[c.cell] - s.promised[c.cell]) / c.Size },
		func(*seat) int { return c.Count/max(seated, 1) + 1 },
		func(*seat) int { return c.Count },
	} {
		for _, s := range able {
			if taken := s.promise(c, min(left, most(s))); taken > 0 {
				left, used[s] = left-taken, true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(c.heirs), func(s *seat) bool { return used[s] })
}

func (s *seat) failed(cell group.ID) bool { return s.Promises[cell].failedAt != 0 }

func (s *seat) unpromised() int {
	free := s.free()
	for _, room := range s.promised {
		free -= room
	}
	return free
}

// promise sets room aside for up to so many lots, and returns for how many.
func (s *seat) promise(c claim, lots int) int {
	if lots = min(lots, s.unpromised()/c.Size); lots > 0 {
		s.promised[c.cell] += lots * c.Size
		s.cells[c.cell] = true
	}
	return lots
}

// reviewPromises forgets the promises that were used or are needed no more, and counts for each cell those that have failed.
func reviewPromises(seats []*seat, claims []claim, demands map[group.ID]Demand) map[group.ID]int {
	failures, claiming := map[group.ID]int{}, map[group.ID]bool{}
	for _, c := range claims {
		claiming[c.cell] = true
	}
	for _, s := range seats {
		maps.DeleteFunc(s.Promises, func(cell group.ID, p promise) bool { return !claiming[cell] || s.Inherited[cell] > p.inherited })
		for cell, p := range s.Promises {
			wait := patience
			if p.failedAt != 0 {
				wait *= 2
			}
			if now := demands[cell].At; p.open && now-p.since >= wait {
				p.open, p.failedAt = false, now
			}
			if p.inherited = s.Inherited[cell]; p.failedAt != 0 {
				failures[cell]++
			}
			if demands[cell].Slow {
				failures[cell] = min(failures[cell], 1)
			}
			s.Promises[cell] = p
		}
	}
	return failures
}

func (s *seat) notePromises(demands map[group.ID]Demand) {
	if s.Promises == nil {
		return
	}
	for cell, p := range s.Promises {
		p.open = p.open && s.promised[cell] > 0
		s.Promises[cell] = p
	}
	for cell := range s.promised {
		if p := s.Promises[cell]; !p.open {
			s.Promises[cell] = promise{open: true, since: demands[cell].At, inherited: s.Inherited[cell], failedAt: p.failedAt}
		}
	}
}
