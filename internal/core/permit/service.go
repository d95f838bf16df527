package permit

import (
	"cmp"
	"slices"
	"time"
)

// service is the recent past of the time for which a cell has served. On slow disks a touch is applied 7 s after it
// was logged, by when the next has been due for 6 s, and the cell must know for how many of those it served.
type service struct {
	// marks are at least a period apart, oldest first.
	marks []mark
}

type mark struct{ at, served time.Duration }

func (s *service) note(now, served time.Duration) {
	if n := len(s.marks); n == 0 || now-s.marks[n-1].at >= period {
		s.marks = append(s.marks, mark{now, served})
	}
	for now-s.marks[0].at > Longest {
		s.marks = s.marks[1:]
	}
}

// restart makes earlier service count for nothing.
func (s *service) restart() { s.marks = nil }

// by is at least how long the cell had served by a time, given how long it has now.
func (s *service) by(at, served time.Duration) time.Duration {
	i, _ := slices.BinarySearchFunc(s.marks, at, func(m mark, at time.Duration) int { return cmp.Compare(m.at, at) })
	if i < len(s.marks) {
		served = s.marks[i].served
	}
	if i > 0 {
		before := s.marks[i-1]
		served = min(served, before.served+at-before.at)
	}
	return served
}
