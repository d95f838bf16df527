package lease

import (
	"bytes"

	"example.com/kestrel/internal/wire"
)

// A cell keeps the results of its last operations in blocks, and drops the oldest block when it
// has too many. The horizon then moves, and operations from before it are answered TOO_OLD.
const (
	receiptsPerBlock = 512
	maxReceiptBlocks = 64
	// Results are encoded into pieces of memory of this size.
	receiptBufferBytes = 4 << 10
)

type receipts struct {
	// places holds each receipt's block number times receiptsPerBlock, plus its place in the block.
	// Without pointers it costs the collector nothing.
	places map[uint64]uint64
	blocks []*wire.SavedReceipts
	// first numbers the oldest block, and the blocks from unsaved on have changed.
	first, unsaved uint64
	// buffer is where the next results are encoded.
	buffer []byte
}

func (r *receipts) find(id uint64) *wire.Result {
	place, found := r.places[id]
	if !found {
		return nil
	}
	var result wire.Result
	if err := result.UnmarshalVT(r.blocks[place/receiptsPerBlock-r.first].Results[place%receiptsPerBlock]); err != nil {
		panic("lease: a receipt is corrupt")
	}
	return &result
}

func (r *receipts) encode(result *wire.Result) (encoded []byte) {
	size := result.SizeVT()
	if size > len(r.buffer) {
		r.buffer = make([]byte, max(size, receiptBufferBytes))
	}
	encoded, r.buffer = r.buffer[:size:size], r.buffer[size:]
	_, _ = result.MarshalToSizedBufferVT(encoded) // Generated encoders do not fail.
	return encoded
}

// matching lists the operations with the given result, oldest first.
func (r *receipts) matching(result *wire.Result) []uint64 {
	var ids []uint64
	wanted := wire.Encode(result)
	for _, block := range r.blocks {
		for i, encoded := range block.Results {
			if bytes.Equal(encoded, wanted) {
				ids = append(ids, block.Ids[i])
			}
		}
	}
	return ids
}

func (s *State) keepReceipt(id uint64, result *wire.Result) {
	r := &s.receipts
	if _, found := r.places[id]; found {
		return
	}
	if n := len(r.blocks); n == 0 || len(r.blocks[n-1].Ids) == receiptsPerBlock {
		r.blocks = append(r.blocks, &wire.SavedReceipts{Ids: make([]uint64, 0, receiptsPerBlock), Results: make([][]byte, 0, receiptsPerBlock)})
	}
	block, number := r.blocks[len(r.blocks)-1], r.first+uint64(len(r.blocks))-1
	r.places[id] = number*receiptsPerBlock + uint64(len(block.Ids))
	block.Ids, block.Results, block.LastIndex = append(block.Ids, id), append(block.Results, r.encode(result)), s.index
	r.unsaved = min(r.unsaved, number)

	if len(r.blocks) > maxReceiptBlocks {
		oldest := r.blocks[0]
		for _, id := range oldest.Ids {
			delete(r.places, id)
		}
		s.saved.Horizon = oldest.LastIndex
		s.table.Delete(numberedKey(receiptPrefix, r.first))
		r.blocks[0], r.blocks, r.first = nil, r.blocks[1:], r.first+1
	}
}
