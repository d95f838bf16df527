package gossip

import (
	"example.com/kestrel/internal/shared/table"
)

// What things cost in memory beyond their bytes on the wire.
const (
	// RowBytes is a row of an answer, and its entry in the index that finds duplicates.
	RowBytes = 112
	// batchWeight is a decoded batch as a multiple of its table.
	batchWeight = 3
	// modestShare is the fraction of the room for batches that is kept for sites with few hosts.
	modestShare = 8
)

// Budget shares out bytes among owners, so that one cannot take what others need.
type Budget interface {
	Take(owner string, bytes int64) bool
	Give(owner string, bytes int64)
}

// Memory is what a node may use.
type Memory struct {
	// Jobs has the queries under way and their rows, by the identity or the node that asks. Each
	// takes JobBytes to start, or is refused. Rows that do not fit are left out, and the answer is flagged.
	Jobs     Budget
	JobBytes int64
	// BatchBytes bounds the batches of a member, and again those of a porter. A site whose batch does
	// not fit is flagged.
	BatchBytes int
}

// charge takes room for a job, until it finishes.
func (n *Node) charge(j *job, bytes int64) bool {
	if !n.memory.Jobs.Take(j.owner, bytes) {
		return false
	}
	j.charged += bytes
	return true
}

func tableBytes(data []byte) int64 { return int64(len(data) + RowBytes*table.Len(data)) }

// fits reports whether a batch of one of some sites may join those that are held.
func (n *Node) fits(held, bytes, sites int) bool {
	reserve := n.memory.BatchBytes / modestShare
	return held+bytes <= n.memory.BatchBytes-reserve || bytes <= reserve/sites
}

// bytes is the length of the tables of a batch, or of nil.
func (b *batch) bytes() (sum int) {
	if b != nil {
		for _, part := range b.parts {
			sum += len(part)
		}
	}
	return sum
}
