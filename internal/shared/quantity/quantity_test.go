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

func TestANumberAsPeopleWriteItIsNeverTakenForText(t *testing.T) {
	for _, text := range []string{
		"12,500", "12 500", "12\u00a0500", "12\u202f500", "12'500", "12_500", "1,23,456", "1,234,567.89", "1.234,5", "1.234.567", "1 234,5",
		"1,5", ",5", "1,5GiB", "1,5 Gi", "12,5 %", "1,5e3", "\u22123", "\u20133.5", "- 3", "\uff11\uff12", "\u06f1\u066b\u06f5", "\u200e-3", " 12",
	} {
		_, _, err := ParseValue(text)
		require.ErrorContains(t, err, "looks like a number", text)
	}
	for _, text := range []string{"1.2.3", "10.100.200.100", "80,443,8080", "1 2", "1_2", "4G", "1b", "2027-01-10", "10:30", "3 West", "a,b", "-", "", "0x10", "1e999"} {
		_, isNumber, err := ParseValue(text)
		require.NoError(t, err, text)
		require.False(t, isNumber, text)
	}
}
