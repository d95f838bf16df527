package record

import (
	"bytes"
	"time"
)

// LeastStall is the shortest that a process saves.
const LeastStall = 250 * time.Millisecond

// Stalls are entries of that kind, in the order of their starts.
type Stalls []*Entry

// LoadStalls reads just those of the histories in dir.
func LoadStalls(dir string) (Stalls, error) {
	mark := []byte(`"` + Stall + `"`)
	entries, err := load(dir, func(line []byte) bool { return bytes.Contains(line, mark) })
	var stalls Stalls
	for _, e := range entries {
		if e.Kind == Stall {
			stalls = append(stalls, e)
		}
	}
	return stalls, err
}

// Of returns those of one process.
func (s Stalls) Of(process string) (own Stalls) {
	for _, e := range s {
		if e.Process == process {
			own = append(own, e)
		}
	}
	return own
}

// Within is how much of an interval they cover.
func (s Stalls) Within(from, to time.Duration) (covered time.Duration) {
	for _, e := range s {
		if start, end := max(e.Call, from), min(e.Return, to); start < end {
			covered, from = covered+end-start, end
		}
	}
	return covered
}

// LastEnd is that of the latest which lasted so long, or zero.
func (s Stalls) LastEnd(least time.Duration) (end time.Duration) {
	for _, e := range s {
		if e.Return-e.Call >= least {
			end = max(end, e.Return)
		}
	}
	return end
}
