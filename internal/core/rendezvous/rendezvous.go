// Package rendezvous chooses nodes by hashes, so that every node makes the same choice, and the
// choice changes little when nodes come and go.
package rendezvous

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Affinity is how much a key wants a node.
func Affinity(key, node string) uint64 { return mix(xxhash.Sum64String(key), xxhash.Sum64String(node)) }

func mix(key, node uint64) uint64 {
	mixed := (key ^ node>>1) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0xd6e8feb86659fd93
}

// Ranked sorts a copy of some nodes by falling affinity to a key.
func Ranked(key string, nodes []string) []string {
	affinities := make(map[string]uint64, len(nodes))
	for _, node := range nodes {
		affinities[node] = Affinity(key, node)
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b string) int {
		return cmp.Compare(affinities[b], affinities[a])
	})
}

// Fill gives each seat in turn its favourite of the nodes that are left, for as long as any are.
func Fill(seats, nodes []string) []string {
	nodes = slices.Clone(nodes)
	hashes := make([]uint64, len(nodes))
	for i, node := range nodes {
		hashes[i] = xxhash.Sum64String(node)
	}
	seats = seats[:min(len(seats), len(nodes))]
	for i, seat := range seats {
		key, best := xxhash.Sum64String(seat), i
		for j := i + 1; j < len(nodes); j++ {
			if mix(key, hashes[j]) > mix(key, hashes[best]) {
				best = j
			}
		}
		nodes[i], nodes[best], hashes[best] = nodes[best], nodes[i], hashes[i]
	}
	return slices.Clone(nodes[:len(seats)])
}
