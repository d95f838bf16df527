package gateway

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

func TestUnreadAnswersAreBounded(t *testing.T) {
	var codec Codec
	answer := &kestrelv1.GetResponse{Record: &kestrelv1.Record{Value: make([]byte, limits.ValueBytes)}}
	var queued []mem.BufferSlice
	for codec.admit(limits.ValueBytes) == nil {
		require.LessOrEqual(t, len(queued), maxUnsentBytes/limits.ValueBytes)
		encoded, err := codec.Marshal(answer)
		require.NoError(t, err)
		queued = append(queued, encoded)
	}
	require.NoError(t, codec.admit(1<<10), "small reads go on")
	queued[0].Free()
	require.NoError(t, codec.admit(limits.ValueBytes))

	// The rest are dropped as by a broken connection.
	clear(queued)
	require.Eventually(t, func() bool { runtime.GC(); return codec.unsent.Load() == 0 }, time.Minute, time.Millisecond)
}
