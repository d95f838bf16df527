package query

import (
	"errors"
	"math"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/table"
)

type schema struct{}

func (schema) HasSite(name string) bool   { return name == "s1" || name == "s2" }
func (schema) HasRegion(name string) bool { return name == "r1" }

func (schema) Unit(name string) (quantity.Unit, bool) {
	unit, ok := map[string]quantity.Unit{"cpu": quantity.Percent, "ram_free": quantity.Bytes}[name]
	return unit, ok
}

func compile(text string) (*Query, error) {
	q, err := Compile(&kestrelv1.SearchRequest{Query: text})
	if err != nil {
		return nil, err
	}
	return q, q.Check(schema{})
}

// matches reports whether a query holds for a host of site s1 in region r1.
func matches(t testing.TB, q *Query, cpu float64) bool {
	row := new(table.Builder).Row("h1", map[string]float64{"cpu": cpu, "ram_free": 4 << 30, "temp": -3, "zone": 1, "sim": 89990000111222333441},
		map[string]string{"arch": "arm64", "rack": "12", "note": `it's "on"`, "aisle": "1b", "card": "89990000111222333441"})
	row.Site = "s1"
	blocks, err := table.DecodeBlocks(table.Encode([]table.Row{row}, 0), 0)
	require.NoError(t, err)
	return q.Filter(&blocks[0], blocks[0].All, "r1") != 0
}

var verdicts = map[string]bool{
	"": true, "\ufeff cpu <= 50%\r\n": true, "cpu < 50": false, "cpu>=50 AND ram_free > 4 gb": true, "ram_free > 4GiB": false,
	"cpu = 50 %": true, "cpu == 50.0": true, "cpu != 50": false, "10 < cpu <= 50": true, "60 > cpu > 50": false,
	"cpu between 50 and 60 and temp < -2.5": true, "cpu not between 40 and 60": false, "temp>-4": true,
	"arch = arm64": true, "arch in (amd64, 'arm64')": true, "arch not in (arm64)": false, "arch = ARM64": false,
	"rack = 12": true, "rack > 11": false, `note = "it's \"on\""`: true, `cpu in (1, 50)`: true,
	"exists arch": true, "gpu exists": false, "not exists(gpu)": true, "gpu not exists": true,
	"aisle = 1b": true, "aisle = 1": false, "card = 89990000111222333441": true, "card = 89990000111222333442": false,
	// Agents of 0.6.0 report such words as numbers.
	"zone = 1b": true, "zone != 1b": false, "sim = 89990000111222333441": true,
	"zone = '1b'": false, "sim = '89990000111222333442'": false, "sim > 80000000000000000001": true, "ram_free = 4294967296b": true,
	"gpu != t4": true, "gpus < 1": false, "not gpus < 1": true,
	"cpu > 90 or cpu < 60 and arch = x": false, "(cpu > 90 || cpu < 60) && !(arch = x)": true,
	"site = s1 and region in (r1) and id = h1": true, "site = s2": false,
}

func TestMatching(t *testing.T) {
	for text, want := range verdicts {
		q, err := compile(text)
		require.NoError(t, err, text)
		require.Equal(t, want, matches(t, q, 50), text)
	}
}

var faults = map[string]string{
	"cpu <":                 "position 6: expected a number such as 50, 50%, 4GB or 4GiB, found the end",
	"cpu < 4GB":             "position 7: cpu is a percentage, but 4GB is a size in bytes",
	"ram_free > 4 GiG":      `position 14: expected "and", "or" or the end, found "GiG"`,
	"ram_total > 50%":       "position 13: ram_total is a size in bytes, but 50% is a percentage",
	"ram_total = 128Gi":     `ram_total is a number, and "128Gi" is not`,
	"cpu = high":            `position 7: cpu is a number, and "high" is not`,
	"cpu":                   `position 4: expected a comparison`,
	"cpu < 5 and":           "position 12: expected the name of an attribute or label, found the end",
	"(cpu < 5":              `position 9: expected ")"`,
	"a = é and b ~ 1":       "position 13: unexpected character '~'",
	"arch = 'arm":           "position 8: the quote is never closed",
	"arch in ()":            `position 10: expected a value, found ")"`,
	"arch not = x":          `position 10: expected "in", "between" or "exists"`,
	"site = s9":             `position 8: there is no site "s9"`,
	"site > 3":              "position 1: site is text",
	"cpu between 60 and 50": "position 20: no value of cpu lies in this range",
	"5 = cpu":               `position 3: expected "<"`,

	strings.Repeat("(", 1000):               "position 34: the query nests more than 32 deep",
	strings.Repeat("a=1 or ", 64) + "a=1":   "more than 63 conditions",
	strings.Repeat(" ", MaxBytes) + "a = 1": "the limit is 8192",
}

func TestAFaultHasAPositionAndACause(t *testing.T) {
	for text, want := range faults {
		_, err := compile(text)
		require.ErrorContains(t, err, want)
	}
	for want, request := range map[string]*kestrelv1.SearchRequest{
		"at most 5s": {MaxAgeMs: 5001}, "at most 1000000": {Limit: MaxLimit + 1},
		"needs an attribute": {Descending: true}, "order by: name": {OrderBy: "a b"},
	} {
		_, err := Compile(request)
		require.ErrorContains(t, err, want)
	}
}

// FuzzCompile also checks that the planner never rules out the range or the site of a match.
func FuzzCompile(f *testing.F) {
	for text := range verdicts {
		f.Add(text, 50.0)
	}
	for text := range faults {
		f.Add(text, 0.0)
	}
	f.Fuzz(func(t *testing.T, text string, cpu float64) {
		q, err := compile(text)
		if fault, ok := errors.AsType[*Error](err); ok {
			require.True(t, 1 <= fault.Position && fault.Position <= utf8.RuneCountInString(text)+1, "%v", fault)
			return
		}
		if err != nil {
			require.True(t, len(text) > MaxBytes || !utf8.ValidString(text), "%v", err)
			return
		}
		if matches(t, q, cpu) && math.Abs(cpu) < math.MaxFloat64 {
			lacking := Range{table.Attribute("gpus"), math.Inf(-1), 1}
			require.True(t, q.MayMatchRanges([]Range{{table.Attribute("cpu"), cpu, math.Inf(1)}, lacking}))
			require.True(t, q.MayMatchRanges([]Range{{table.Attribute("cpu"), math.Inf(-1), math.Nextafter(cpu, math.Inf(1))}, lacking}))
			require.True(t, q.MayMatchSite("s1", "r1"))
		}
	})
}

func TestAQueryMayNestToItsLimit(t *testing.T) {
	nested := func(depth int) error {
		_, err := compile(strings.Repeat("(", depth) + "cpu < 1" + strings.Repeat(")", depth))
		return err
	}
	require.NoError(t, nested(MaxDepth))
	require.ErrorContains(t, nested(MaxDepth+1), "nests more than")
}
