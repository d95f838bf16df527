// Package buffers reuses memory on the path of a write.
package buffers

import (
	"math/bits"
	"sync"
)

// The pooled sizes are the powers of two up to this one.
const largestPower = 21

var bySize [largestPower + 1]sync.Pool

// Pool implements gRPC's mem.BufferPool. A buffer holds old bytes until its user has filled it:
// gRPC's own pool clears 4 KiB for a write of one.
type Pool struct{}

// Get returns a buffer of the given length.
func (Pool) Get(length int) *[]byte {
	power := bits.Len(uint(max(length, 1) - 1))
	if power > largestPower {
		return new(make([]byte, length))
	}
	buffer, _ := bySize[power].Get().(*[]byte)
	if buffer == nil {
		return new(make([]byte, length, 1<<power))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

// Put takes a buffer back.
func (Pool) Put(buffer *[]byte) {
	if size := cap(*buffer); size > 0 && size <= 1<<largestPower {
		bySize[bits.Len(uint(size))-1].Put(buffer)
	}
}

// keptElements bounds the array that Emptied keeps, so that a burst's is freed.
const keptElements = 64

// Emptied returns a slice for reuse, which keeps nothing alive.
func Emptied[T any](used []T) []T {
	if cap(used) > keptElements {
		return nil
	}
	clear(used)
	return used[:0]
}
