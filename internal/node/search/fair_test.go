package search

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGreedyIdentityPaysForAModestOne(t *testing.T) {
	const perSecond, seconds = 100, 20
	f, start, served := newFairRate(perSecond, perSecond), time.Now(), 0
	for step := range seconds * 1000 {
		now := start.Add(time.Duration(step) * time.Millisecond)
		if f.allow("greedy", 1, now) {
			served++
		}
		if step%25 == 24 {
			require.True(t, f.allow("modest", 1, now), step)
			served++
		}
	}
	require.InDelta(t, perSecond*seconds, served, 2*perSecond)
}
