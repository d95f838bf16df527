package quantity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]Quantity{
		"50": {50, Plain}, "-1.5e3": {-1500, Plain}, ".5": {.5, Plain}, "5.": {5, Plain}, "50%": {50, Percent}, "7 %": {7, Percent},
		"4GB": {4e9, Bytes}, "4 gb": {4e9, Bytes}, "4GiB": {4 << 30, Bytes}, "4.1GB": {4100e6, Bytes}, "+.5kib": {512, Bytes},
	} {
		got, ok := Parse(text)
		require.True(t, ok, text)
		require.Equal(t, want, got, text)
	}
	for _, text := range []string{"", "GB", "5g", "NaN", "Inf", "0x10", "1e999", "1_000", "1.2.3", "4GBs", "-", "."} {
		_, ok := Parse(text)
		require.False(t, ok, text)
	}
	require.Equal(t, "1.5GiB", FormatBytes(1.5*(1<<30)))
}
