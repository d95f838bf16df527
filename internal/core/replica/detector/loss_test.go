package detector

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingLossMakesManyGaps(t *testing.T) {
	for name, test := range map[string]struct {
		numbers []uint64
		gaps    uint32
	}{
		"none":           {[]uint64{1, 2, 3, 4}, 0},
		"a blip":         {[]uint64{1, 2, 8, 9}, 1},
		"an outage":      {[]uint64{1, 2, 40, 41}, 0},
		"a restart":      {[]uint64{1, 4, 8, 12, 15, 1}, 0},
		"one in three":   {[]uint64{1, 2, 4, 5, 7, 8, 10, 11, 13, 14, 16}, 5},
		"two in three":   {[]uint64{1, 4, 7, 10, 13, 16}, 5},
		"nine in ten":    {[]uint64{1, 2, 11, 30}, lossyGaps},
		"and then fewer": {[]uint64{1, 4, 7, 10, 13, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28}, 1},
	} {
		var l loss
		for _, number := range test.numbers {
			l.take(number)
		}
		require.Equal(t, test.gaps, l.gaps(), name)
	}
}
