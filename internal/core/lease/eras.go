package lease

import "time"

const (
	// eraStep is how far an era raises the fences above the highest that is known. It allows for 67 million lost grants.
	// A recovery that finds no survivor leaps 2^35, which must stay above the steps that it cannot see.
	eraStep = 1 << 26

	// DatedFences is the first part of each generation, in which the date places a leap. It lasts until 2060.
	// A recovery starts above it, so that no wrong date can have put a lost cell further ahead.
	DatedFences     = 1 << 42
	fencesPerSecond = 1 << 12
)

// GenerationStart is the lowest fence of another's generation.
func GenerationStart(fence uint64) uint64 { return fence >> GenerationShift << GenerationShift }

// HeadStart is how far into its generation a leap goes at some date. Of two leaps that know nothing of each other,
// that makes the later one the higher, unless the fences have outrun the date in between.
func HeadStart(date time.Time) uint64 {
	seconds := date.Unix() - time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC).Unix()
	return uint64(min(max(seconds, 0), DatedFences/fencesPerSecond)) * fencesPerSecond
}

// HighestFence implements replica.Fenced.
func (s *State) HighestFence() uint64 { return s.saved.GetFence() }

// RaiseFences implements replica.Fenced. It goes no further than a step, so that one replica's damaged counter cannot use up the cell's fences.
func (s *State) RaiseFences(floor uint64) {
	s.saved.Fence = max(s.saved.Fence, min(floor, s.saved.Fence+eraStep))
}

// SetEra implements replica.Fenced. The fences go a step above all that are known, and ahead of the date by a step
// for each era. Say that a disk is imaged in era 1 and wrongly vouched for twice. Both vouches begin era 2 from the
// same state, and only the date puts the second above the first. No leap spends a generation.
func (s *State) SetEra(era, knownFence uint64) {
	if !s.has(fencesFollowEras) || era <= s.saved.Era {
		return
	}
	known := max(s.saved.Fence, knownFence)
	start := GenerationStart(known)
	stepped := known + (era-s.saved.Era)*eraStep
	dated := start + HeadStart(time.UnixMilli(s.history.nowMs)) + era*eraStep
	limit := start + 1<<GenerationShift - eraStep
	s.saved.Fence = max(known, min(max(stepped, dated), limit))
	s.saved.Era = era
}
