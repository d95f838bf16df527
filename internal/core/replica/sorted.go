package replica

import (
	"cmp"
	"slices"
	"strings"
)

// Sorted returns the last change to each key, in key order. It leaves its argument as it is.
//
// A machine may save several kinds of keys in turn, each kind in order: r/1, v/1, r/2, v/2. So the keys are first parted by their
// first byte, and in each part only those outside its longest rising run are sorted.
func Sorted(changes []Change) []Change {
	kind := func(change Change) byte {
		if change.Key == "" {
			return 0
		}
		return change.Key[0]
	}
	var counts [256]int
	for _, change := range changes {
		counts[kind(change)]++
	}
	var parts [256][]int32
	for i, change := range changes {
		k := kind(change)
		if parts[k] == nil {
			parts[k] = make([]int32, 0, counts[k])
		}
		parts[k] = append(parts[k], int32(i))
	}
	sorted := make([]Change, 0, len(changes))
	for _, part := range parts {
		if len(part) > 0 {
			sorted = appendSorted(sorted, changes, part)
		}
	}
	return sorted
}

// appendSorted appends the last change to each key, of the changes that have some numbers.
func appendSorted(sorted, changes []Change, numbers []int32) []Change {
	// The later of two changes to one key comes first.
	compare := func(a, b int32) int {
		return cmp.Or(strings.Compare(changes[a].Key, changes[b].Key), cmp.Compare(b, a))
	}
	var from, to, start int
	for i, number := range numbers {
		if i > 0 && compare(numbers[i-1], number) > 0 {
			start = i
		}
		if i+1-start > to-from {
			from, to = start, i+1
		}
	}
	run, rest := numbers[from:to], slices.Concat(numbers[:from], numbers[to:])
	slices.SortFunc(rest, compare)
	for len(run) > 0 || len(rest) > 0 {
		var next Change
		if len(rest) == 0 || len(run) > 0 && compare(run[0], rest[0]) < 0 {
			next, run = changes[run[0]], run[1:]
		} else {
			next, rest = changes[rest[0]], rest[1:]
		}
		if len(sorted) == 0 || sorted[len(sorted)-1].Key != next.Key {
			sorted = append(sorted, next)
		}
	}
	return sorted
}
