package budget

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// A smaller burst fits in the heap's slack. More could not be touched before it comes.
	leastPrefaulted, mostPrefaulted = 6 << 20, 24 << 20
	// At most one part in prefaultedShare of the node's memory is touched.
	prefaultedShare = 16
	// The collection that frees the pages costs more than it saves if the heap is over so many times their size.
	prefaultedHeapFactor = 8
	prefaultedBlock      = 256 << 10
	// The runtime keeps the pages for longer than this.
	prefaultRest = 30 * time.Second
)

var (
	burstBytes  atomic.Int64
	prefaulting atomic.Bool
	// reserved says that the heap has more pages in use than could be touched now.
	reserved atomic.Bool
)

// Prefault says that values of so many bytes are about to arrive. The first use of a page takes up to two fifths of a voter's
// time in a burst. So the reserve is emptied now, or else the heap grows, if the node has time to spare. It never blocks.
func Prefault(valueBytes int, spare bool) {
	bytes := int64(valueBytes) * 3 / 2
	if bytes < leastPrefaulted || !spare && !reserved.Load() {
		return
	}
	burstBytes.Store(min(bytes, mostPrefaulted, Memory()/prefaultedShare))
	if prefaulting.CompareAndSwap(false, true) {
		time.AfterFunc(prefaultRest, func() { prefaulting.Store(false) })
		if reserved.Load() {
			go runtime.GC()
		} else {
			go growHeap(burstBytes.Load)
		}
	}
}

// growHeap leaves the heap with free pages that are resident. The size may rise meanwhile, as more owners are missed.
func growHeap(size func() int64) {
	if heapBytes("/gc/heap/live:bytes") > prefaultedHeapFactor*size() {
		return
	}
	var blocks [][]byte
	for int64(len(blocks))*prefaultedBlock < size() {
		block := make([]byte, prefaultedBlock)
		for i := 0; i < len(block); i += os.Getpagesize() {
			block[i] = 1
		}
		blocks = append(blocks, block)
		// An election is under way.
		runtime.Gosched()
	}
	runtime.KeepAlive(blocks)
	runtime.GC()
}

func heapBytes(metric string) int64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
