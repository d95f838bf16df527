package limits

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	someKeys = []string{"nyc/a", "nyc/b", "nyc2/a", "nyc.00/a", "s.00/a", "s.63/b", "s.64/a", "s.0/a", "s.000/a", "s.0:/a", "s./a", "s.eu/a", "s.eu.07/a", "s.07.07/a"}
	covered  = map[string][]string{
		"":       someKeys,
		"*/":     someKeys,
		"*/b":    {"nyc/b", "s.63/b"},
		"nyc":    {"nyc/a", "nyc/b"},
		"nyc/":   {"nyc/a", "nyc/b"},
		"nyc/b":  {"nyc/b"},
		"nyc.":   {"nyc.00/a"},
		"s.":     {"s.00/a", "s.63/b"},
		"s.63":   {"s.63/b"},
		"s.63/b": {"s.63/b"},
		"s./":    {"s./a"},
		"s.eu.":  {"s.eu.07/a"},
		"s.07.":  {"s.07.07/a"},
	}
)

func TestAPrefixCoversWholeHomesAndSpaces(t *testing.T) {
	for prefix, want := range covered {
		assert.Equal(t, want, slices.DeleteFunc(slices.Clone(someKeys), func(key string) bool { return !Covers(prefix, key) }), prefix)
	}
	for number := range uint32(SpaceHomes) {
		assert.True(t, Covers("s.", SpaceHome("s", number)+"/a"))
	}
}

func TestPrefixesMeetWhereTheyShareAKey(t *testing.T) {
	for a, inA := range covered {
		for b := range covered {
			// With "*/b", "b" in any home that the other names is shared.
			keys := append(slices.Clone(inA), FirstHome(a)+"/b", FirstHome(b)+"/b")
			shared := slices.ContainsFunc(keys, func(key string) bool { return Covers(a, key) && Covers(b, key) })
			assert.Equal(t, shared, Meet(a, b), "%q and %q", a, b)
		}
	}
}

func TestAListAcrossHomesMustBeginWithinAPrefix(t *testing.T) {
	texts := []string{"", "n", "nyc", "nyc2", "s", "s.", "s.6", "s.63", "s.7", "s.630", "s.e", "s.eu."}
	for prefix, want := range map[string][]string{
		"": texts, "*/": texts, "*/a.": {}, "nyc": {"nyc"}, "nyc/": {"nyc"}, "nyc/a.": {}, "s.": {"s.", "s.6", "s.63"}, "s.eu.": {"s.eu."},
	} {
		assert.Equal(t, want, slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return !Lists(prefix, text) }), prefix)
	}
}
