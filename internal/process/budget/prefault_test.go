package budget

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheHeapGrowsBeforeABurstUnlessItIsFarLarger(t *testing.T) {
	const resident = "/memory/classes/heap/free:bytes"
	size := func() int64 { return leastPrefaulted }
	// This also keeps the runtime from giving pages back.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))

	ballast := make([]byte, (prefaultedHeapFactor+1)*size())
	debug.FreeOSMemory()
	growHeap(size)
	require.Less(t, heapBytes(resident), size()/2)
	runtime.KeepAlive(ballast)

	debug.FreeOSMemory()
	growHeap(size)
	require.Greater(t, heapBytes(resident), size()*9/10)
}
