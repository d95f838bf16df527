package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAnswerWaitsOnlyForTheEmbargoesOfWhatHasBeenApplied(t *testing.T) {
	var h embargo
	h.add(0, 10, 4*time.Second)
	h.add(time.Second, 11, time.Second)
	h.add(3*time.Second, 12, 4*time.Second)
	require.Zero(t, h.upTo(9))
	require.Equal(t, 4*time.Second, h.upTo(11))
	require.Equal(t, 7*time.Second, h.upTo(12))
}
