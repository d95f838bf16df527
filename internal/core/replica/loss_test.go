package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingLossIsHeavy(t *testing.T) {
	for name, test := range map[string]struct {
		numbers []uint64
		heavy   bool
	}{
		"none":         {[]uint64{1, 2, 3, 4}, false},
		"a blip":       {[]uint64{1, 2, 8, 9}, false},
		"an outage":    {[]uint64{1, 2, 40, 41}, false},
		"a restart":    {[]uint64{1, 4, 8, 12, 15, 1}, false},
		"two in three": {[]uint64{1, 4, 7, 10, 13, 16}, true},
		"and then not": {[]uint64{1, 4, 7, 10, 13, 16, 17, 18, 19, 20, 21}, false},
	} {
		var l loss
		for _, number := range test.numbers {
			l.take(number)
		}
		require.Equal(t, test.heavy, l.heavy(), name)
	}
}

func TestLossStaysHeavyUntilFewAreLost(t *testing.T) {
	l, number := loss{}, uint64(0)
	hear := func(every uint64) {
		for range lossWindow {
			number += every
			l.take(number)
		}
	}
	hear(2)
	require.False(t, l.heavy())
	hear(3)
	hear(2)
	require.True(t, l.heavy())
	hear(1)
	require.False(t, l.heavy())
}
