package relays

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
)

// A region's cells have consecutive IDs, so a site and a relay name them by bits in blocks.
const blockCells = roles.BlockCells

func bitOf(cell group.ID) uint64 { return 1 << (cell % blockCells) }

func cellsOf(renewal *wire.Renewal) iter.Seq[group.ID] {
	return func(yield func(group.ID) bool) {
		for rest := renewal.Cells & (1<<blockCells - 1); rest != 0; rest &= rest - 1 {
			if !yield(group.ID(renewal.Block*blockCells + uint64(bits.TrailingZeros64(rest)))) {
				return
			}
		}
	}
}

// standings hashes a session's standings in the cells of one block.
type standings struct {
	encoded [blockCells * 4 * 8]byte
	length  int
}

func (s *standings) add(cell group.ID, of standing) {
	for _, number := range [...]uint64{uint64(cell), of.attachment, of.newest, of.barrier} {
		binary.LittleEndian.PutUint64(s.encoded[s.length:], number)
		s.length += 8
	}
}

func (s *standings) hash() uint64 { return xxhash.Sum64(s.encoded[:s.length]) }

// confirmBriefly adds a cell to those that confirm a sequence. A healthy fleet has two or three
// sequences in a brief, and one for each cell would still fit in a datagram.
func confirmBriefly(brief *wire.Brief, cell group.ID, sequence uint64) {
	i := slices.Index(brief.Sequences, sequence)
	if i < 0 {
		i, brief.Sequences, brief.Cells = len(brief.Cells), append(brief.Sequences, sequence), append(brief.Cells, 0)
	}
	brief.Cells[i] |= bitOf(cell)
}
