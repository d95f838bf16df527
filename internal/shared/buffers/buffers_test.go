package buffers_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/buffers"
)

func TestABufferHasTheLengthAskedForWhateverWasPutBack(t *testing.T) {
	var pool buffers.Pool
	lengths := []int{0, 1, 2, 3, 1023, 1024, 1025, 2047, 2 << 20, 2<<20 + 1}
	for _, returned := range lengths {
		for _, length := range lengths {
			pool.Put(new(make([]byte, returned)))
			buffer := pool.Get(length)
			require.Len(t, *buffer, length)
			pool.Put(buffer)
		}
	}
}
