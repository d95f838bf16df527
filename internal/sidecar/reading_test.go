package sidecar

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeadlineHoldsThoughASlewSlowsTheProgramsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := reading{0, startStopwatch()}
		// Linux lets a clock lose a tenth.
		require.Less(t, r.at(time.Now().Add(10*time.Second)), (8990 * time.Millisecond).Microseconds())
		require.Greater(t, r.at(time.Now().Add(10*time.Second)), (8 * time.Second).Microseconds())
	})
}
