package lease

// eraStep is how far an era raises the fences: above any that a wrong vouch has lost, unless it has lost 67 million grants.
// A recovery that finds no survivor leaps 2^35 from what the root knows, which must stay above the steps that it cannot see.
const eraStep = 1 << 26

// SetEra implements replica.Fenced. The fences stay within their generation.
func (s *State) SetEra(era uint64) {
	if !s.has(fencesFollowEras) || era <= s.saved.Era {
		return
	}
	limit := (s.saved.Fence>>GenerationShift+1)<<GenerationShift - eraStep
	s.saved.Fence = max(s.saved.Fence, min(s.saved.Fence+(era-s.saved.Era)*eraStep, limit))
	s.saved.Era = era
}
