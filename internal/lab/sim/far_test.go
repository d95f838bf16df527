package sim

import "testing"

// Some of the usual seeds have near regions. As many further seeds make up for them.
func TestAsManySeedsAsAreAskedForHaveFarRegions(t *testing.T) {
	eachSeed(*firstSeed+*seedCount, *seedCount/(speedEvery-1), func(seed uint64) bool {
		if seed%speedEvery == 0 {
			return true
		}
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		return true
	})
}
