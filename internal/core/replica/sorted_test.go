package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSortedHasTheLastChangeToEachKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var changes []Change
		last := map[string]Change{}
		for range rapid.IntRange(0, 4).Draw(t, "runs") {
			keys := rapid.SliceOf(rapid.StringMatching(`[\x00rv]{0,3}`)).Draw(t, "keys")
			if rapid.Bool().Draw(t, "in order") {
				slices.Sort(keys)
			}
			for _, key := range keys {
				last[key] = Change{key, make([]byte, len(changes))}
				changes = append(changes, last[key])
			}
		}
		want, given := []Change{}, slices.Clone(changes)
		for _, key := range slices.Sorted(maps.Keys(last)) {
			want = append(want, last[key])
		}
		require.Equal(t, want, Sorted(changes))
		require.Equal(t, given, changes)
	})
}
