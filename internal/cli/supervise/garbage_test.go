package supervise

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGarbageWaitsForTheGuardsStepsUpToALimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	collectionsAfter := func(garbage int) uint32 {
		for size := 1 << 20; garbage > 0; garbage -= size {
			runtime.KeepAlive(make([]byte, size))
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		return memory.NumGC
	}
	collect := takeOverCollections()
	debug.FreeOSMemory()
	before := collectionsAfter(0)
	require.Equal(t, before, collectionsAfter(mostGuardBytes/4))
	collect()
	require.Eventually(t, func() bool { return collectionsAfter(0) > before }, time.Minute, time.Millisecond)
	collectionsAfter(2 * mostGuardBytes)
	require.Eventually(t, func() bool { return collectionsAfter(0) > before+1 }, time.Minute, time.Millisecond, "its memory has no limit")
}
