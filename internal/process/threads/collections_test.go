package threads

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

type chain struct {
	next *chain
	_    [7]*byte
}

// The runtime's goal is moved to the heap. How far a heap grows during a real collection depends on which threads get a processor.
func TestALongCollectionIsForeseenButNotAllTheTime(t *testing.T) {
	var heap *chain
	for range 2 * longCollectionBytes / 64 {
		heap = &chain{next: heap}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	runtime.GC()
	watch := watchCollections()
	require.False(t, watch.longOneIsNear(), "the heap may still double")
	debug.SetGCPercent(10)
	require.False(t, watch.longOneIsNear(), "it has a tenth to go")
	debug.SetGCPercent(1)
	require.True(t, watch.longOneIsNear())
	runtime.KeepAlive(heap)
}

func TestAHeapThatGrowsFasterIsForeseenSooner(t *testing.T) {
	const live, goal = 2 * longCollectionBytes, 4 * longCollectionBytes
	for step, want := range map[uint64]int{512 << 10: 6, 4 << 20: 2} {
		foreseen := 0
		for heap := uint64(live); heap < goal; heap += step {
			if foresees(live, goal, heap, step) {
				foreseen++
			}
		}
		require.Equal(t, want, foreseen, "steps of %d bytes", step)
	}
}

func TestAShortCollectionNeedsNoThreads(t *testing.T) {
	require.False(t, foresees(longCollectionBytes/2, 100<<20, 100<<20, 1<<20))
	require.True(t, foresees(longCollectionBytes, 100<<20, 90<<20, 4<<20))
}
