package meter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUseIsSpreadEvenlyBetweenReadingsAndNotBeyondThem(t *testing.T) {
	readings := Readings{{1e6, Use{Busy: 10}}, {2e6, Use{Busy: 10.5, PacketsOut: 100}}, {4e6, Use{Busy: 12.5, PacketsOut: 100}}}
	require.Equal(t, Use{Busy: 1.25, PacketsOut: 50}, readings.Between(1.5e6, 3e6))
	require.Equal(t, Use{Busy: 2.5, PacketsOut: 100}, readings.Between(0, 9e6))
	require.Equal(t, Use{Busy: 1}, readings.Rate(2e6, 4e6))
	require.Zero(t, Readings{}.Between(0, 1e6))
}
