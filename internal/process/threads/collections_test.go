package threads

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

type chain struct {
	next *chain
	_    [7]*byte
}

var garbage []byte

func cycles() uint64 {
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func TestALongCollectionIsForeseenButNotAllTheTime(t *testing.T) {
	var heap *chain
	for range 2 * longCollectionBytes / 64 {
		heap = &chain{next: heap}
	}
	runtime.GC()
	watch, before := watchCollections(), cycles()
	looks, foreseen := 0, 0
	for cycles() == before {
		for range 16 {
			garbage = make([]byte, 32<<10)
		}
		looks++
		if watch.longOneIsNear() {
			foreseen++
		}
	}
	runtime.KeepAlive(heap)
	require.Positive(t, foreseen)
	require.Less(t, foreseen, looks/2)
}

func TestAShortCollectionNeedsNoThreads(t *testing.T) {
	require.False(t, foresees(longCollectionBytes/2, 100<<20, 100<<20, 1<<20))
	require.True(t, foresees(longCollectionBytes, 100<<20, 90<<20, 4<<20))
}
