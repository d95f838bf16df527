package permit

import (
	"slices"

	"example.com/kestrel/internal/core/group"
)

// cellSet names cells by bits in blocks of consecutive IDs, as a region's cells have.
type cellSet struct{ blocks, bits []uint64 }

const (
	blockCells = 64
	// mostBlocks fit in a datagram beside its renewals. That is a page. Any further pages follow each renewal, as joins.
	mostBlocks = 32
)

func (s *cellSet) add(cell group.ID) { s.addBits(uint64(cell)/blockCells, 1<<(cell%blockCells)) }

func (s *cellSet) addAll(other cellSet) {
	for i, block := range other.blocks {
		s.addBits(block, other.bits[i])
	}
}

func (s *cellSet) addBits(block, bits uint64) {
	i, found := slices.BinarySearch(s.blocks, block)
	if !found {
		s.blocks = slices.Insert(s.blocks, i, block)
		s.bits = slices.Insert(s.bits, i, 0)
	}
	s.bits[i] |= bits
}

func (s *cellSet) pages() int { return (len(s.blocks) + mostBlocks - 1) / mostBlocks }

func (s *cellSet) page(number int) cellSet {
	from := number * mostBlocks
	to := min(from+mostBlocks, len(s.blocks))
	return cellSet{s.blocks[from:to], s.bits[from:to]}
}

func (s *cellSet) all(yield func(group.ID) bool) {
	for i, block := range s.blocks {
		for bit := range uint64(blockCells) {
			if s.bits[i]&(1<<bit) != 0 && !yield(group.ID(block*blockCells+bit)) {
				return
			}
		}
	}
}
