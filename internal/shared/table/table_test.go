package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/shared/clock"
)

func TestATableKeepsExactValuesAndNeverMakesARowYounger(t *testing.T) {
	const now = clock.Time(time.Hour)
	name := rapid.StringMatching(`[a-c][a-z]`)
	number := rapid.OneOf(rapid.Float64(), rapid.Map(rapid.Int64(), func(n int64) float64 { return float64(n) / 100 }),
		rapid.Map(rapid.Int64(), func(n int64) float64 { return float64(n) * pageBytes }), rapid.Just(math.Copysign(0, -1)))
	row := rapid.Custom(func(t *rapid.T) Row {
		attrs, labels := rapid.MapOf(name, number).Draw(t, "attrs"), rapid.MapOf(name, rapid.String()).Draw(t, "labels")
		row := new(Builder).Row(rapid.String().Draw(t, "id"), attrs, labels)
		require.Equal(t, fmt.Sprint(attrs, labels), fmt.Sprint(row.Attrs(), row.Labels()))
		row.Site, row.Born = name.Draw(t, "site"), now-clock.Time(rapid.Int64Range(0, 5e9).Draw(t, "age"))
		return row
	})
	describe := func(row Row) string { return fmt.Sprint(row.ID, row.Site, row.Attrs(), row.Labels()) }
	rapid.Check(t, func(t *rapid.T) {
		rows := rapid.SliceOfN(row, 0, 2*BlockRows).Draw(t, "rows")
		decoded, err := Decode(Encode(rows, now), now)
		require.NoError(t, err)
		require.Len(t, decoded, len(rows))
		// Rows that are passed on in another order no longer follow the spelling of their words.
		slices.Reverse(decoded)
		blocks, err := DecodeBlocks(Encode(decoded, now), now)
		require.NoError(t, err)
		for i, want := range rows {
			got := decoded[len(rows)-1-i]
			require.LessOrEqual(t, got.Born, want.Born)
			require.Less(t, want.Born.Sub(got.Born), 60*time.Millisecond)
			require.Equal(t, describe(want), describe(got))
			block, place := &blocks[(len(rows)-1-i)/BlockRows], (len(rows)-1-i)%BlockRows
			require.Equal(t, describe(want), describe(block.Row(place)))
			for name, value := range want.Attrs() {
				require.Equal(t, Set(1)<<place, block.Attribute(Attribute(name)).Between(1<<place, value, value))
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	row, err := NewRow("h", map[string]float64{"cpu": 1.5, "x": math.Pi}, map[string]string{"arch": "arm"})
	require.NoError(f, err)
	whole := Encode([]Row{row, row}, 0)
	for size := range len(whole) + 1 {
		f.Add(whole[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, err := Decode(data, 0)
		_, blocksErr := DecodeBlocks(data, 0)
		if require.Equal(t, err, blocksErr); err == nil {
			_ = Check(rows)
			again, err := Decode(Encode(rows, 0), 0)
			require.NoError(t, err)
			require.Len(t, again, len(rows))
		}
	})
}

func TestBadReportsAreRefused(t *testing.T) {
	many := map[string]float64{}
	for i := range MaxFields + 1 {
		many[fmt.Sprint("a", i)] = 0
	}
	for want, report := range map[string]struct {
		id     string
		attrs  map[string]float64
		labels map[string]string
	}{
		"1 to 128 bytes":           {id: ""},
		"of printable text":        {id: "a\x1b[2J"},
		"not a finite number":      {"h", map[string]float64{"cpu": math.NaN()}, nil},
		"must start with a letter": {"h", map[string]float64{"9": 1}, nil},
		`"site" is reserved`:       {"h", nil, map[string]string{"site": "x"}},
		`"AND" is reserved`:        {"h", nil, map[string]string{"AND": "x"}},
		"both an attribute":        {"h", map[string]float64{"a": 1}, map[string]string{"a": "x"}},
		"label a is not printable": {"h", nil, map[string]string{"a": "\xff"}},
		"over the limit of 1024":   {"h", nil, map[string]string{"a": strings.Repeat("x", 1024)}},
		"the limit of 32":          {"h", many, nil},
	} {
		_, err := NewRow(report.id, report.attrs, report.labels)
		require.ErrorContains(t, err, want)
	}
}

func TestDecodingStopsAtWhatNoReportCouldHold(t *testing.T) {
	row := func(site string, fields int) []byte {
		data := appendString(append(appendString([]byte{version, 1, 0}, "host"), 0), site)
		return binary.AppendUvarint(append(data, 0), uint64(fields))
	}
	attributes := func(site string, count int, number ...byte) []byte {
		data := row(site, count)
		for i := range count {
			data = append(appendEntry(binary.AppendUvarint(data, uint64(i)), Entry{Name: fmt.Sprint("a", i)}), number...)
		}
		return data
	}
	_, err := DecodeReports(attributes("site", MaxFields, 1<<2))
	require.NoError(t, err)
	for name, data := range map[string][]byte{
		"a padded number": attributes("", 1, append(bytes.Repeat([]byte{0x80}, maxNumberBytes), 0)...),
		"a long site":     attributes(strings.Repeat("s", MaxReportBytes+1), 1, 0),
		"many names":      attributes("", 100_000, 0),
	} {
		allocations := testing.AllocsPerRun(1, func() { _, err = DecodeReports(data) })
		require.ErrorIs(t, err, ErrMalformed, name)
		require.Less(t, allocations, 100.0, name)
	}
}

func TestALabelMayHaveJoinersAndIsToldOfOtherInvisibleCharacters(t *testing.T) {
	_, err := NewRow("h", nil, map[string]string{"room": "\u062e\u0627\u0646\u0647\u200c\u0647\u0627", "team": "\U0001F469\u200d\U0001F680"})
	require.NoError(t, err)
	_, err = NewRow("h", nil, map[string]string{"room": "ha\u200bll"})
	require.ErrorContains(t, err, `U+200B after "ha"`)
}
