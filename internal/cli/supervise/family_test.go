package supervise

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMemberIsVisitedBeforeAnyDeeperOneIsLookedFor(t *testing.T) {
	const self, spared = 1, 2
	tree := map[int][]int{self: {spared, 3}, spared: {9}, 3: {4, 5}, 4: {6}, 5: {7}}
	visited, listed := map[int]bool{}, []int{}
	children := func(parent int) []int {
		for _, pid := range listed {
			require.True(t, visited[pid] || pid == spared, "%d still runs while the children of %d are read", pid, parent)
		}
		listed = append(listed, tree[parent]...)
		return tree[parent]
	}
	for pid := range descendants(self, []int{spared}, children) {
		visited[pid] = true
	}
	require.Equal(t, []int{3, 4, 5, 6, 7}, slices.Sorted(maps.Keys(visited)))
}
