package store

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble turns off the kernel's read-ahead, and has its own only within one scan. A failover reads a table from end to end in
// thousands of short scans, and its replica would wait for the disk at every block. So each table follows where it is read.

const (
	// A read continues a passage if it is within nearBytes of that one's end. After leastAdvances of those, the table is read ahead.
	nearBytes, leastAdvances = 256 << 10, 3
	// The kernel is asked for prefetchBytes at a time, and then stays at least as far ahead.
	prefetchBytes = 512 << 10
	// A table follows so many passages, since its index and other readers come in between.
	maxPassages = 4
)

// passage is a series of reads that move through a table.
type passage struct {
	end, prefetchedTo int64
	advances          int
}

// prefetchingFile is a table that is open for reading.
type prefetchingFile struct {
	vfs.File
	mu sync.Mutex
	// passages has the latest first.
	passages [maxPassages]passage
}

func (f *prefetchingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if from, to := f.follow(offset, offset+int64(len(buffer))); from < to {
		_ = f.Prefetch(from, to-from) // It is only advice.
	}
	return f.File.ReadAt(buffer, offset)
}

// follow takes the range of a read, and returns the range to prefetch.
func (f *prefetchingFile) follow(start, end int64) (from, to int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p, place := passage{end: end}, maxPassages-1
	if i := slices.IndexFunc(f.passages[:], func(p passage) bool { return max(start-p.end, p.end-start) <= nearBytes }); i >= 0 {
		p, place = f.passages[i], i
	}
	if end > p.end {
		p.end = end
		p.advances++
	}
	if p.advances >= leastAdvances && p.prefetchedTo < p.end+prefetchBytes {
		from, to = max(p.prefetchedTo, p.end), p.end+2*prefetchBytes
		p.prefetchedTo = to
	}
	copy(f.passages[1:], f.passages[:place])
	f.passages[0] = p
	return from, to
}
